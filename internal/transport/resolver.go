package transport

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"
)

// staleAddressDelay is the duration of a lookup after which dials use the name's last known addresses.
const staleAddressDelay = 250 * time.Millisecond

// systemResolver serves all Dialers, so that what one has learned outlasts its link.
var systemResolver = &resolver{lookupHost: net.DefaultResolver.LookupHost}

// resolver lets a lookup outlast its dial. The system waits longer for a dead nameserver than a dial lasts, so a lookup
// that ended with its dial would never reach the next nameserver. It is safe for concurrent use.
type resolver struct {
	lookupHost func(ctx context.Context, name string) ([]string, error)

	mutex sync.Mutex
	// lookups holds the lookup in progress for each name, and lastHosts the last answer.
	lookups   map[string]*lookup
	lastHosts map[string][]string
}

// lookup is one call of lookupHost. hosts and err are valid once done is closed.
type lookup struct {
	startedAt time.Time
	done      chan struct{}
	hosts     []string
	err       error
}

// resolveName returns the IP addresses of name, or the last known ones if the nameservers are slow or fail.
func (r *resolver) resolveName(ctx context.Context, name string) ([]string, error) {
	pending, lastHosts := r.joinLookup(name)
	var staleTimeout <-chan time.Time
	if lastHosts != nil {
		staleTimeout = time.After(staleAddressDelay - time.Since(pending.startedAt))
	}
	select {
	case <-pending.done:
		return pending.hosts, pending.err
	case <-staleTimeout:
		return lastHosts, nil
	case <-ctx.Done():
		return nil, &net.DNSError{UnwrapErr: ctx.Err(), Err: ctx.Err().Error(), Name: name, IsTimeout: true}
	}
}

// joinLookup returns the lookup in progress for name, which it starts if there is none.
func (r *resolver) joinLookup(name string) (pending *lookup, lastHosts []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.lookups == nil {
		r.lookups, r.lastHosts = map[string]*lookup{}, map[string][]string{}
	}
	if pending = r.lookups[name]; pending == nil {
		pending = &lookup{startedAt: time.Now(), done: make(chan struct{})}
		r.lookups[name] = pending
		go r.runLookup(name, pending)
	}
	return pending, r.lastHosts[name]
}

func (r *resolver) runLookup(name string, pending *lookup) {
	hosts, err := r.lookupHost(context.Background(), name) // The system's timeouts bound it.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	dnsErr, _ := errors.AsType[*net.DNSError](err)
	switch {
	case err == nil:
		r.lastHosts[name] = hosts
	case dnsErr != nil && dnsErr.IsNotFound:
		delete(r.lastHosts, name)
	case r.lastHosts[name] != nil:
		hosts, err = r.lastHosts[name], nil
	}
	pending.hosts, pending.err = hosts, err
	delete(r.lookups, name)
	close(pending.done)
}
