// Package requestqueue orders the requests that a host has read and its process has yet to handle. It is deterministic.
// docs/internals/load-control.md states the rules, and journal/scheduler.md has the reasons for the values.
package requestqueue

import (
	"container/heap"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/memory/fifo"
	"github.com/epochkv/epochkv/internal/memory/freelist"
)

const (
	// A request costs one unit, and one more for each bytesPerUnit. The packets of a connection's turn cost turnCost.
	bytesPerUnit = 1 << 10
	turnCost     = 3
	// quantum is the cost after which the turn of a connection or a tenant ends.
	quantum = 32
	// maxClassBytes bounds the memory of one class, except that each tenant always has an equal share of it.
	maxClassBytes = 32 << 20
	// entryBytes is about the size of an entry.
	entryBytes = 128
	// queryStride is the inverse of the weight of a tenant's queries, relative to its other requests of their class.
	// It does not apply against other classes, because a renewal can wait for a query.
	queryStride = 8
	// MaxCopiedBytes is the size of the largest payload that a Queue copies.
	MaxCopiedBytes = 256 << 10
)

// strides holds the inverse of each class's weight. If all three wait, they get 88%, 11% and 1% of the time.
var strides = [api.RequestClassCount]int64{1, 8, 256}

// Request is an encoded api.Request with the host's value for it.
type Request[T any] struct {
	Value      T
	Payload    []byte
	Connection host.Connection
	ArrivedAt  time.Duration
	// ExtraCost is added to the result of GetCost.
	ExtraCost int32
	// The summary's Scope identifies the tenant.
	api.RequestSummary
}

// IsExpired reports whether the caller has stopped waiting.
func (r *Request[T]) IsExpired(now time.Duration) bool {
	return r.TimeoutMs != 0 && now-r.ArrivedAt > time.Duration(r.TimeoutMs)*time.Millisecond
}

// Queue shares a process's time among the classes by weight, within a class equally among the tenants, and within a
// tenant equally among its connections. A connection's requests of one class keep their order, and leave together, so
// that their responses share a packet. The zero value is empty.
type Queue[T any] struct {
	classes [api.RequestClassCount]class[T]
	// virtualTime is that of the class that was served last.
	virtualTime int64
	// backgroundCredit is the cost for which the current round still takes background requests, if no others wait.
	backgroundCredit int
	length           int
	lastSequence     uint64
	spareFlows       freelist.List[flow[T]]
	spareTenants     freelist.List[tenant[T]]
}

type class[T any] struct {
	// virtualTime is the cost of the served requests, multiplied by the class's stride.
	virtualTime int64
	byteCount   int
	turns       fifo.Queue[*tenant[T]]
	tenants     map[tenantKey]*tenant[T]
}

// tenantKey gives a tenant's queries turns of their own. So those of thousands of new clients do not delay its renewals,
// and a backlog of renewals does not delay a failover.
type tenantKey struct {
	scope   uint64
	isQuery bool
}

type tenant[T any] struct {
	key                tenantKey
	deficit, byteCount int
	// current has the turn, unless it is nil. turns holds the other flows.
	current *flow[T]
	turns   flowHeap[T]
	flows   map[host.Connection]*flow[T]
}

// flow holds the requests of one class, tenant and connection.
type flow[T any] struct {
	// rank orders the turns of a tenant's flows. sequence breaks ties.
	rank     time.Duration
	sequence uint64
	// heapIndex is the flow's index in its tenant's turns, unless it has the turn.
	heapIndex int
	deficit   int
	entries   fifo.Queue[entry[T]]
	copies    fifo.Queue[byte]
}

// entry has no Payload if that is in its flow's copies.
type entry[T any] struct {
	Request[T]
	copiedBytes int
}

// Len returns the number of requests.
func (q *Queue[T]) Len() int { return q.length }

// Push copies a payload of up to MaxCopiedBytes, and keeps a larger one. It returns false if the class is full.
func (q *Queue[T]) Push(request *Request[T]) (isQueued bool) {
	c := &q.classes[request.Class]
	key := tenantKey{request.Scope, request.IsQuery}
	owner := c.tenants[key]
	if owner != nil && c.byteCount > maxClassBytes && owner.byteCount*c.turns.Len() > maxClassBytes {
		return false
	}
	if c.turns.Len() == 0 {
		c.virtualTime = max(c.virtualTime, q.virtualTime) // An idle class saves no time for later.
	}
	if owner == nil {
		owner = q.addTenant(c, key)
	}
	target := owner.flows[request.Connection]
	if target == nil {
		target = q.spareFlows.Get()
		target.deficit = 0
		owner.flows[request.Connection] = target
		q.scheduleTurn(owner, target, request.ArrivedAt, request.QueuedMs)
	} else if request.QueuedMs != 0 && target != owner.current {
		// A connection's requests keep their order, so the earlier ones take the turn of a later one that has waited longer.
		owner.turns.lowerRank(target, getRank(request.ArrivedAt, request.QueuedMs))
	}
	added := entry[T]{Request: *request}
	if len(request.Payload) <= MaxCopiedBytes {
		added.Payload, added.copiedBytes = nil, copy(target.copies.Extend(len(request.Payload)), request.Payload)
	}
	target.entries.Push(added)
	byteCount := entryBytes + added.copiedBytes
	q.length, c.byteCount, owner.byteCount = q.length+1, c.byteCount+byteCount, owner.byteCount+byteCount
	return true
}

func (q *Queue[T]) addTenant(c *class[T], key tenantKey) *tenant[T] {
	added := q.spareTenants.Get()
	added.key, added.deficit = key, quantum
	if added.flows == nil {
		added.flows = map[host.Connection]*flow[T]{}
	}
	if c.tenants == nil {
		c.tenants = map[tenantKey]*tenant[T]{}
	}
	c.tenants[key] = added
	c.turns.Push(added)
	return added
}

// scheduleTurn gives target a turn after those that were scheduled until now, less queuedMs. So a connection with more
// renewals than others gets more turns, because they wait longer in its client.
func (q *Queue[T]) scheduleTurn(owner *tenant[T], target *flow[T], now time.Duration, queuedMs uint32) {
	q.lastSequence++
	target.rank, target.sequence = getRank(now, queuedMs), q.lastSequence
	heap.Push(&owner.turns, target)
}

func getRank(now time.Duration, queuedMs uint32) time.Duration {
	return now - time.Duration(queuedMs)*time.Millisecond
}

// StartRound precedes the requests that a host passes on at once. Once no other request waits, the round still takes
// backgroundCost of background ones. They so get all the time that is left, and delay the next round only by that much.
func (q *Queue[T]) StartRound(backgroundCost int) {
	q.backgroundCredit = min(q.backgroundCredit, 0) + backgroundCost
}

// CanContinueRound reports whether a round that has room should take a further request.
func (q *Queue[T]) CanContinueRound() bool {
	return q.length > 0 && (q.backgroundCredit > 0 || !q.hasOnlyBackground())
}

func (q *Queue[T]) hasOnlyBackground() bool {
	return q.classes[api.RequestClass_REQUEST_CLASS_RENEWAL].turns.Len()+q.classes[api.RequestClass_REQUEST_CLASS_CALL].turns.Len() == 0
}

func (q *Queue[T]) selectClass() (next api.RequestClass) {
	for index := range q.classes {
		c, best := &q.classes[index], &q.classes[next]
		if best.turns.Len() == 0 || c.turns.Len() > 0 && c.virtualTime < best.virtualTime {
			next = api.RequestClass(index)
		}
	}
	return next
}

// Pop removes the next request from a queue that is not empty, and returns its cost. A copied payload is valid until the
// next Push. A request that has expired at now costs nothing, and the caller should drop it.
func (q *Queue[T]) Pop(now time.Duration) (request Request[T], cost int) {
	return q.PopWithCost(now, func(T) int { return 0 })
}

// PopWithCost is Pop, and adds the result of getCost for the request's Value to its cost.
func (q *Queue[T]) PopWithCost(now time.Duration, getCost func(T) int) (request Request[T], cost int) {
	classIndex := q.selectClass()
	c := &q.classes[classIndex]
	for (*c.turns.At(0)).deficit <= 0 {
		ended := c.turns.Pop()
		ended.deficit += quantum
		c.turns.Push(ended)
	}
	owner := *c.turns.At(0)
	startsTurn := false
	for owner.current == nil || owner.current.deficit <= 0 {
		if ended := owner.current; ended != nil {
			q.scheduleTurn(owner, ended, now, ended.entries.At(0).QueuedMs)
		}
		owner.current, startsTurn = heap.Pop(&owner.turns).(*flow[T]), true
		owner.current.deficit += quantum
	}
	source := owner.current
	removed := source.entries.Pop()
	if request = removed.Request; request.Payload == nil {
		request.Payload = source.copies.Items()[:removed.copiedBytes]
		source.copies.Drop(removed.copiedBytes)
	}
	if !request.IsExpired(now) {
		if cost = GetCost(request.Payload, startsTurn) + int(request.ExtraCost); classIndex == api.RequestClass_REQUEST_CLASS_BACKGROUND {
			q.backgroundCredit -= cost // With getCost, one page of a backup would take the credit of several rounds.
		}
		cost += getCost(request.Value)
	}
	weightedCost := cost
	if request.IsQuery {
		weightedCost *= queryStride
	}
	source.deficit, owner.deficit = source.deficit-cost, owner.deficit-weightedCost
	q.virtualTime, c.virtualTime = c.virtualTime, c.virtualTime+int64(cost)*strides[classIndex]
	byteCount := entryBytes + removed.copiedBytes
	q.length, c.byteCount, owner.byteCount = q.length-1, c.byteCount-byteCount, owner.byteCount-byteCount
	if source.entries.Len() == 0 {
		q.removeFlow(c, owner, request.Connection)
	}
	return request, cost
}

// removeFlow removes the current flow of the first tenant of c.
func (q *Queue[T]) removeFlow(c *class[T], owner *tenant[T], connection host.Connection) {
	delete(owner.flows, connection)
	empty := owner.current
	owner.current = nil
	q.spareFlows.Put(empty, entryBytes*(1+empty.entries.SpareCount())+empty.copies.SpareCount())
	if len(owner.turns) == 0 {
		delete(c.tenants, owner.key)
		q.spareTenants.Put(c.turns.Pop(), entryBytes+32*cap(owner.turns))
	}
}

// GetCost estimates the work for a request, in units of a small one's. startsTurn is set for the first of a connection's
// consecutive requests.
func GetCost(payload []byte, startsTurn bool) int {
	cost := 1 + len(payload)/bytesPerUnit
	if startsTurn {
		cost += turnCost
	}
	return cost
}
