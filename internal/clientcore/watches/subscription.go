package watches

import (
	"container/list"
	"errors"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/calls"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
	"github.com/epochkv/epochkv/internal/routing"
)

// journal/idle-watchers.md has the reasons for these values.
const (
	// checkpointPeriod is the wait_ms of SUBSCRIBE. It bounds the time to notice a silent owner, and a cursor's age.
	checkpointPeriod = 4 * time.Second
	// A node keeps an abandoned subscription until its last checkpoint, so their number starts low, and doubles
	// with each renewal.
	minCheckpointCount = 2
	maxCheckpointCount = uint32(api.MaxSubscriptionDuration / checkpointPeriod)
	// rerouteTimeout is the delay of a response after which a subscription is addressed to other partitions,
	// because its own may be unavailable. It is doubled when that has not helped.
	rerouteTimeout = 2 * time.Second
)

// subscription is one SUBSCRIBE call, for the segments of any number of watches. It is routed by one partition.
// That partition's owner covers all those that it serves, and the others go on to a new subscription.
type subscription struct {
	manager  *Manager
	segments []*segment
	subscriptionOptions
	call    calls.Call
	timer   scheduler.Timer
	isEnded bool
	// feed and feedElement are set once a node has answered.
	feed        *feed
	feedElement *list.Element
	// isEstablished is true from a node's second response on. A partition that it then drops has moved or split.
	isEstablished bool
	// mergeDeadline is the time until which all versions are recent enough for a new subscription to start from them.
	mergeDeadline time.Duration
}

type subscriptionOptions struct {
	renewalCount int
	// fallbackPartitions lists partitions to address in turn, one for each node that may have taken over some of the segments.
	fallbackPartitions []uint64
	// isStalled is set if the segments have had a timeout, and no node has covered them since.
	isStalled bool
}

// subscribe starts the subscriptions for segments, which have none.
func (m *Manager) subscribe(segments []*segment, options subscriptionOptions) {
	for _, batch := range packSegments(segments) {
		// The callbacks of an earlier batch can have ended watches.
		if active := filterActive(batch); len(active) > 0 {
			(&subscription{manager: m, segments: active, subscriptionOptions: options}).start()
		}
	}
}

func (u *subscription) start() {
	m := u.manager
	for _, g := range u.segments {
		g.subscription = u
	}
	request := &api.Request{
		Operation: api.Operation_OPERATION_SUBSCRIBE, ClusterId: u.segments[0].watch.clusterID, Scope: u.segments[0].getScope(),
		Subscription: u.encodeSegments(), WaitMs: uint32(checkpointPeriod.Milliseconds()),
		// The count varies so that the watchers of one prefix do not all subscribe again after the same event.
		RepeatCount: api.MaxRepeatCount - m.scheduler.Random.Uint32N(api.MaxRepeatCount/2),
	}
	if len(u.fallbackPartitions) > 0 {
		request.Partition, u.fallbackPartitions = u.fallbackPartitions[0], u.fallbackPartitions[1:]
	} else {
		partitions := u.segments[m.scheduler.Random.IntN(len(u.segments))].positions.Partitions
		request.Partition = partitions[m.scheduler.Random.IntN(len(partitions))]
	}
	u.call = calls.Call{Request: request, Handler: u, OnRepeat: u.handleRepetition}
	u.timer.Value = scheduler.Func(u.reroute)
	timeout := rerouteTimeout
	if u.isStalled {
		timeout *= 2
	}
	m.scheduler.SetTimer(&u.timer, m.scheduler.Now()+m.scheduler.AddJitter(timeout))
	m.calls.Start(&u.call)
}

// encodeSegments keeps the index of each segment, and gives those that are not active no partitions.
func (u *subscription) encodeSegments() *api.Subscription {
	encoded := &api.Subscription{CheckpointCount: min(minCheckpointCount<<min(u.renewalCount, 8), maxCheckpointCount)}
	for _, g := range u.segments {
		positions := g.positions
		if !g.isActive() {
			positions = &api.Positions{}
		}
		index := slices.Index(encoded.Positions, positions)
		if index < 0 {
			index, encoded.Positions = len(encoded.Positions), append(encoded.Positions, positions)
		}
		encoded.Prefixes = append(encoded.Prefixes, &api.SubscribedPrefix{
			Prefix: g.watch.scope.key, SkipRenewals: g.watch.options.SkipRenewals, PositionsIndex: uint32(index),
		})
	}
	return encoded
}

// stop ends the call, and leaves the segments as they are.
func (u *subscription) stop() {
	u.isEnded = true
	u.manager.scheduler.StopTimer(&u.timer)
	u.leaveFeed()
	u.manager.calls.Cancel(&u.call, failure.ErrClosed)
}

func (u *subscription) stopIfUnused() {
	if u != nil && !slices.ContainsFunc(u.segments, (*segment).isActive) {
		u.stop()
	}
}

func (u *subscription) reroute() {
	hasOtherPartitions := slices.ContainsFunc(filterActive(u.segments), func(g *segment) bool {
		return len(g.positions.Partitions) > 1 || g.positions.Partitions[0] != u.call.Request.Partition
	})
	u.leaveFeed()
	if hasOtherPartitions {
		u.stop()
		u.manager.subscribe(u.segments, subscriptionOptions{fallbackPartitions: u.manager.listFallbackPartitions(), isStalled: true})
	}
}

func (u *subscription) handleRepetition(response *api.Response) {
	m, update := u.manager, response.SubscriptionUpdate
	m.scheduler.SetTimer(&u.timer, m.scheduler.Now()+checkpointPeriod+m.scheduler.AddJitter(rerouteTimeout))
	// The first checkpoint of a new subscription is not simultaneous with those of the others.
	isPeriodic := u.feed != nil || u.renewalCount > 0
	u.isEstablished = u.feed != nil && u.feed.id == update.GetFeedId()
	u.joinFeed(update.GetFeedId())
	if isPeriodic && slices.Contains(update.GetProgress().GetPartitions(), u.call.Request.Partition) {
		u.allowMerge()
	}
	startCalls := u.applyUpdate(update)
	u.call.Request.Subscription = u.encodeSegments() // A retry continues from here.
	u.stopIfUnused()
	startCalls()
}

// HandleEnd implements Handler.
func (u *subscription) HandleEnd(result calls.Result) {
	if u.isEnded {
		return
	}
	u.stop()
	switch m := u.manager; {
	case result.Err == nil:
		startCalls := u.applyUpdate(result.Response.SubscriptionUpdate)
		m.subscribe(u.segments, subscriptionOptions{renewalCount: u.renewalCount + 1})
		startCalls()
	case errors.Is(result.Err, failure.ErrPartitionSplit):
		splitSegments(u.segments, routing.Partition(u.call.Request.Partition))
		m.subscribe(u.segments, u.subscriptionOptions)
	case errors.Is(result.Err, failure.ErrPermissionDenied) && len(filterActive(u.segments)) > 1:
		// Only the watches whose own prefixes are denied end.
		for _, g := range u.segments {
			m.subscribe([]*segment{g}, subscriptionOptions{})
		}
	default:
		for _, g := range filterActive(u.segments) {
			g.watch.Cancel(result.Err)
		}
	}
}

// applyUpdate moves partitions between segments and streams. The result starts their calls, and so runs callbacks.
func (u *subscription) applyUpdate(update *api.SubscriptionUpdate) (startCalls func()) {
	starting := slices.DeleteFunc(filterActive(u.segments), func(g *segment) bool { return !g.lacksVersions() })
	notified := u.applyNotifications(update.GetNotifications())
	progress := update.GetProgress()
	// A watch cannot start in a partition for which the first response has no version.
	dropped := extractSegments(starting, func(p position) bool { return !containsPartition(progress.GetPartitions(), p) })
	if len(progress.GetPartitions()) > 0 {
		advanceSegments(u.segments, progress)
	}
	if partitions := update.GetDroppedPartitions(); len(partitions) > 0 {
		isDropped := func(p position) bool { return containsPartition(partitions, p) }
		dropped = append(dropped, extractSegments(u.segments, isDropped)...)
	}
	options := subscriptionOptions{fallbackPartitions: u.fallbackPartitions, isStalled: u.isStalled}
	u.fallbackPartitions, u.isStalled = nil, false
	return func() {
		for index, streams := range notified {
			u.segments[index].watch.pollAll(streams)
		}
		if u.isEstablished {
			u.manager.addMovedSegments(dropped)
		} else {
			u.manager.subscribe(dropped, options)
		}
		for _, g := range starting {
			g.watch.onReady()
		}
		for _, g := range u.segments {
			g.watch.countPolls()
		}
	}
}

func containsPartition(sorted []uint64, p position) bool {
	_, isFound := slices.BinarySearch(sorted, uint64(p.partition))
	return isFound
}

// applyNotifications returns the new streams, by the index of their segment.
func (u *subscription) applyNotifications(notifications []*api.Notification) [][]*stream {
	if len(notifications) == 0 {
		return nil
	}
	versions := map[uint32]map[routing.Partition]uint64{}
	for _, notification := range notifications {
		if versions[notification.PrefixIndex] == nil {
			versions[notification.PrefixIndex] = map[routing.Partition]uint64{}
		}
		versions[notification.PrefixIndex][routing.Partition(notification.Partition)] = notification.Version
	}
	streams := make([][]*stream, len(u.segments))
	for index, g := range u.segments {
		if quietVersions := versions[uint32(index)]; quietVersions != nil && g.isActive() {
			streams[index] = g.convertToStreams(func(p *position) bool {
				quietThrough, isNotified := quietVersions[p.partition]
				p.version = max(p.version, quietThrough)
				return isNotified
			})
		}
	}
	return streams
}
