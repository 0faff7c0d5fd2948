package kv

import (
	"bytes"
	"cmp"
	"container/heap"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/memory/fifo"
	"github.com/epochkv/epochkv/internal/node/kv/mvcc"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

// Bounds on the parked requests of one partition, and on their keys.
const (
	maxParkedCount    = 1 << 18
	maxParkedKeyBytes = 32 << 20
)

// parkedGroup holds the requests of one topic.
type parkedGroup struct {
	topic
	// waiting holds those that are not ready, and memberCount counts all.
	waiting     []*parkedRequest
	memberCount int
}

// noIndex is the position of a request that a slice does not hold.
const noIndex = -1

type parkedRequest struct {
	query
	callRef  CallRef
	deadline time.Duration
	// group is nil for a LIST.
	group *parkedGroup
	// groupIndex and heapIndex are its positions in group.waiting and parkedSet.timeouts, or noIndex.
	groupIndex, heapIndex int
}

// hasSameAnswer reports whether two ready requests differ only in their callers.
func (r *parkedRequest) hasSameAnswer(other *parkedRequest) bool {
	return r.group != nil && r.group == other.group && r.after == other.after && r.limit == other.limit && r.omitsValues == other.omitsValues &&
		r.namespaceCall == other.namespaceCall
}

// getWatchedVersion returns the version up to which a WATCH has missed no event, and 0 for any other operation.
func (r *parkedRequest) getWatchedVersion() ids.Version {
	if r.operation != api.Operation_OPERATION_WATCH {
		return 0
	}
	return r.after
}

// wait adds the request to those that the next event of its group wakes.
func (r *parkedRequest) wait() {
	r.groupIndex = len(r.group.waiting)
	r.group.waiting = append(r.group.waiting, r)
}

func (r *parkedRequest) getTopic() topic {
	if r.operation == api.Operation_OPERATION_NAMESPACE_WATCH {
		return getNamespaceTopic(mvcc.GetHeadName(r.key))
	}
	if r.operation == api.Operation_OPERATION_LOCK_WAIT {
		return topic{name: string(r.key), lockTicket: r.lockTicket}
	}
	return topic{name: string(r.key), isPrefix: r.isPrefix, skipsRenewals: r.skipsRenewals}
}

// parkedSet holds the reads that wait for an entry or a timeout.
type parkedSet struct {
	topics   topicIndex[parkedGroup]
	timeouts timeoutHeap
	lists    fifo.Queue[*parkedRequest]
	ready    fifo.Queue[*parkedRequest]
	count    int
	keyBytes int
}

func (q *query) getKeyBytes() int {
	return len(q.key) + len(q.startAfter) + len(q.holder) + len(q.sessionKey) + len(q.namespaceCall)
}

func (p *parkedSet) hasCapacity(read *query) bool {
	return p.count < maxParkedCount && p.keyBytes+read.getKeyBytes() <= maxParkedKeyBytes
}

// add parks a copy of read. A LIST has no deadline.
func (p *parkedSet) add(read *query, callRef CallRef, deadline time.Duration) {
	request := &parkedRequest{query: *read, callRef: callRef, deadline: deadline, heapIndex: noIndex}
	request.key, request.startAfter = bytes.Clone(read.key), bytes.Clone(read.startAfter)
	p.count++
	p.keyBytes += read.getKeyBytes()
	if read.readsCommittedState() {
		p.lists.Push(request)
		return
	}
	request.group = p.joinGroup(request.getTopic())
	request.wait()
	heap.Push(&p.timeouts, request)
}

func (p *parkedSet) joinGroup(subject topic) *parkedGroup {
	group := p.topics.getOrAdd(subject)
	group.topic = subject
	group.memberCount++
	return group
}

// remove forgets a request that has been taken from ready.
func (p *parkedSet) remove(request *parkedRequest) {
	p.count--
	p.keyBytes -= request.getKeyBytes()
	if request.heapIndex != noIndex {
		heap.Remove(&p.timeouts, request.heapIndex)
	}
	if group := request.group; group != nil {
		if group.memberCount--; group.memberCount == 0 {
			p.topics.remove(group.topic)
		}
	}
}

// wake makes ready the requests that wait for the write of record.
func (p *parkedSet) wake(record *records.Record, event api.EventType) {
	name := record.Key.Name
	if record.Key.Space == records.SpaceWaiter && record.IsRemoved {
		p.wakeGroup(p.topics.groups[topic{name: string(name), lockTicket: record.Key.Number}], 0)
	}
	if record.Key.Space == records.SpaceUser {
		p.topics.visitMatches(name, event, func(group *parkedGroup) { p.wakeGroup(group, record.Version-1) })
	}
	if record.Key.Space == records.SpaceNamespace {
		p.wakeNamespaceWatches(name)
	}
}

// wakeGroup makes all requests of a group ready. They have missed no event up to quietThrough.
func (p *parkedSet) wakeGroup(group *parkedGroup, quietThrough ids.Version) {
	if group == nil {
		return
	}
	// The responses to one connection then share a write.
	slices.SortFunc(group.waiting, func(a, b *parkedRequest) int { return cmp.Compare(a.callRef.Connection, b.callRef.Connection) })
	for _, request := range group.waiting {
		p.makeReady(request, quietThrough)
	}
	clear(group.waiting)
	group.waiting = group.waiting[:0]
}

// wakeExpired makes ready the requests whose deadline is not after now.
func (p *parkedSet) wakeExpired(now time.Duration, quietThrough ids.Version) {
	for len(p.timeouts) > 0 && p.timeouts[0].deadline <= now {
		request := heap.Pop(&p.timeouts).(*parkedRequest)
		if request.groupIndex == noIndex {
			continue
		}
		waiting := request.group.waiting
		last := len(waiting) - 1
		waiting[last].groupIndex = request.groupIndex
		waiting[request.groupIndex], waiting[last] = waiting[last], nil
		request.group.waiting = waiting[:last]
		p.makeReady(request, quietThrough)
	}
}

// wakeWatchers makes ready every request that has a deadline.
func (p *parkedSet) wakeWatchers(quietThrough ids.Version) {
	p.wakeExpired(records.NoDeadline, quietThrough)
}

// wakeLists makes ready the LISTs that wait for versions up to applied.
func (p *parkedSet) wakeLists(applied ids.Version) {
	for p.lists.Len() > 0 && (*p.lists.At(0)).after <= applied {
		p.ready.Push(p.lists.Pop())
	}
}

// makeReady completes the waking of a request that has been removed from group.waiting.
func (p *parkedSet) makeReady(request *parkedRequest, quietThrough ids.Version) {
	request.after, request.groupIndex = max(request.after, quietThrough), noIndex
	p.ready.Push(request)
}

// visitAll empties the set, and visits each request with its watch cursor, or 0.
func (p *parkedSet) visitAll(applied ids.Version, visit func(CallRef, ids.Version)) {
	p.wakeWatchers(applied)
	p.wakeLists(^ids.Version(0))
	for p.ready.Len() > 0 {
		request := p.ready.Pop()
		p.remove(request)
		visit(request.callRef, request.getWatchedVersion())
	}
}

// timeoutHeap implements heap.Interface, with the earliest deadline first.
type timeoutHeap []*parkedRequest

func (h timeoutHeap) Len() int           { return len(h) }
func (h timeoutHeap) Less(i, j int) bool { return h[i].deadline < h[j].deadline }

func (h timeoutHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *timeoutHeap) Push(element any) {
	request := element.(*parkedRequest)
	request.heapIndex = len(*h)
	*h = append(*h, request)
}

func (h *timeoutHeap) Pop() any {
	last := len(*h) - 1
	request := (*h)[last]
	(*h)[last], request.heapIndex = nil, noIndex
	*h = (*h)[:last]
	return request
}
