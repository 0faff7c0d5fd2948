package kv

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/routing"
)

const testPeriod = time.Second

// testFeed drives a Feed as a node does. The index of each partition is its ID.
type testFeed struct {
	Feed
	t          testing.TB
	partitions []*testPartition
	now        time.Duration
	// round is the next round. Each call of takeReady confirms it in the partitions that are not isolated.
	round uint64
}

type testPartition struct {
	*testOwner
	feed           *testFeed
	confirmedRound uint64
	isIsolated     bool
}

func (p *testPartition) RequestConfirmation() uint64 { return p.feed.round }
func (p *testPartition) GetConfirmedRound() uint64   { return p.confirmedRound }

func newTestFeed(t testing.TB, partitionCount int) *testFeed {
	f := &testFeed{t: t, round: 1}
	for id := range partitionCount {
		f.partitions = append(f.partitions, &testPartition{testOwner: newTestOwner(t), feed: f})
		f.joinPartition(id)
		f.partitions[id].put("initial", "")
	}
	return f
}

func (f *testFeed) joinPartition(id int) {
	f.partitions[id].evaluator.JoinFeed(&f.Feed, routing.Partition(id), 1, f.partitions[id])
}

// subscribe addresses partition 0.
func (f *testFeed) subscribe(positions *api.Positions, prefixes ...string) {
	argument := &api.Subscription{Positions: []*api.Positions{positions}, CheckpointCount: 2}
	for _, prefix := range prefixes {
		argument.Prefixes = append(argument.Prefixes, &api.SubscribedPrefix{Prefix: []byte(prefix)})
	}
	request := &api.Request{Subscription: argument, WaitMs: uint32(testPeriod.Milliseconds()), RepeatCount: 8}
	requireNoError(f.t, f.Subscribe(request, CallRef{}, f.now))
}

func (f *testFeed) takeReady(delay time.Duration) (responses []*api.Response) {
	f.now += delay
	f.Tick(f.now)
	for _, p := range f.partitions {
		if !p.isIsolated {
			p.confirmedRound = f.round
		}
	}
	f.round++
	f.TakeReady(f.now, func(_ CallRef, response *api.Response) { responses = append(responses, response.CloneVT()) })
	return responses
}

// requireNews compares the responses after delay, in the form "prefix 0 in 2 after 7, 1 at 5, dropped 3, end".
func (f *testFeed) requireNews(delay time.Duration, expected string) {
	f.t.Helper()
	var parts []string
	for _, response := range f.takeReady(delay) {
		update := response.SubscriptionUpdate
		if update == nil {
			parts = append(parts, response.Status.String())
			continue
		}
		for _, n := range update.Notifications {
			parts = append(parts, fmt.Sprintf("prefix %d in %d after %d", n.PrefixIndex, n.Partition, n.Version))
		}
		for index, partition := range update.Progress.Partitions {
			parts = append(parts, fmt.Sprintf("%d at %d", partition, update.Progress.Versions[index]))
		}
		for _, partition := range update.DroppedPartitions {
			parts = append(parts, fmt.Sprint("dropped ", partition))
		}
		if !response.IsRepeated {
			parts = append(parts, "end")
		}
	}
	requireEqual(f.t, "news", strings.Join(parts, ", "), expected)
}

func TestSubscriberIsNotifiedOnceForEachOfItsPartitions(t *testing.T) {
	f := newTestFeed(t, 3)
	f.subscribe(&api.Positions{Partitions: []uint64{0, 1, 7}}, "a/", "b/")
	f.requireNews(0, "0 at 1, 1 at 1, dropped 7")
	f.partitions[2].put("a/outside", "")
	f.partitions[1].overflowHistory(&api.Request{Operation: opPut, Key: []byte("busy")})
	f.requireNews(0, "")
	f.partitions[1].put("b/1", "")
	f.partitions[1].put("b/2", "")
	f.requireNews(0, "prefix 1 in 1 after 101")
	f.partitions[1].put("b/3", "")
	f.requireNews(testPeriod, "0 at 1, 1 at 104")
	f.requireNews(testPeriod, "0 at 1, 1 at 104, end")
	f.requireNews(testPeriod, "")
	requireEqual(t, "remaining state", f.subscriberCount+f.prefixBytes+len(f.topics.groups)+len(f.subscriptions), 0)
}

func TestUnconfirmedEpochRevealsNoVersion(t *testing.T) {
	f := newTestFeed(t, 2)
	f.partitions[1].isIsolated = true
	f.subscribe(&api.Positions{Partitions: []uint64{0, 1}}, "")
	f.partitions[1].put("key", "")
	f.requireNews(0, "")
	f.requireNews(confirmationTimeout, "0 at 1, dropped 1")

	f.partitions[0].isIsolated = true
	f.requireNews(testPeriod, "")
	f.requireNews(confirmationTimeout, "")
	f.requireNews(api.MaxWait, "dropped 0, end")

	f.subscribe(&api.Positions{Partitions: []uint64{0, 1}}, "")
	f.partitions[1].put("key", "")
	f.partitions[0].resign()
	f.requireNews(0, "STATUS_REDIRECT")
}

func TestSubscriptionDoesNotCoverALaterEpoch(t *testing.T) {
	f := newTestFeed(t, 2)
	f.subscribe(&api.Positions{Partitions: []uint64{0, 1}}, "a/")
	f.requireNews(0, "0 at 1, 1 at 1")
	p := f.partitions[1]
	p.put("other", "")
	p.resign()
	p.testOwner = takeOver(t, p.store, 0)
	f.joinPartition(1)
	p.put("a/1", "")
	f.requireNews(0, "1 at 2, dropped 1")
	f.requireNews(testPeriod, "0 at 1")
}

func TestVersionJumpEndsASubscription(t *testing.T) {
	f := newTestFeed(t, 1)
	positions := &api.Positions{Partitions: []uint64{0}, Versions: []uint64{1}}
	f.subscribe(positions, "a/")
	f.requireNews(0, "0 at 1")
	raised := f.partitions[0].call(&api.Request{Operation: opRaise, AfterVersion: 1000, LeaseDelayMs: new(uint64)}, statusOK).Version
	f.requireNews(0, "0 at 1, dropped 0, end")
	f.subscribe(positions, "a/")
	f.requireNews(0, fmt.Sprint("prefix 0 in 0 after 1, 0 at ", raised))
}

func TestPrefixWithoutRenewalsNeedsNoHistoryOfRenewals(t *testing.T) {
	owner := newTestOwner(t)
	token := owner.acquire(opAcquire, "jobs/1").Token
	owner.put("config/1", "")
	owner.overflowHistory(&api.Request{Operation: opRenew, Key: []byte("jobs/1"), Token: token})
	owner.park(newPrefixWatch("idle/", token))
	requireEqual(t, "event count", len(owner.call(newPrefixWatch("config/", token), statusOK).Events), 1)
	owner.call(newPrefixWatch("jobs/", token), statusHistoryLost)
	owner.call(&api.Request{Operation: opRelease, Key: []byte("jobs/1"), Token: token}, statusOK)
	owner.call(newPrefixWatch("jobs/", token), statusHistoryLost)
}

// A notification is required if a matching key has changed, and is permitted otherwise only below the history's floor.
func TestSubscriptionFindsEveryEventSinceItsPosition(t *testing.T) {
	prefixes := []string{"", "a", "ab", "b", "c", "d", "e"}
	for seed := range uint64(300) {
		f, random := newTestFeed(t, 1), rand.New(rand.NewPCG(seed, 0))
		p, tokens, lastVersions := f.partitions[0], map[string]uint64{}, map[string]uint64{"": 1}
		p.store.SetHistoryLimit(random.IntN(smallHistoryBytes))
		for range 60 {
			key := []string{"a", "ab", "abc", "b", "c", "d"}[random.IntN(1+random.IntN(6))]
			request := &api.Request{Operation: opRenew, Key: []byte(key), Token: tokens[key]}
			if choice := random.IntN(8); tokens[key] == 0 {
				request.Operation, request.Value = opAcquire, make([]byte, 1000)
			} else if choice < 2 {
				request.Operation = []api.Operation{opRelease, opPut}[choice]
			}
			response := p.call(request, statusOK)
			tokens[key], p.now = response.Token, p.now+100*time.Millisecond
			for length := range len(key) + 1 {
				lastVersions[key[:length]] = response.Version
			}
		}
		after := random.Uint64N(uint64(p.store.version) + 1)
		f.subscribe(&api.Positions{Partitions: []uint64{0}, Versions: []uint64{after}}, prefixes...)
		notifications := f.takeReady(0)[0].SubscriptionUpdate.Notifications
		for index, prefix := range prefixes {
			isNotified := slices.ContainsFunc(notifications, (&api.Notification{PrefixIndex: uint32(index), Version: after}).EqualVT)
			if hasChanged := lastVersions[prefix] > after; hasChanged || ids.Version(after) >= p.store.history.changes.floor {
				requireEqual(t, fmt.Sprintf("seed %d: notification of %q after %d", seed, prefix, after), isNotified, hasChanged)
			}
		}
	}
}

// BenchmarkSubscribe measures a subscription with one checkpoint, on a node that serves a third of 512 partitions.
func BenchmarkSubscribe(b *testing.B) {
	f, all := newTestFeed(b, 170), &api.Positions{}
	for partition := range uint64(512) {
		all.Partitions = append(all.Partitions, partition)
	}
	for _, p := range f.partitions {
		for index := range 100 {
			key := fmt.Sprint("jobs/", index)
			p.call(&api.Request{Operation: opRenew, Key: []byte(key), Token: p.acquire(opAcquire, key).Token}, statusOK)
		}
	}
	outdated := &api.Positions{Partitions: all.Partitions[:170], Versions: slices.Repeat([]uint64{200}, 170)}
	for prefixCount, positions := range map[int]*api.Positions{1: all, 20: outdated} {
		b.Run(fmt.Sprintf("prefixes=%d/cursors=%d", prefixCount, len(positions.Versions)), func(b *testing.B) {
			argument := &api.Subscription{Positions: []*api.Positions{positions}}
			for index := range prefixCount {
				argument.Prefixes = append(argument.Prefixes, &api.SubscribedPrefix{Prefix: fmt.Append(nil, "idle/", index)})
			}
			for b.Loop() {
				requireNoError(b, f.Subscribe(&api.Request{Subscription: argument}, CallRef{}, f.now))
				f.takeReady(10 * time.Millisecond)
			}
		})
	}
}
