package kv

import (
	"errors"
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

const testStreamID = 7

// testFeed drives a Feed with one stream as a node does. The index of each partition is its ID.
type testFeed struct {
	Feed
	t          testing.TB
	partitions []*testPartition
	now        time.Duration
	// round is the next round. Each call of takeUpdates confirms it in the partitions that are not isolated.
	round                  uint64
	additionCount, watchID uint64
	chargedWeight          int
	updates                []*api.StreamUpdate
}

type testPartition struct {
	*testOwner
	*testFeed
	confirmedRound uint64
	isIsolated     bool
}

func (p *testPartition) GetConfirmedRound() uint64 { return p.confirmedRound }
func (f *testFeed) RequestConfirmation() uint64    { return f.round }

func (f *testFeed) SendUpdate(_ CallRef, update *api.StreamUpdate) {
	f.updates = append(f.updates, update.CloneVT())
}

func newTestFeed(t testing.TB, partitionCount int) *testFeed {
	f := &testFeed{t: t, round: 1}
	f.Charge = func(client CallRef) { f.chargedWeight += client.Weight }
	for id := range partitionCount {
		f.partitions = append(f.partitions, &testPartition{testOwner: newTestOwner(t), testFeed: f})
		f.joinPartition(id)
		f.partitions[id].put("initial", "")
	}
	return f
}

func (f *testFeed) joinPartition(id int) {
	f.partitions[id].evaluator.JoinFeed(&f.Feed, routing.Partition(id), f.partitions[id])
}

func (f *testFeed) change(change *api.StreamChange) error {
	if change.AdditionNumber != 1 {
		change.StreamId = testStreamID
	}
	return f.ChangeStream(change, CallRef{CallID: testStreamID}, f.now, f.SendUpdate)
}

// addWatches numbers the watches of the stream from 1.
func (f *testFeed) addWatches(positions *api.Positions, prefixes ...string) {
	f.additionCount++
	change := &api.StreamChange{AdditionNumber: f.additionCount, Positions: []*api.Positions{positions}}
	for _, prefix := range prefixes {
		f.watchID++
		change.Watches = append(change.Watches, &api.StreamWatch{Id: f.watchID, Key: []byte(prefix), IsPrefix: true})
	}
	requireNoError(f.t, f.change(change))
}

func (f *testFeed) takeUpdates(delay time.Duration) (updates []*api.StreamUpdate) {
	f.now += delay
	f.Tick(f.now, f.SendUpdate)
	for _, p := range f.partitions {
		if p.evaluator.PublishEvents(); !p.isIsolated {
			p.confirmedRound = f.round
		}
	}
	f.round++
	f.StartAdditions(f.now, f.SendUpdate)
	updates, f.updates = f.updates, nil
	return updates
}

// requireUpdates compares the updates after delay, in the form "added, [1] in 0: 6 7, [2] in 0 after 5, 0 at 7; dropped 3".
func (f *testFeed) requireUpdates(delay time.Duration, expected string) {
	f.t.Helper()
	var texts []string
	for _, update := range f.takeUpdates(delay) {
		var parts []string
		if update.AdditionNumber != 0 {
			parts = append(parts, "added")
		}
		for _, batch := range update.Batches {
			text := fmt.Sprint(batch.WatchIds, " in ", batch.Partition, ":")
			if len(batch.Events) == 0 {
				text = fmt.Sprint(batch.WatchIds, " in ", batch.Partition, " after ", batch.AfterVersion)
			}
			for _, event := range batch.Events {
				text += fmt.Sprint(" ", event.Record.Version)
			}
			parts = append(parts, text)
		}
		for index, partition := range update.Progress.Partitions {
			parts = append(parts, fmt.Sprintf("%d at %d", partition, update.Progress.Versions[index]))
		}
		for _, partition := range update.DroppedPartitions {
			parts = append(parts, fmt.Sprint("dropped ", partition))
		}
		if update.NeedsAcknowledgment {
			parts = append(parts, "acknowledge")
		}
		texts = append(texts, strings.Join(parts, ", "))
	}
	requireEqual(f.t, "updates", strings.Join(texts, "; "), expected)
}

func TestStreamPushesTheEventsOfItsPartitionsWithoutTheHistory(t *testing.T) {
	f := newTestFeed(t, 3)
	f.addWatches(&api.Positions{Partitions: []uint64{0, 1, 7}}, "a/", "b/", "b/")
	f.requireUpdates(0, "added, 0 at 1, 1 at 1")
	f.partitions[2].put("a/outside", "")
	f.partitions[1].put("b/1", "")
	f.partitions[1].overflowHistory(&api.Request{Operation: opPut, Key: []byte("busy")})
	f.partitions[1].put("b/2", "")
	f.requireUpdates(0, "[2 3] in 1: 2 103, 1 at 103")
	requireNoError(t, f.change(&api.StreamChange{RemovedIds: []uint64{2}}))
	f.partitions[1].put("b/3", "")
	f.requireUpdates(0, "0 at 1, 1 at 103; [3] in 1: 104, 1 at 104")
}

func TestProgressFollowsTheEventsThatItCovers(t *testing.T) {
	f := newTestFeed(t, 1)
	f.addWatches(&api.Positions{Partitions: []uint64{0}}, "a/")
	f.requireUpdates(0, "added, 0 at 1")
	f.partitions[0].put("a/1", "")
	f.requireUpdates(api.StreamProgressInterval, "[1] in 0: 2, 0 at 2; 0 at 2")
	f.partitions[0].put("a/2", "")
	requireNoError(t, f.change(&api.StreamChange{}))
	f.requireUpdates(0, "[1] in 0: 3, 0 at 3; 0 at 3")
	f.partitions[0].put("a/3", "")
	f.partitions[0].resign()
	f.requireUpdates(0, "[1] in 0: 4, 0 at 4; 0 at 4, dropped 0")
}

func TestWatchLeavesAStreamWhoseWindowIsFull(t *testing.T) {
	f, value := newTestFeed(t, 1), strings.Repeat("x", streamWindowBytes*2/5)
	f.addWatches(&api.Positions{Partitions: []uint64{0}}, "a/", "b/")
	f.requireUpdates(0, "added, 0 at 1")
	for _, expected := range []string{"[1] in 0: 2, 0 at 2, acknowledge", "[1] in 0: 3, 0 at 3, acknowledge", "[1] in 0 after 3, 0 at 4, acknowledge", ""} {
		f.partitions[0].put("a/1", value)
		f.requireUpdates(0, expected)
	}
	requireNoError(t, f.change(&api.StreamChange{AcknowledgedBytes: 1 << 60}))
	f.partitions[0].put("b/1", value)
	f.requireUpdates(0, "0 at 5; [2] in 0: 6, 0 at 6, acknowledge")
}

func TestLargeEventIsPushedToABoundedNumberOfStreams(t *testing.T) {
	const streamCount, valueBytes = 100, 500 << 10
	f := newTestFeed(t, 1)
	for connection := range uint64(streamCount) {
		requireNoError(t, f.ChangeStream(&api.StreamChange{
			AdditionNumber: 1, Watches: []*api.StreamWatch{{IsPrefix: true}}, Positions: []*api.Positions{{Partitions: []uint64{0}}},
		}, CallRef{Connection: connection, CallID: testStreamID}, 0, f.SendUpdate))
	}
	f.takeUpdates(0)
	f.partitions[0].put("key", strings.Repeat("x", valueBytes))
	requireEqual(t, "update count", len(f.takeUpdates(0)), streamCount)
	requireEqual(t, "fallback count", f.GetStats().FallbackCount, streamCount-maxLargeBatchBytes/valueBytes)
}

func TestAbandonedStreamEndsAndReleasesItsCharge(t *testing.T) {
	f := newTestFeed(t, 1)
	f.addWatches(&api.Positions{Partitions: []uint64{0}}, "a/", strings.Repeat("k", 2*keyWeightBytes))
	f.requireUpdates(0, "added, 0 at 1")
	requireEqual(t, "charged weight", f.chargedWeight, streamWeight+1+3)
	f.requireUpdates(acknowledgmentInterval, "0 at 1, acknowledge")
	f.requireUpdates(streamTimeout-acknowledgmentInterval, "")
	f.requireUpdates(time.Second, "")
	requireEqual(t, "remaining state", f.chargedWeight+len(f.topics.groups)+len(f.streams)+len(f.byKey), 0)
	requireEqual(t, "the stream is unknown", errors.Is(f.change(&api.StreamChange{}), ErrUnknownStream), true)
}

func TestStreamBelongsToItsConnectionAndScope(t *testing.T) {
	f := newTestFeed(t, 1)
	f.addWatches(&api.Positions{Partitions: []uint64{0}}, "a/")
	for _, other := range []CallRef{{Connection: 1}, {Scope: 1}, {Via: 1}} {
		err := f.ChangeStream(&api.StreamChange{StreamId: testStreamID, IsClosed: true}, other, 0, f.SendUpdate)
		requireEqual(t, fmt.Sprint("the stream is unknown to ", other), errors.Is(err, ErrUnknownStream), true)
	}
}

func TestRepeatedAdditionHasNoEffect(t *testing.T) {
	f, positions := newTestFeed(t, 1), &api.Positions{Partitions: []uint64{0}, Versions: []uint64{0}}
	f.addWatches(positions, "a/")
	f.requireUpdates(0, "added, 0 at 1")
	for _, expected := range []string{"added, [2] in 0: 1, 0 at 1", ""} {
		f.additionCount, f.watchID = 1, 1
		f.addWatches(positions, "")
		f.requireUpdates(0, expected)
	}
}

func TestAdditionLeavesALongHistoryToPolls(t *testing.T) {
	f := newTestFeed(t, 1)
	for range maxCatchUpBlockCount {
		f.partitions[0].put("other", strings.Repeat("x", historyBlockBytes))
	}
	f.partitions[0].put("a/1", "")
	f.addWatches(&api.Positions{Partitions: []uint64{0}, Versions: []uint64{1}}, "a/", "idle/")
	f.requireUpdates(0, "added, [1] in 0 after 1, 0 at 66")
	f.addWatches(&api.Positions{Partitions: []uint64{0}, Versions: []uint64{10}}, "a/")
	f.requireUpdates(0, "added, [3] in 0: 66, 0 at 66")
}

func TestUnconfirmedEpochRevealsNoVersion(t *testing.T) {
	f := newTestFeed(t, 2)
	f.partitions[1].isIsolated = true
	f.addWatches(&api.Positions{Partitions: []uint64{0, 1}}, "")
	f.partitions[1].put("key", "")
	f.requireUpdates(0, "")
	f.requireUpdates(partialAdditionTimeout, "added, 0 at 1")

	f.partitions[0].isIsolated = true
	f.requireUpdates(confirmationInterval, "")
	f.requireUpdates(sourceConfirmationTimeout, "0 at 1, dropped 0; ")
	f.addWatches(&api.Positions{Partitions: []uint64{0, 1}}, "")
	f.requireUpdates(partialAdditionTimeout, "")
	f.partitions[0].resign()
	f.requireUpdates(additionTimeout, "; added")
}

func TestStreamDoesNotCoverALaterEpoch(t *testing.T) {
	f := newTestFeed(t, 2)
	f.addWatches(&api.Positions{Partitions: []uint64{0, 1}}, "a/")
	f.requireUpdates(0, "added, 0 at 1, 1 at 1")
	p := f.partitions[1]
	p.put("other", "")
	p.resign()
	p.testOwner = takeOver(t, p.store, 0)
	f.joinPartition(1)
	f.addWatches(&api.Positions{Partitions: []uint64{1}}, "b/")
	f.requireUpdates(0, "1 at 2, dropped 1; added, 1 at 2")
	p.put("a/1", "")
	f.requireUpdates(0, "")
}

func TestVersionJumpEndsTheWatchesOfAPartition(t *testing.T) {
	f := newTestFeed(t, 1)
	positions := &api.Positions{Partitions: []uint64{0}, Versions: []uint64{1}}
	f.addWatches(positions, "a/")
	f.requireUpdates(0, "added, 0 at 1")
	raised := f.partitions[0].call(&api.Request{Operation: opRaise, AfterVersion: 1000, LeaseDelayMs: new(uint64)}, statusOK).Version
	f.requireUpdates(0, "0 at 1, dropped 0")
	f.addWatches(positions, "a/")
	f.requireUpdates(0, fmt.Sprint("added, [2] in 0 after 1, 0 at ", raised))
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

// A batch is required if a matching key has changed, and is permitted otherwise only below the history's floor.
func TestAdditionFindsEveryEventSinceItsPosition(t *testing.T) {
	prefixes := []string{"", "a", "ab", "b", "c", "d", "e"}
	for seed := range uint64(300) {
		f, random := newTestFeed(t, 1), rand.New(rand.NewPCG(seed, 0))
		p, tokens, lastVersions := f.partitions[0], map[string]uint64{}, map[string]uint64{"": 1}
		p.store.SetHistoryLimit(random.IntN(smallHistoryBytes))
		p.disableRetention()
		for range 60 {
			key := []string{"a", "ab", "abc", "b", "c", "d"}[random.IntN(1+random.IntN(6))]
			request := &api.Request{Operation: opRenew, Key: []byte(key), Token: tokens[key]}
			if choice := random.IntN(8); tokens[key] == 0 {
				request.Operation, request.Value = opAcquire, make([]byte, 1000)
			} else if choice < 2 {
				request.Operation = []api.Operation{opRelease, opPut}[choice]
			}
			response := p.call(request, statusOK)
			tokens[key] = response.Token
			for length := range len(key) + 1 {
				lastVersions[key[:length]] = response.Version
			}
		}
		after := random.Uint64N(uint64(p.store.version) + 1)
		f.addWatches(&api.Positions{Partitions: []uint64{0}, Versions: []uint64{after}}, prefixes...)
		batches := f.takeUpdates(0)[0].Batches
		for index, prefix := range prefixes {
			hasBatch := slices.ContainsFunc(batches, func(batch *api.EventBatch) bool {
				if count := len(batch.Events); count > 0 {
					return batch.WatchIds[0] == uint64(index+1) && batch.Events[count-1].Record.Version == lastVersions[prefix]
				}
				return batch.WatchIds[0] == uint64(index+1) && batch.AfterVersion == after
			})
			if hasChanged := lastVersions[prefix] > after; hasChanged || ids.Version(after) >= p.store.history.changes.floor {
				requireEqual(t, fmt.Sprintf("seed %d: batch of %q after %d", seed, prefix, after), hasBatch, hasChanged)
			}
		}
	}
}

// BenchmarkAddition opens and closes a stream, on a node that serves a third of 512 partitions.
func BenchmarkAddition(b *testing.B) {
	f, all := newTestFeed(b, 170), &api.Positions{}
	for id, p := range f.partitions {
		all.Partitions = append(all.Partitions, uint64(id))
		for index := range 100 {
			key := fmt.Sprint("jobs/", index)
			p.call(&api.Request{Operation: opRenew, Key: []byte(key), Token: p.acquire(opAcquire, key).Token}, statusOK)
		}
	}
	outdated := &api.Positions{Partitions: all.Partitions, Versions: slices.Repeat([]uint64{200}, 170)}
	for prefixCount, positions := range map[int]*api.Positions{1: all, 20: outdated} {
		b.Run(fmt.Sprintf("prefixes=%d/cursors=%d", prefixCount, len(positions.Versions)), func(b *testing.B) {
			var prefixes []string
			for index := range prefixCount {
				prefixes = append(prefixes, fmt.Sprint("idle/", index))
			}
			for b.Loop() {
				f.additionCount = 0
				f.addWatches(positions, prefixes...)
				f.takeUpdates(10 * time.Millisecond)
				requireNoError(b, f.change(&api.StreamChange{IsClosed: true}))
			}
		})
	}
}
