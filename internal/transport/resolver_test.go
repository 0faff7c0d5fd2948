package transport

import (
	"context"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestDialsSurviveASilentFirstNameserver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nameserverTimeout, dialTimeout = 5 * time.Second, 2 * time.Second
		answers := make(chan error, 1)
		dialer := Dialer{resolver: &resolver{lookupHost: func(ctx context.Context, _ string) ([]string, error) {
			select {
			case <-ctx.Done():
				return nil, ctx.Err()
			case <-time.After(nameserverTimeout):
				return []string{"127.0.0.2"}, <-answers
			}
		}}}
		isResolved := func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), dialTimeout)
			defer cancel()
			targets, err := dialer.resolveTargets(ctx, "n1.test:1")
			return err == nil && slices.Equal(targets, []string{"127.0.0.2:1"})
		}
		answers <- nil
		if results := []bool{isResolved(), isResolved(), isResolved()}; !slices.Equal(results, []bool{false, false, true}) {
			t.Fatalf("dials found the address: %v, expected the one that lasts until the second nameserver answers", results)
		}
		for _, answer := range []*net.DNSError{{IsTimeout: true}, {IsNotFound: true}, {IsNotFound: true}} {
			isKnown := dialer.resolver.lastHosts["n1.test"] != nil
			if isResolved() != isKnown {
				t.Fatalf("before answer %+v: expected an address: %v", answer, isKnown)
			}
			answers <- answer
			time.Sleep(nameserverTimeout)
			synctest.Wait()
			if isKept := dialer.resolver.lastHosts["n1.test"] != nil; isKept == answer.IsNotFound {
				t.Fatalf("after answer %+v: the address is kept: %v", answer, isKept)
			}
		}
	})
}
