package main

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
)

const (
	leasesPerHost = 15
	// hostsPerClient keeps the sockets within a process's usual limit. It lets separate renewals share more packets.
	hostsPerClient = 10
	// holdDuration covers two questions for each attached lease.
	holdDuration = 30 * time.Second
)

// fleet holds the leases of -hosts hosts. Client i has those of the hosts from i*hostsPerClient on.
type fleet struct {
	clients []*client.Client
	leases  [][]*client.Lease
}

func (f *fleet) close() {
	for _, store := range f.clients {
		store.Close()
	}
}

// measureSessions compares the nodes' CPU time with and without sessions, and then ends a third of the hosts.
func (e *environment) measureSessions(ctx context.Context) error {
	var coreCounts [2]float64
	var hosts *fleet
	prefix := e.prefix + "jobs/"
	for index, usesSessions := range []bool{false, true} {
		var err error
		if hosts, err = e.startFleet(ctx, prefix, usesSessions); err != nil {
			return err
		}
		defer hosts.close()
		time.Sleep(api.DefaultTTL / 2)
		if coreCounts[index], err = e.measureNodeCores(holdDuration); err != nil {
			return err
		}
		if !usesSessions {
			hosts.close()
			if _, err := e.waitUntilEmpty(ctx, prefix, time.Now().Add(api.DefaultTTL)); err != nil {
				return err
			}
		}
	}
	fmt.Printf("sessions, %d hosts with %d leases each: %.2f cores with separate renewals, %.2f with sessions, ratio %.3f\n",
		e.hostCount, leasesPerHost, coreCounts[0], coreCounts[1], coreCounts[1]/coreCounts[0])
	return e.measureHostDeaths(ctx, prefix, hosts)
}

func (e *environment) startFleet(ctx context.Context, prefix string, usesSessions bool) (*fleet, error) {
	clientCount := e.hostCount / hostsPerClient
	f := &fleet{leases: make([][]*client.Lease, clientCount)}
	var group errgroup.Group
	group.SetLimit(4 * callerCount)
	for index := range clientCount {
		store, err := e.newClient()
		if err != nil {
			return nil, err
		}
		f.clients = append(f.clients, store)
		group.Go(func() (err error) {
			for host := index * hostsPerClient; host < (index+1)*hostsPerClient; host++ {
				var options client.LeaseOptions
				if usesSessions {
					if options.Session, err = store.OpenSession(ctx, fmt.Sprint(e.prefix, "hosts/", host), options); err != nil {
						return err
					}
				}
				for job := range leasesPerHost {
					lease, err := store.TryLock(ctx, fmt.Sprint(prefix, host, "/", job), options)
					if err != nil {
						return err
					}
					f.leases[index] = append(f.leases[index], lease)
				}
			}
			return nil
		})
	}
	return f, group.Wait()
}

// measureNodeCores returns the mean number of cores that the nodes use in the next duration.
func (e *environment) measureNodeCores(duration time.Duration) (float64, error) {
	var seconds [2]float64
	for index := range seconds {
		time.Sleep(time.Duration(index) * duration)
		for _, id := range e.nodeProcessIDs {
			process, err := procfs.NewProc(id)
			if err != nil {
				return 0, err
			}
			stat, err := process.Stat()
			if err != nil {
				return 0, err
			}
			seconds[index] += stat.CPUTime()
		}
	}
	return (seconds[1] - seconds[0]) / duration.Seconds(), nil
}

// measureHostDeaths closes a third of the clients, and times each of their leases from the end of its TTL to its event.
func (e *environment) measureHostDeaths(ctx context.Context, prefix string, hosts *fleet) error {
	ctx, cancel := context.WithTimeout(ctx, api.DefaultTTL+massExpiryWindow)
	defer cancel()
	watcher, err := e.store.Watch(ctx, prefix, client.WatchOptions{Prefix: true, SkipRenewals: true})
	if err != nil {
		return err
	}
	defer watcher.Close()
	deadCount, expiryTimes := len(hosts.clients)/3, map[string]time.Time{}
	for index, store := range hosts.clients[:deadCount] {
		for _, lease := range hosts.leases[index] {
			expiryTimes[lease.Key()] = lease.Deadline().Add(api.DefaultTTL - client.GetLeaseValidity(api.DefaultTTL))
		}
		store.Close()
	}
	lastExpiryTime := time.Now().Add(api.DefaultTTL)
	var delays samples
	for len(expiryTimes) > 0 {
		events, err := watcher.Next(ctx)
		if err != nil {
			return fmt.Errorf("%d leases remain: %w", len(expiryTimes), err)
		}
		for _, event := range events {
			expiryTime, isDead := expiryTimes[event.Key]
			if !isDead || time.Now().Before(expiryTime) {
				return fmt.Errorf("key %q has event %v, expected none before its session has expired", event.Key, event.Type)
			}
			delays = append(delays, time.Since(expiryTime))
			delete(expiryTimes, event.Key)
		}
	}
	for _, leases := range hosts.leases[deadCount:] {
		for _, lease := range leases {
			if err := lease.Err(); err != nil {
				return fmt.Errorf("a live host has lost a lease: %w", err)
			}
		}
	}
	// A renewal that was in flight at its host's death makes that host's delays a quarter of the TTL too long.
	fmt.Printf("sessions, %d leases of dead hosts: all free %.2f s after the TTL from the last death; p50 %.0f, p99 %.0f ms after their own\n",
		len(delays), time.Since(lastExpiryTime).Seconds(), delays.getPercentile(50), delays.getPercentile(99))
	return nil
}
