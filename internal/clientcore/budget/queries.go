package budget

import "time"

// QueryKind is the purpose of a request that belongs to no call.
type QueryKind int

// The kinds. Each keeps a rate of its own while the bucket is empty, so that none starves another.
const (
	// QueryPing is for a node that is not suspected, QuerySilentNode for one whose ping has timed out, and
	// QueryDownNode for one whose connection has failed. The last never waits, because it has a backoff of its own.
	QueryPing QueryKind = iota
	QuerySilentNode
	QueryDownNode
	QueryRoutes
	QueryProbe
	queryKindCount
)

// journal/recovery-invariants.md has the reasons for these values.
const (
	// The bucket of queries gains a token in each queryInterval, and one with each response.
	queryInterval   = 250 * time.Millisecond
	queryTokenCount = 16
	// pingReserve is the number of tokens that pings leave to the search for routes and relays.
	pingReserve = queryTokenCount / 2
	// DialCost is the cost of a ROUTES or PROBE that opens a connection or a session. Any other costs one token.
	DialCost = 2
)

var queryRules = [queryKindCount]struct {
	// reserve is the number of tokens that the kind leaves to the others.
	reserve float64
	// maxInterval is the longest wait after a query that has cost one token.
	maxInterval time.Duration
}{
	QueryPing:       {reserve: pingReserve, maxInterval: 2 * queryInterval},
	QuerySilentNode: {reserve: pingReserve, maxInterval: queryInterval},
	QueryRoutes:     {maxInterval: time.Second},
	QueryProbe:      {maxInterval: time.Second},
}

// queryRound is the cost of the queries that a kind has last sent together, at spentAt.
type queryRound struct {
	cost    float64
	spentAt time.Duration
}

// GetQueryTime returns the earliest time of the next query of kind, unless a response arrives.
func (b *Budget) GetQueryTime(kind QueryKind) time.Duration {
	rule, last, now := queryRules[kind], b.lastQueries[kind], b.clock.Now()
	missingCount := rule.reserve + 1 - b.countTokens(&b.queries)
	if missingCount < minTokenFraction {
		return now
	}
	slowdown := b.getSlowdown(now)
	return min(
		now+time.Duration(missingCount*slowdown*float64(queryInterval)),
		last.spentAt+time.Duration(last.cost*slowdown*float64(rule.maxInterval)))
}

// SpendQuery pays for a query, as far as there are tokens.
func (b *Budget) SpendQuery(kind QueryKind, cost float64) {
	b.queries.tokens = max(b.countTokens(&b.queries)-cost, 0)
	last := &b.lastQueries[kind]
	if now := b.clock.Now(); last.spentAt != now {
		*last = queryRound{spentAt: now}
	}
	last.cost += cost
}

// AddResponse follows each response of any node. One that has ended a suspicion was useful, and so returns a whole token
// even in a congestion. It reports whether a query may have waited for that.
func (b *Budget) AddResponse(hasEndedSuspicion bool, now time.Duration) (wasShort bool) {
	bucket := &b.queries
	if bucket.tokens >= bucket.size {
		return false
	}
	gain := 1.0
	if !hasEndedSuspicion {
		gain /= b.getSlowdown(now)
	}
	wasShort = bucket.tokens < pingReserve+1
	bucket.tokens = min(bucket.tokens+gain, bucket.size)
	return wasShort
}
