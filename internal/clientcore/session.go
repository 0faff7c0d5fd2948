// Package clientcore is the deterministic core of the client: the route cache, retries, the resolution of unknown
// writes, and the state machines of leases, lock waiters, lists and watches.
//
// A Session starts no goroutine and reads no clock. Its driver calls it, and every object that it returns, from one
// goroutine at a time. The driver passes in responses and link failures, and calls Tick when the time reaches
// GetNextDeadline. Callbacks run inside these calls, possibly inside the one that starts the operation, and may
// call the Session again.
package clientcore

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/routing"
)

// Host provides a Session with a clock and a network. No method blocks or calls the Session.
type Host interface {
	// Now returns a monotonic time.
	Now() time.Duration
	// Send encodes request before it returns, and queues it for the node at address.
	// Requests and responses can be lost, delayed and reordered, but not duplicated.
	Send(address string, request *api.Request)
	// Disconnect closes the connection to address, if there is one. The Session gets no further greeting, response or
	// link failure from it, but its requests may still arrive. The next Send resolves and dials address again.
	Disconnect(address string)
}

// Config holds the settings of a Session.
type Config struct {
	// Endpoints lists the addresses of one or more nodes.
	Endpoints []string
	// GetClusterID, if set, names the Session's cluster. The Session sends nothing while it returns an error.
	// Without it, or if it returns 0, the first node that answers with routes names the cluster.
	GetClusterID func() (uint64, error)
	// GetIdentity, if set, returns WriteID.Identity.
	GetIdentity func() string
	// Random supplies the client ID and all jitter. No two Sessions of a cluster may share its seed.
	Random *rand.Rand
	// SingleConnection sends every request to one of Endpoints, which relays it to the owner.
	SingleConnection bool
	// FailsFast ends calls with ErrUnavailable if the link to every endpoint fails before any of them has answered.
	FailsFast bool
	// SharesValues gives the GETs that share a request one copy of a value above MinSharedValueBytes.
	SharesValues bool
	// OnStart, if set, sees the start of every call, the Session's own included.
	OnStart func(*api.Request)
	// OnResult, if set, sees the end of every call, the Session's own included, before the call's Handler.
	OnResult func(*api.Request, Result)
}

// Session is one client's view of a cluster.
type Session struct {
	host   Host
	config Config
	timers timerHeap

	clientID     uint64
	lastSequence uint64
	lastCallID   uint64
	attempts     attemptTable
	superseded   supersededAttempts
	// attemptsTimer runs checkAttempts, which has passed the call IDs below uncheckedCallID.
	attemptsTimer   timer
	uncheckedCallID uint64
	// callCount counts the active calls, sheddableCount those with IsSheddable, and queryCount the calls of sendQuery.
	callCount, sheddableCount, queryCount int
	// renewalCount counts the active calls of classRenewal.
	renewalCount int
	selector     targetSelector
	budget       retryBudget
	overload     overloadState
	renewals     renewalHistory
	outcomes     lostOutcomes
	// barriers holds the keys that have unresolved writes.
	barriers            map[string]*barrier
	lastBarrierSequence uint64
	prefixBarriers      []*prefixBarrier
	// keyedWrites holds the unresolved writes with an idempotency key, under each of their keys.
	keyedWrites map[string][]*keyedWrite
	// leaders is nil until the first GET.
	leaders *leaderTable

	// clusterID is 0 until it is known. After that only followSuccessor changes it.
	clusterID uint64
	cluster
	// tasks holds the leases, waiters and watches, which end with the cluster or the Session.
	tasks      map[uint64]func(cause error)
	leases     leaseIndex
	feeds      feedSet
	lastTaskID uint64
	isClosed   bool
	// endedRenewals wait for the next Tick.
	endedRenewals []*renewalCall
}

// cluster is the state that a Session discards when it follows a successor of its cluster.
type cluster struct {
	layout routing.Layout
	// predecessors holds the IDs of the clusters that a restore has replaced by the session's.
	predecessors []uint64
	// routes is nil until a node has answered.
	routes *routing.Table[*route]
	// firstCallID is the lowest call ID that was sent with this state.
	firstCallID uint64
	peers       map[string]*peer
	// lastSender saves a lookup in peers for each further response of a batch.
	lastSender *peer
	// contacts lists the peers that may be asked for any route: the endpoints, then the members of known routes.
	contacts     []*peer
	contactIndex int
	// contactSelectedAt is the time at which contactIndex has last changed.
	contactSelectedAt time.Duration
	// leftContact is the last contact that has responded without serving.
	leftContact *peer
	lookup      lookup
	// unusedCheckAt is the earliest time at which CloseUnusedConnections searches again.
	unusedCheckAt time.Duration
	// latency covers the answers of all nodes.
	latency timeoutEstimator
	// promptUntil is the time until which the last prompt answer counts.
	promptUntil time.Duration
	// reconnectedAt is the last time at which a new connection has reached a node that was unreachable.
	reconnectedAt time.Duration
	// remembered is indexed by the low bits of a call ID. It is nil until it is needed.
	remembered *[rememberedRequestCount]sentRequest
}

// New returns a Session. It sends nothing until the first call.
func New(host Host, config Config) *Session {
	if len(config.Endpoints) == 0 {
		panic("session.New: Config.Endpoints is empty")
	}
	config.Endpoints = orderEndpoints(config.Endpoints)
	s := &Session{
		host:     host,
		config:   config,
		clientID: config.Random.Uint64() | 1,
		budget: retryBudget{
			retries: newTokenBucket(baseTokenCount), queries: newTokenBucket(baseTokenCount), dials: newTokenBucket(dialBucketSize),
		},
		superseded:  supersededAttempts{},
		barriers:    map[string]*barrier{},
		keyedWrites: map[string][]*keyedWrite{},
		tasks:       map[uint64]func(error){},
		leases:      leaseIndex{},
	}
	s.selector = directSelector{s}
	if config.SingleConnection {
		s.selector = singleSelector{s}
	}
	s.attemptsTimer.handler = timerFunc(s.checkAttempts)
	s.budget.timer.handler = timerFunc(s.releaseRetries)
	s.overload.timer.handler = timerFunc(s.checkBacklog)
	s.resetCluster()
	return s
}

func (s *Session) resetCluster() {
	s.cluster = cluster{firstCallID: s.lastCallID + 1, peers: map[string]*peer{}, latency: timeoutEstimator{minimum: minTimeout}}
	s.lookup.timer.handler = timerFunc(s.retryLookup)
	for _, address := range s.config.Endpoints {
		s.getPeer(address)
	}
	s.contactIndex = s.config.Random.IntN(len(s.contacts))
}

// GetNextDeadline returns the time at which Tick is next needed. An idle Session has none.
func (s *Session) GetNextDeadline() (deadline time.Duration, exists bool) {
	if len(s.timers) == 0 {
		return 0, false
	}
	return s.timers[0].deadline, true
}

// maxTimersPerTick lets responses pass between the renewals of many handles that are due at once, as after a pause.
const maxTimersPerTick = 1024

// Tick runs the timers that are due. If they are many, the next deadline can still be in the past.
func (s *Session) Tick() {
	s.recycleRenewals()
	now := s.host.Now()
	for count := 0; count < maxTimersPerTick && len(s.timers) > 0 && s.timers[0].deadline <= now; count++ {
		due := s.timers[0].timer
		s.timers.stop(due)
		due.handler.handleTimer()
	}
}

// Close ends every call, lease, waiter and watch with ErrClosed. It releases no lease.
func (s *Session) Close() {
	s.isClosed = true
	s.abandonCluster(ErrClosed)
}

// abandonCluster forgets all routes, and ends every call and task with cause.
func (s *Session) abandonCluster(cause error) {
	calls := s.lookup.calls.list()
	if s.routes != nil {
		for _, route := range s.routes.List() {
			calls = append(calls, route.listCalls()...)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(s.barriers)) {
		calls = append(calls, s.barriers[key].calls.list()...)
	}
	for _, barrier := range s.prefixBarriers {
		calls = append(calls, barrier.calls.list()...)
	}
	for _, key := range slices.Sorted(maps.Keys(s.keyedWrites)) {
		for _, write := range slices.Clone(s.keyedWrites[key]) {
			calls = append(calls, write.calls.list()...)
			s.removeKeyedWrite(write)
		}
	}
	calls = appendFollowers(calls)
	for _, call := range calls {
		s.detach(call)
		call.state = stateAbandoned
	}
	s.timers.stop(&s.lookup.timer)
	for _, peer := range s.contacts {
		s.timers.stop(&peer.poll.timer)
	}
	clear(s.barriers)
	s.prefixBarriers = nil
	s.resetCluster()

	for _, id := range slices.Sorted(maps.Keys(s.tasks)) {
		if end := s.tasks[id]; end != nil {
			end(cause)
		}
	}
	for _, call := range calls {
		s.Cancel(call, cause)
	}
}

// addTask registers end, and returns its key in s.tasks.
func (s *Session) addTask(end func(cause error)) uint64 {
	s.lastTaskID++
	s.tasks[s.lastTaskID] = end
	return s.lastTaskID
}

// addJitter returns a random duration between 80% and 100% of delay.
func (s *Session) addJitter(delay time.Duration) time.Duration {
	return delay - time.Duration(s.config.Random.Int64N(int64(delay)/5+1))
}
