package admission

import (
	"cmp"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/api"
)

const (
	// waitingUnitBytes is the key length for which a waiting request counts once more.
	waitingUnitBytes = 128
	// accountRetention spares a connection that is busy only now and then an allocation for each request.
	accountRetention = 30 * time.Second
)

// ClientLimits bounds what one identity may occupy in a node. One connection may use half of each.
// A zero field takes its default.
type ClientLimits struct {
	// RequestCount bounds the requests that wait for a commit or a confirmation.
	RequestCount int
	// Bytes bounds the log entries and responses of those requests.
	Bytes int64
	// WaitingCount bounds the parked watches, lists and waits for locks.
	WaitingCount int
}

// WithDefaults returns the limits in force. The defaults are below what fills a partition's queues.
func (l ClientLimits) WithDefaults() ClientLimits {
	return ClientLimits{cmp.Or(l.RequestCount, 96<<10), cmp.Or(l.Bytes, 32<<20), cmp.Or(l.WaitingCount, 128<<10)}
}

// usage is what an identity or a connection occupies in all shards.
type usage struct {
	requestCount, byteCount, waitingCount atomic.Int64
}

func (u *usage) getByteCount() int { return int(u.byteCount.Load()) }

func (u *usage) isIdle() bool {
	return u.requestCount.Load() == 0 && u.byteCount.Load() == 0 && u.waitingCount.Load() == 0
}

// usageChange is a difference between two usages.
type usageChange struct {
	requestCount, byteCount, waitingCount int
}

func addUnlessZero(counter *atomic.Int64, delta int) {
	if delta != 0 {
		counter.Add(int64(delta))
	}
}

// findExcess returns the reason, for a connection, of a limit that leaves no room for request. eighths is the part
// of the limits that the request may use. waitingEighths is the same for ClientLimits.WaitingCount.
func (u *usage) findExcess(request *api.Request, limits *ClientLimits, eighths, waitingEighths int) Reason {
	mayWait := request.WaitMs > 0 || request.Operation == api.Operation_OPERATION_LIST ||
		request.Operation == api.Operation_OPERATION_LEASE_HISTORY || len(request.Stream.GetWatches()) > 0
	switch {
	case 8*int(u.requestCount.Load()) >= eighths*limits.RequestCount:
		return ReasonConnectionRequests
	case 8*u.byteCount.Load() >= int64(eighths)*limits.Bytes:
		return ReasonConnectionBytes
	case mayWait && 8*int(u.waitingCount.Load()) >= waitingEighths*limits.WaitingCount:
		return ReasonConnectionWaiting
	}
	return ReasonNone
}

// GetWaitingWeight returns what request counts toward ClientLimits.WaitingCount while it is parked.
func GetWaitingWeight(request *api.Request) int {
	return 1 + (len(request.Key)+len(request.StartAfter))/waitingUnitBytes
}

// accountKey has a scope because a gateway's connection carries the requests of many identities.
type accountKey[Source comparable] struct {
	source Source
	scope  uint64
}

// account is the usage of one connection.
type account struct {
	usage
	// identity is the usage of all connections with this one's scope. It is nil for scope 0.
	identity *usage
}

func (a *account) add(change usageChange) {
	for _, u := range [...]*usage{&a.usage, a.identity} {
		if u != nil {
			addUnlessZero(&u.requestCount, change.requestCount)
			addUnlessZero(&u.byteCount, change.byteCount)
			addUnlessZero(&u.waitingCount, change.waitingCount)
		}
	}
}

// getIdentityUsage treats a connection without an identity as one.
func (a *account) getIdentityUsage() *usage { return cmp.Or(a.identity, &a.usage) }

// checkLimits gives a connection half of what its identity may use.
func (a *account) checkLimits(request *api.Request, limits *ClientLimits, eighths int) Reason {
	if reason := a.findExcess(request, limits, eighths/2, 4); reason != ReasonNone || a.identity == nil {
		return reason
	}
	return tenantReasons[a.identity.findExcess(request, limits, eighths, 8)]
}

var tenantReasons = [ReasonCount]Reason{
	ReasonConnectionRequests: ReasonTenantRequests,
	ReasonConnectionBytes:    ReasonTenantBytes,
	ReasonConnectionWaiting:  ReasonTenantWaiting,
}

// accountTable holds the accounts that have been used since the last call of RemoveIdleAccounts.
type accountTable[Source comparable] struct {
	mutex      sync.Mutex
	accounts   map[accountKey[Source]]*account
	identities map[uint64]*usage
	removedAt  time.Duration
}

func newAccountTable[Source comparable]() *accountTable[Source] {
	return &accountTable[Source]{accounts: map[accountKey[Source]]*account{}, identities: map[uint64]*usage{}}
}

// accountSet is one Controller's access to the accountTable.
type accountSet[Source comparable] struct {
	*accountTable[Source]
	shared account
	// last is the account of lastKey, or nil. It saves the lookups within a pipelined batch.
	lastKey accountKey[Source]
	last    *account
}

func (s *accountSet[Source]) getAccount(source Source, scope uint64) *account {
	key := accountKey[Source]{source, scope}
	if s.last != nil && key == s.lastKey {
		return s.last
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	found := s.accounts[key]
	if found == nil {
		if scope != 0 && s.identities[scope] == nil {
			s.identities[scope] = &usage{}
		}
		found = &account{identity: s.identities[scope]}
		s.accounts[key] = found
	}
	s.lastKey, s.last = key, found
	return found
}

// GetSharedTicket returns a ticket that counts toward no client's limits.
func (s *accountSet[Source]) GetSharedTicket() Ticket { return Ticket{account: &s.shared} }

// Park charges the ticket's client for a parked request with weight.
func (t Ticket) Park(weight int) { t.account.add(usageChange{waitingCount: weight}) }

// Unpark reverts Ticket.Park, and returns the ticket for the request's response.
func (s *accountSet[Source]) Unpark(source Source, scope uint64, weight int) Ticket {
	ticket := Ticket{account: s.getAccount(source, scope)}
	ticket.Park(-weight)
	return ticket
}

// RemoveIdleAccounts forgets the accounts that occupy nothing, once in accountRetention.
// An identity is idle only if all its connections are. It must be called on all of a Ledger's Controllers before any runs again.
func (s *accountSet[Source]) RemoveIdleAccounts(now time.Duration) {
	s.last = nil
	if now-s.removedAt < accountRetention {
		return
	}
	s.removedAt = now
	maps.DeleteFunc(s.accounts, func(_ accountKey[Source], a *account) bool { return a.isIdle() })
	maps.DeleteFunc(s.identities, func(_ uint64, u *usage) bool { return u.isIdle() })
}
