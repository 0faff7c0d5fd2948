package main

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochkv/epochkv/client"
)

const (
	// massExpiryWindow is the time after the deadline within which every lease must be free.
	massExpiryWindow = 30 * time.Second
	listInterval     = 100 * time.Millisecond
)

// measureMassExpiry gives -mass-leases leases one deadline, and renews others until all of those are free.
func (e *environment) measureMassExpiry(ctx context.Context) error {
	prefix := e.prefix + "mass/"
	deadline := time.Now().Add(3*time.Second + time.Duration(e.massLeaseCount)*10*time.Microsecond)
	if err := e.acquireUntil(ctx, prefix, e.massLeaseCount, deadline); err != nil {
		return err
	}
	var duration time.Duration
	var renewals samples
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		duration, err = e.waitUntilEmpty(groupContext, prefix, deadline)
		return err
	})
	group.Go(func() (err error) {
		renewals, err = e.renewAtFixedRate(groupContext, deadline.Add(-renewalWindow), renewalWindow+massExpiryWindow)
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	before, during := renewals[:e.renewalRate], renewals[e.renewalRate:][:int(duration.Seconds()*float64(e.renewalRate))]
	worstMs := 0.0
	for start := 0; start < len(during); start += e.renewalRate {
		worstMs = max(worstMs, during[start:min(start+e.renewalRate, len(during))].getPercentile(99))
	}
	fmt.Printf("mass-expiry, %d leases: all free after %.1f s\n", e.massLeaseCount, duration.Seconds())
	fmt.Printf("mass-expiry, %d renewals/s: %v in the second before; %v meanwhile; p99 %.3f ms in the worst second\n",
		e.renewalRate, before, during, worstMs)
	return nil
}

// waitUntilEmpty returns the time from deadline until prefix has no key.
func (e *environment) waitUntilEmpty(ctx context.Context, prefix string, deadline time.Time) (time.Duration, error) {
	time.Sleep(time.Until(deadline))
	for ; time.Since(deadline) < massExpiryWindow-listInterval; time.Sleep(listInterval) {
		list, err := e.store.List(ctx, prefix, client.ListOptions{Limit: 1})
		if err != nil || len(list.Records) == 0 {
			return min(time.Since(deadline), massExpiryWindow), err
		}
	}
	return 0, fmt.Errorf("leases remain %v after their deadline", massExpiryWindow)
}
