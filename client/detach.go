package client

// Detach stops the renewals and cancels Context with ErrClosed, but does not release the lease.
// Whoever is given Token can go on with RenewLease and ReleaseLease.
func (l *Lease) Detach() {
	l.client.lock()
	defer l.client.unlock()
	l.core.Detach()
}
