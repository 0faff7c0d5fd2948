package main

import (
	"context"
	"fmt"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochkv/epochkv/client"
)

const (
	changeCount  = 20
	changePeriod = 250 * time.Millisecond
)

// measureWatchers times each change of one key from the start of its put to each watcher.
func (e *environment) measureWatchers(ctx context.Context) error {
	key := e.prefix + "watched"
	clients := make([]*client.Client, min(e.watchClientCount, e.watcherCount))
	for index := range clients {
		var err error
		if clients[index], err = e.newClient(); err != nil {
			return err
		}
		defer clients[index].Close()
	}
	group, groupContext := errgroup.WithContext(ctx)
	seenAt := make([][changeCount]time.Time, e.watcherCount)
	for index := range seenAt {
		clear(seenAt[index][:]) // Its page faults would otherwise delay the first change.
		watcher, err := clients[index%len(clients)].Watch(ctx, key, client.WatchOptions{})
		if err != nil {
			return err
		}
		group.Go(func() error { return receiveChanges(groupContext, watcher, &seenAt[index]) })
	}
	runtime.GC() // The changes then reuse the set-up's memory, which is already mapped.
	var sentAt [changeCount]time.Time
	group.Go(func() error {
		_, err := measure(changeCount, changePeriod, func(change int) error {
			sentAt[change] = time.Now()
			_, err := e.store.Put(groupContext, key, []byte(strconv.Itoa(change)))
			return err
		})
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	var delays samples
	for index := range seenAt {
		for change, moment := range seenAt[index] {
			delays = append(delays, moment.Sub(sentAt[change]))
		}
	}
	fmt.Printf("watch, %d watchers in %d clients: %v\n", e.watcherCount, len(clients), delays)
	return nil
}

func receiveChanges(ctx context.Context, watcher *client.Watcher, seenAt *[changeCount]time.Time) error {
	defer watcher.Close()
	// Goroutines that wait on one context would contend for the lock of its channel.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for change := 0; change < changeCount; {
		events, err := watcher.Next(ctx)
		if err != nil {
			return err
		}
		for _, event := range events {
			if string(event.Value) != strconv.Itoa(change) {
				return fmt.Errorf("event has value %q, expected %d", event.Value, change)
			}
			seenAt[change] = time.Now()
			change++
		}
	}
	return nil
}
