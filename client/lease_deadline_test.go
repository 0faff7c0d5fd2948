package client

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clock"
	"github.com/epochkv/epochkv/internal/clock/clocktest"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

// acquireFromEchoNode returns a lease with ttl, whose holder reads the clocks of machine.
// The node passes each request to observers before it answers.
func acquireFromEchoNode(t *testing.T, machine *clock.Machine, ttl time.Duration, observers ...func(*api.Request)) *Lease {
	store := startEchoNode(t, Config{}, func(socket net.Conn, request *api.Request) bool {
		for _, observe := range observers {
			observe(request)
		}
		_, err := socket.Write(frame.AppendMessage(nil, &api.Response{CallId: request.CallId, Epoch: 1, Token: 7}))
		return err == nil
	})
	store.setMachine(machine)
	lease, err := store.TryLock(t.Context(), "k", LeaseOptions{TTL: ttl})
	if err != nil {
		t.Fatal(err)
	}
	return lease
}

func expectUnconfirmedLease(t *testing.T, lease *Lease) {
	select {
	case <-lease.Context().Done():
	case <-time.After(20 * time.Second):
		t.Fatal("the context is live after 20s, expected its end while the client's mutex is held")
	}
	if err := lease.Err(); !errors.Is(err, ErrLeaseUnconfirmed) || !errors.Is(context.Cause(lease.Context()), err) || time.Until(lease.Deadline()) > 0 {
		t.Errorf("error %v and deadline %v, expected ErrLeaseUnconfirmed and a past deadline", err, lease.Deadline())
	}
}

func TestLeaseContextEndsWhileTheClientIsBusy(t *testing.T) {
	t.Parallel()
	lease := acquireFromEchoNode(t, clock.System, time.Second)
	lease.client.lock()
	defer lease.client.unlock()
	expectUnconfirmedLease(t, lease)
}

func TestSuspendEndsTheLeasesOfBusyClients(t *testing.T) {
	t.Parallel()
	source := &clocktest.Source{}
	machine := &clock.Machine{Source: source}
	leases := []*Lease{acquireFromEchoNode(t, machine, time.Hour), acquireFromEchoNode(t, machine, time.Hour)}
	for _, lease := range leases {
		lease.client.lock()
		defer lease.client.unlock()
	}
	source.SimulateSuspend(2 * time.Hour)
	for _, lease := range leases {
		expectUnconfirmedLease(t, lease)
	}
}
