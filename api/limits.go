package api

import "time"

// The lowest and the highest version of the native protocol that this release speaks, as Hello carries them.
const (
	ProtocolVersion    = 3
	MaxProtocolVersion = 3
)

// Limits on requests. A request that exceeds one is rejected with STATUS_TOO_LARGE.
const (
	MaxKeyBytes              = 4096
	MaxHolderBytes           = 1024
	MaxValueBytes            = 1 << 20
	MaxTransactionOperations = 128
	MaxTransactionBytes      = 4 << 20
	MaxIdempotencyKeyBytes   = 256
	// MaxNamespaceCallBytes bounds the value of a NAMESPACE_READ or NAMESPACE_WRITE.
	MaxNamespaceCallBytes = 3 << 20
	// MaxClientFrameBytes bounds a request or response frame.
	MaxClientFrameBytes = MaxTransactionBytes + 1<<20
)

// Bounds on a lease's time to live.
const (
	DefaultTTL = 20 * time.Second
	MinTTL     = 100 * time.Millisecond
	MaxTTL     = 7 * 24 * time.Hour
)

// MaxLeaseDelay bounds the lease delay of a restore or an accepted loss. It is the longest TTL in an etcd namespace.
const MaxLeaseDelay = 49 * 24 * time.Hour

// GrantTimeout is the serving time within which a waiter must renew the lease that a lock's queue has granted to it,
// unless its TTL is shorter. The lock then passes to the next waiter.
const GrantTimeout = 4 * time.Second

const (
	// OutcomeRetention is the serving time for which a partition keeps a write's outcome, memory permitting.
	OutcomeRetention = 20 * time.Second
	// MaxSeenVersionAge is the age up to which a client may use a seen_version for a new write. A retry needs every
	// outcome since that version, so a partition keeps outcomes for this time too.
	MaxSeenVersionAge = 7 * time.Second
	// IdempotencyRetention is the time for which a partition keeps the outcome of a request with an idempotency key.
	IdempotencyRetention = 10 * time.Minute
	// IdempotencyGracePeriod is the further time for which it keeps that outcome, for attempts that are under way.
	// It is also the serving time for which a seen_version suits a write with an idempotency key.
	IdempotencyGracePeriod = time.Minute
	// MaxWait bounds wait_ms.
	MaxWait = 10 * time.Second
)

const (
	// MaxAddedWatches bounds the watches of one StreamChange.
	MaxAddedWatches = 256
	// MaxAddedPairs bounds the sum of their partition counts, and the removed IDs.
	MaxAddedPairs = 1 << 16
	// StreamProgressInterval is the period of the progress that a stream sends in all its partitions.
	StreamProgressInterval = 2 * time.Second
	// StreamUpdateCallID marks the responses that a node pushes on a stream. No request may use it.
	StreamUpdateCallID = 1<<56 - 2
)

// MaxLeaseHistoryLength bounds the ended leases that LEASE_HISTORY returns.
const MaxLeaseHistoryLength = 100

// The value of a TRAFFIC request holds up to MaxTrafficScopes scopes of ScopeBytes each.
const (
	MaxTrafficScopes = 1000
	ScopeBytes       = 8
)

// MaxPredecessorCount bounds the list of replaced clusters that accompanies every route.
const MaxPredecessorCount = 16

// SharedPermitCount is the permit_count of a reader, which any number of others may share.
const SharedPermitCount = 1<<32 - 1
