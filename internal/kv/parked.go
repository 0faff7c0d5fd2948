package kv

import (
	"bytes"
	"cmp"
	"container/heap"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/kv/chunked"
	"github.com/epochkv/epochkv/internal/kv/records"
)

// Bounds on the parked requests of one partition, and on their keys.
const (
	maxParkedCount    = 1 << 18
	maxParkedKeyBytes = 32 << 20
)

// topic is what wakes a group of parked requests.
type topic struct {
	name string
	// lockTicket is not 0 for a LOCK_WAIT, which the removal of that waiter wakes.
	lockTicket    uint64
	isPrefix      bool
	skipsRenewals bool
}

type parkedRequest struct {
	query
	ticket   Ticket
	deadline time.Duration
	// groupIndex and heapIndex are its positions in parkedSet.groups and parkedSet.timeouts.
	groupIndex, heapIndex int
}

func (r *parkedRequest) getTopic() topic {
	if r.operation == api.Operation_OPERATION_LOCK_WAIT {
		return topic{name: string(r.key), lockTicket: r.lockTicket}
	}
	return topic{name: string(r.key), isPrefix: r.isPrefix, skipsRenewals: r.skipsRenewals}
}

// watchShape is a kind of lookup that an event needs, with the number of parked watches that need it.
type watchShape struct {
	// prefixLength is -1 for the watches of a single key.
	prefixLength  int
	skipsRenewals bool
	count         int
}

func compareShapes(a, b watchShape) int {
	return cmp.Or(cmp.Compare(a.prefixLength, b.prefixLength), cmp.Compare(countTrue(a.skipsRenewals), countTrue(b.skipsRenewals)))
}

// parkedSet holds the reads that wait for an entry or a timeout. An event costs one map lookup
// for each distinct watchShape, however many requests are parked.
type parkedSet struct {
	groups   map[topic][]*parkedRequest
	shapes   []watchShape // sorted
	timeouts timeoutHeap
	lists    chunked.Queue[*parkedRequest]
	ready    chunked.Queue[*parkedRequest]
	count    int
	keyBytes int
}

func (q *query) getKeyBytes() int { return len(q.key) + len(q.startAfter) }

func (p *parkedSet) hasCapacity(read *query) bool {
	return p.count < maxParkedCount && p.keyBytes+read.getKeyBytes() <= maxParkedKeyBytes
}

// add parks a copy of read. A LIST has no deadline.
func (p *parkedSet) add(read *query, ticket Ticket, deadline time.Duration) {
	request := &parkedRequest{query: *read, ticket: ticket, deadline: deadline}
	request.key, request.startAfter = bytes.Clone(read.key), bytes.Clone(read.startAfter)
	p.count++
	p.keyBytes += read.getKeyBytes()
	if read.operation == api.Operation_OPERATION_LIST {
		p.lists.Push(request)
		return
	}
	if p.groups == nil {
		p.groups = make(map[topic][]*parkedRequest)
	}
	subject := request.getTopic()
	request.groupIndex = len(p.groups[subject])
	p.groups[subject] = append(p.groups[subject], request)
	p.countShape(request, 1)
	heap.Push(&p.timeouts, request)
}

func (p *parkedSet) countShape(request *parkedRequest, delta int) {
	if request.operation != api.Operation_OPERATION_WATCH {
		return
	}
	shape := watchShape{prefixLength: -1, skipsRenewals: request.skipsRenewals}
	if request.isPrefix {
		shape.prefixLength = len(request.key)
	}
	index, isFound := slices.BinarySearchFunc(p.shapes, shape, compareShapes)
	if !isFound {
		p.shapes = slices.Insert(p.shapes, index, shape)
	}
	if p.shapes[index].count += delta; p.shapes[index].count == 0 {
		p.shapes = slices.Delete(p.shapes, index, index+1)
	}
}

// wake makes ready the requests that wait for the write of record.
func (p *parkedSet) wake(record *records.Record, event api.EventType) {
	name := record.Key.Name
	if record.Key.Space == records.SpaceWaiter && record.IsRemoved {
		p.wakeGroup(p.groups[topic{name: string(name), lockTicket: record.Key.Number}], 0)
	}
	if record.Key.Space != records.SpaceUser {
		return
	}
	// Waking a group can delete its shape, which moves only the shapes already visited.
	for _, shape := range slices.Backward(p.shapes) {
		if shape.prefixLength > len(name) || shape.skipsRenewals && event == api.EventType_EVENT_TYPE_RENEW {
			continue
		}
		watched, isPrefix := name, shape.prefixLength >= 0
		if isPrefix {
			watched = name[:shape.prefixLength]
		}
		p.wakeGroup(p.groups[topic{name: string(watched), isPrefix: isPrefix, skipsRenewals: shape.skipsRenewals}], record.Version-1)
	}
}

// wakeGroup makes all requests of a group ready. They have missed no event up to quietThrough.
func (p *parkedSet) wakeGroup(group []*parkedRequest, quietThrough ids.Version) {
	if len(group) == 0 {
		return
	}
	delete(p.groups, group[0].getTopic())
	for _, request := range group {
		p.makeReady(request, quietThrough)
	}
}

// wakeExpired makes ready the requests whose deadline is not after now.
func (p *parkedSet) wakeExpired(now time.Duration, quietThrough ids.Version) {
	for len(p.timeouts) > 0 && p.timeouts[0].deadline <= now {
		request := p.timeouts[0]
		subject := request.getTopic()
		group := p.groups[subject]
		last := len(group) - 1
		group[last].groupIndex = request.groupIndex
		group[request.groupIndex], group[last] = group[last], nil
		if p.groups[subject] = group[:last]; last == 0 {
			delete(p.groups, subject)
		}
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

// makeReady completes the waking of a request that has been removed from its group.
func (p *parkedSet) makeReady(request *parkedRequest, quietThrough ids.Version) {
	request.after = max(request.after, quietThrough)
	p.countShape(request, -1)
	heap.Remove(&p.timeouts, request.heapIndex)
	p.ready.Push(request)
}

func (p *parkedSet) takeReady() *parkedRequest {
	request := p.ready.Pop()
	p.count--
	p.keyBytes -= request.getKeyBytes()
	return request
}

// visitAll empties the set, and visits each request with its watch cursor, or 0.
func (p *parkedSet) visitAll(applied ids.Version, visit func(Ticket, ids.Version)) {
	p.wakeWatchers(applied)
	p.wakeLists(^ids.Version(0))
	for p.ready.Len() > 0 {
		if request := p.takeReady(); request.operation == api.Operation_OPERATION_WATCH {
			visit(request.ticket, request.after)
		} else {
			visit(request.ticket, 0)
		}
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
	(*h)[last] = nil
	*h = (*h)[:last]
	return request
}
