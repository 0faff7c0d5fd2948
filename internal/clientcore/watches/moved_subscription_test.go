package watches

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// subscriptionNodes serves SUBSCRIBE as two nodes do, of which the second owns the partitions in moved.
type subscriptionNodes struct {
	*harness
	moved map[uint64]bool
	open  []*servedSubscription
}

type servedSubscription struct {
	attempt
	isSecond      bool
	partitions    []uint64
	responseCount uint64
}

func (n *subscriptionNodes) accept(sent attempt) *api.Response {
	served := &servedSubscription{attempt: sent, isSecond: n.moved[sent.Partition]}
	for _, positions := range sent.Subscription.Positions {
		served.partitions = append(served.partitions, positions.Partitions...)
	}
	served.partitions, n.open = slices.Compact(slices.Sorted(slices.Values(served.partitions))), append(n.open, served)
	n.sendUpdate(served, true)
	return nil
}

// sendUpdate drops the partitions of the other node, and otherwise sends nothing but a checkpoint.
func (n *subscriptionNodes) sendUpdate(served *servedSubscription, isCheckpoint bool) {
	update := &api.SubscriptionUpdate{FeedId: 1}
	if served.isSecond {
		update.FeedId = 2
	}
	served.partitions = slices.DeleteFunc(served.partitions, func(partition uint64) bool {
		if n.moved[partition] != served.isSecond {
			update.DroppedPartitions = append(update.DroppedPartitions, partition)
		}
		return n.moved[partition] != served.isSecond
	})
	if isCheckpoint {
		update.Progress = &api.Positions{Partitions: slices.Clone(served.partitions), Versions: slices.Repeat([]uint64{1}, len(served.partitions))}
	} else if len(update.DroppedPartitions) == 0 {
		return
	}
	sent := attempt{Request: &api.Request{CallId: served.CallId + served.responseCount*api.RepeatCallIDStep, Epoch: served.Epoch}, Address: served.Address}
	served.responseCount++
	n.Reply(sent, &api.Response{IsRepeated: true, SubscriptionUpdate: update})
}

func (n *subscriptionNodes) sendUpdates(isCheckpoint bool) {
	n.open = slices.DeleteFunc(n.open, func(served *servedSubscription) bool { return n.core.FindCall(served.CallId) == nil })
	for _, served := range slices.Clone(n.open) {
		n.sendUpdate(served, isCheckpoint)
	}
}

// A node counts each prefix of each subscription against the connection's limit, which lists and locks share.
func TestPartitionsThatMoveOneByOneShareSubscriptions(t *testing.T) {
	const watchCount, moveCount, moveInterval = 1000, 40, 50 * time.Millisecond
	n := &subscriptionNodes{harness: newHarness(t, 64), moved: map[uint64]bool{}}
	n.Serve = n.accept
	var watches []*Watch
	for index := range watchCount {
		watches = append(watches, n.core.Watch(WatchOptions{Key: fmt.Appendf(nil, "%d/", index), IsPrefix: true}, func() {}))
	}
	runCheckpoints := func() {
		for range 3 {
			n.Advance(checkpointPeriod / 4)
			n.sendUpdates(true)
		}
		n.Advance(time.Second)
	}
	runCheckpoints()
	n.Sent = nil
	for _, partition := range n.Layout.Roots()[:moveCount] {
		n.moved[uint64(partition)] = true
		n.sendUpdates(false)
		n.Advance(moveInterval)
	}
	prefixCount := 0
	for _, sent := range n.GetSent(api.Operation_OPERATION_SUBSCRIBE) {
		prefixCount += len(sent.Subscription.Prefixes)
	}
	expectAtMost(t, "count of prefixes subscribed during the moves", prefixCount, 6*watchCount)
	runCheckpoints()
	segmentCount := 0
	for _, watch := range watches {
		expectEqual(t, "count of subscribed partitions", countPairs(watch.segments), len(n.Layout.Roots()))
		expectEqual(t, "has a segment without a subscription", slices.ContainsFunc(watch.segments, func(g *segment) bool { return g.subscription == nil }), false)
		segmentCount += len(watch.segments)
	}
	expectAtMost(t, "count of subscribed prefixes after the moves", segmentCount, 3*watchCount)
}
