package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochkv/epochkv/client"
)

const (
	// renewalWindow is the time before the deadline, and after it, in which renewals are measured.
	renewalWindow  = time.Second
	liveLeaseCount = 1000
)

// measureExpiry gives many leases one deadline, and renews others around it.
func (e *environment) measureExpiry(ctx context.Context) error {
	prefix := e.prefix + "expiring/"
	deadline := time.Now().Add(3*time.Second + time.Duration(e.leaseCount)*20*time.Microsecond)
	if err := e.acquireUntil(ctx, prefix, e.leaseCount, deadline); err != nil {
		return err
	}
	// The observer has its own client, so that its events do not queue before the renewals' answers.
	observer, err := e.newClient()
	if err != nil {
		return err
	}
	defer observer.Close()
	watcher, err := observer.Watch(ctx, prefix, client.WatchOptions{Prefix: true})
	if err != nil {
		return err
	}
	var delays, renewals samples
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		delays, err = receiveExpiries(groupContext, watcher, e.leaseCount, deadline)
		return err
	})
	group.Go(func() (err error) {
		renewals, err = e.renewAtFixedRate(groupContext, deadline.Add(-renewalWindow), 2*renewalWindow)
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	if list, err := e.store.List(ctx, prefix, client.ListOptions{Limit: 1}); err != nil || len(list.Records) > 0 {
		return errors.Join(fmt.Errorf("the list after the expiries has %d leases", len(list.Records)), err)
	}
	fmt.Printf("expiry, %d leases: free after %v\n", e.leaseCount, delays)
	fmt.Printf("expiry, %d renewals/s: %v in the second before; %v in the second after\n",
		e.renewalRate, renewals[:len(renewals)/2], renewals[len(renewals)/2:])
	return nil
}

// acquireUntil acquires leaseCount leases under prefix, whose TTLs end at deadline.
func (e *environment) acquireUntil(ctx context.Context, prefix string, leaseCount int, deadline time.Time) error {
	return e.executeRange(ctx, 0, leaseCount, func(index int) client.Operation {
		ttl := time.Until(deadline).Truncate(time.Millisecond) + time.Millisecond
		return client.OpAcquire(prefix+strconv.Itoa(index), "expiring", ttl, make([]byte, 128))
	})
}

// receiveExpiries returns the time from deadline to the event of each of leaseCount leases.
func receiveExpiries(ctx context.Context, watcher *client.Watcher, leaseCount int, deadline time.Time) (delays samples, _ error) {
	ctx, cancel := context.WithDeadline(ctx, deadline.Add(time.Minute))
	defer cancel()
	isFree := make(map[string]bool, leaseCount)
	for len(delays) < leaseCount {
		events, err := watcher.Next(ctx)
		if err != nil {
			return nil, fmt.Errorf("after %d expiries: %w", len(delays), err)
		}
		delay := time.Since(deadline)
		for _, event := range events {
			if event.Type != client.EventExpire || isFree[event.Key] || delay < 0 {
				return nil, fmt.Errorf("%v of %q, %v after the deadline, expected one expiry after it", event.Type, event.Key, delay)
			}
			isFree[event.Key], delays = true, append(delays, delay)
		}
	}
	return delays, nil
}

// renewAtFixedRate returns the time from each renewal's scheduled start to its answer, in the order of the schedule.
func (e *environment) renewAtFixedRate(ctx context.Context, startAt time.Time, duration time.Duration) (samples, error) {
	acquisitions := make([]client.Operation, liveLeaseCount)
	for index := range acquisitions {
		acquisitions[index] = client.OpAcquire(fmt.Sprint(e.prefix, "live/", index), "live", time.Until(startAt)+time.Minute, nil)
	}
	leases, value := e.store.Batch(ctx, acquisitions...), make([]byte, 128)
	if time.Now().After(startAt) {
		return nil, fmt.Errorf("the set-up ended %v too late", time.Since(startAt))
	}
	latencies := make(samples, int(duration.Seconds())*e.renewalRate)
	failures := make([]error, len(latencies))
	var pending sync.WaitGroup
	for index := range latencies {
		lease, scheduledAt := leases[index%len(leases)], startAt.Add(duration*time.Duration(index)/time.Duration(len(latencies)))
		time.Sleep(time.Until(scheduledAt))
		pending.Add(1)
		e.store.Start(client.OpRenew(lease.Key, lease.Token, value), func(result client.Result, err error) {
			if latencies[index] = time.Since(scheduledAt); err != nil || result.Token != lease.Token {
				failures[index] = errors.Join(fmt.Errorf("renewal of %q has token %d, expected %d", lease.Key, result.Token, lease.Token), lease.Err, err)
			}
			pending.Done()
		})
	}
	pending.Wait()
	return latencies, cmp.Or(failures...)
}
