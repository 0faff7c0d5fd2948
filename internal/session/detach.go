package session

// Detach ends the handle with ErrClosed, and sends nothing. The lease lasts until its TTL ends or its token releases it.
func (l *Lease) Detach() {
	if l.Err() == nil {
		l.end(ErrClosed)
	}
}
