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

// watchScenario describes what the watchers follow, and what a change writes.
type watchScenario struct {
	name    string
	connect func(index int) (watchClient, error)
	getKey  func(watcherIndex int) string
	// isPrefix makes the result of getKey a prefix.
	isPrefix bool
	write    func(ctx context.Context, value []byte) error
}

func (e *environment) newOneKeyScenario(name string) watchScenario {
	key := e.prefix + name + "/key"
	return watchScenario{
		name: name, connect: e.newNativeWatchClient, getKey: func(int) string { return key },
		write: func(ctx context.Context, value []byte) error {
			_, err := e.store.Put(ctx, key, value)
			return err
		},
	}
}

func (e *environment) measureKeyWatchers(ctx context.Context) error {
	return e.measureWatchers(ctx, e.newOneKeyScenario("watch"))
}

// measurePrefixWatchers watches a prefix without a tag, so that each watcher waits in every partition.
func (e *environment) measurePrefixWatchers(ctx context.Context) error {
	scenario := e.newOneKeyScenario("watch-prefix")
	scenario.getKey, scenario.isPrefix = func(int) string { return e.prefix + scenario.name + "/" }, true
	return e.measureWatchers(ctx, scenario)
}

func (e *environment) measureGRPCWatchers(ctx context.Context) error {
	scenario := e.newOneKeyScenario("watch-grpc")
	scenario.connect = e.newGRPCWatchClient
	return e.measureWatchers(ctx, scenario)
}

// measureSeparateWatchers gives each watcher its own key. A change writes all the keys.
func (e *environment) measureSeparateWatchers(ctx context.Context) error {
	scenario := watchScenario{name: "watch-keys", connect: e.newNativeWatchClient}
	scenario.getKey = func(index int) string { return e.prefix + "watch-keys/" + strconv.Itoa(index) }
	scenario.write = func(ctx context.Context, value []byte) error {
		return e.executeRange(ctx, 0, e.watcherCount, func(index int) client.Operation { return client.OpPut(scenario.getKey(index), value) })
	}
	return e.measureWatchers(ctx, scenario)
}

// measureWatchers times each change from the start of its write to each watcher.
func (e *environment) measureWatchers(ctx context.Context, scenario watchScenario) error {
	clients := make([]watchClient, min(e.watchClientCount, e.watcherCount))
	for index := range clients {
		var err error
		if clients[index], err = scenario.connect(index); err != nil {
			return err
		}
		defer clients[index].Close()
	}
	group, groupContext := errgroup.WithContext(ctx)
	seenAt := make([][changeCount]time.Time, e.watcherCount)
	for index := range seenAt {
		clear(seenAt[index][:]) // Its page faults would otherwise delay the first change.
		// Goroutines that wait on one context would contend for the lock of its channel.
		watcherContext, cancel := context.WithCancel(groupContext)
		defer cancel()
		source, err := clients[index%len(clients)].startWatch(watcherContext, scenario.getKey(index), scenario.isPrefix)
		if err != nil {
			return err
		}
		group.Go(func() error { return receiveChanges(source, &seenAt[index]) })
	}
	runtime.GC() // The changes then reuse the set-up's memory, which is already mapped.
	var sentAt [changeCount]time.Time
	group.Go(func() error {
		_, err := measure(changeCount, changePeriod, func(change int) error {
			sentAt[change] = time.Now()
			return scenario.write(groupContext, []byte(strconv.Itoa(change)))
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
	fmt.Printf("%s, %d watchers in %d clients: %v\n", scenario.name, e.watcherCount, len(clients), delays)
	return nil
}

func receiveChanges(source eventSource, seenAt *[changeCount]time.Time) error {
	for change := 0; change < changeCount; {
		events, err := source()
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
