package transport

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// nextAddressDelay is the time for which a connection attempt runs alone, as RFC 8305 recommends.
const nextAddressDelay = 250 * time.Millisecond

// Rotation makes successive dials of a name start at successive IP addresses, so that a redial leaves a server that
// accepts connections but does not answer. The zero value is ready, and a Rotation is safe for concurrent use.
type Rotation struct {
	// lastTargets maps an address that has several targets to the one that its last connection reached.
	lastTargets sync.Map
}

// orderTargets returns targets, the IP addresses and port of address, in the order in which to try them.
// A first dial keeps the resolver's order. Later ones sort it, because DNS servers shuffle their answers.
func (r *Rotation) orderTargets(address string, targets []string) []string {
	last, exists := r.lastTargets.Load(address)
	if !exists {
		return targets
	}
	sorted := slices.Sorted(slices.Values(targets))
	start := slices.Index(sorted, last.(string)) + 1
	return slices.Concat(sorted[start:], sorted[:start])
}

// connect resolves address, and returns a TCP connection to one of its IP addresses.
func (d Dialer) connect(ctx context.Context, address string) (net.Conn, error) {
	if d.ConnectTimeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, d.ConnectTimeout)
		defer cancel()
	}
	targets, err := d.resolveTargets(ctx, address)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	dialer := &net.Dialer{Control: newSocketControl(d.UserTimeout)}
	if d.SourceIP.IsValid() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(d.SourceIP, 0))
	}
	if len(targets) == 1 {
		return dialer.DialContext(ctx, "tcp", targets[0])
	}
	rotation := cmp.Or(d.Rotation, &Rotation{})
	connection, err := connectToAny(ctx, dialer.DialContext, rotation.orderTargets(address, targets))
	if err == nil {
		rotation.lastTargets.Store(address, connection.RemoteAddr().String())
	}
	return connection, err
}

func (d Dialer) resolveTargets(ctx context.Context, address string) (targets []string, _ error) {
	name, port, err := net.SplitHostPort(address)
	if err != nil || name == "" || net.ParseIP(name) != nil {
		return []string{address}, err
	}
	hosts, err := cmp.Or(d.resolver, systemResolver).resolveName(ctx, name)
	for _, host := range hosts {
		targets = append(targets, net.JoinHostPort(host, port))
	}
	return targets, err
}

// ResolveAddress returns the IP addresses and the port that a dial of address would try.
func (d Dialer) ResolveAddress(ctx context.Context, address string) (resolved []netip.AddrPort, _ error) {
	targets, err := d.resolveTargets(ctx, address)
	if err != nil {
		return nil, err
	}
	for _, target := range targets {
		parsed, err := net.ResolveTCPAddr("tcp", target) // It can have a service's name, or no host.
		if err != nil {
			return nil, err
		}
		ip := cmp.Or(parsed.AddrPort().Addr(), netip.IPv4Unspecified())
		resolved = append(resolved, netip.AddrPortFrom(ip.Unmap(), parsed.AddrPort().Port()))
	}
	return resolved, nil
}

type dialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// connectToAny returns the first connection that succeeds. It starts the next of targets after a failure, or after
// nextAddressDelay. net.Dialer would give a silent IP address at least 2 s, which is a link's whole timeout.
func connectToAny(ctx context.Context, dial dialFunc, targets []string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connections, failures := make(chan net.Conn), make(chan error, len(targets))
	tryTarget := func(target string) {
		connection, err := dial(ctx, "tcp", target)
		if err != nil {
			failures <- err
			return
		}
		select {
		case connections <- connection:
		case <-ctx.Done():
			connection.Close()
			failures <- ctx.Err()
		}
	}
	var firstErr error
	for remainingCount := len(targets); remainingCount > 0; {
		var nextAttempt <-chan time.Time
		if len(targets) > 0 {
			go tryTarget(targets[0])
			targets, nextAttempt = targets[1:], time.After(nextAddressDelay)
		}
		select {
		case connection := <-connections:
			return connection, nil
		case err := <-failures:
			firstErr, remainingCount = cmp.Or(firstErr, err), remainingCount-1
		case <-nextAttempt:
		}
	}
	return nil, firstErr
}
