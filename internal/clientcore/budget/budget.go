// Package budget bounds all requests of a client other than the first attempts of its calls: retries and queries.
package budget

import (
	"time"

	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
)

// journal/client-retries.md has the reasons for these values.
const (
	// Each bucket of retries gains a token in each TokenInterval, and tokensPerOutcome with each call that an owner has answered.
	TokenInterval    = 200 * time.Millisecond
	tokensPerOutcome = 0.1
	// baseTokenCount is the size of a bucket, besides one token for each active call. A retry costs one token.
	baseTokenCount = 40
	// congestionSlowdown divides all gains with time, and those of queries with responses, while nodes are congested.
	// A light client then adds less than its own calls.
	congestionSlowdown = 4
	// CongestionDuration is the time for which a sign of congestion counts. It spans a light client's renewals.
	CongestionDuration = 10 * time.Second
	// minTokenFraction exceeds the rounding error of a token count.
	minTokenFraction = 1e-6
)

// Budget limits what a failure adds to the load. A retry that brings an outcome returns its token, so only useless
// work is limited.
type Budget struct {
	// CallCount is the number of active calls. Package calls maintains it.
	CallCount int

	clock scheduler.Clock
	// Retries and queries have a bucket each, so that neither can starve the other.
	retries, queries tokenBucket
	lastQueries      [queryKindCount]queryRound
	congestedUntil   time.Duration
	// scopeRetries holds a further bucket for each tenant of a proxy, which no other tenant can empty.
	scopeRetries map[uint64]*tokenBucket
}

// New returns a Budget whose buckets are full.
func New(clock scheduler.Clock) *Budget {
	return &Budget{
		clock: clock, retries: newTokenBucket(baseTokenCount, TokenInterval), queries: newTokenBucket(queryTokenCount, queryInterval),
	}
}

// MarkCongested slows the budget until expiry.
func (b *Budget) MarkCongested(expiry time.Duration) {
	b.congestedUntil = max(b.congestedUntil, expiry)
}

// IsCongested reports whether a MarkCongested is in force.
func (b *Budget) IsCongested(now time.Duration) bool { return now < b.congestedUntil }

func (b *Budget) getSlowdown(now time.Duration) float64 {
	if b.IsCongested(now) {
		return congestionSlowdown
	}
	return 1
}

// HasRetry reports whether SpendRetry would succeed.
func (b *Budget) HasRetry() bool { return b.countTokens(&b.retries) >= 1 }

// SpendRetry pays for a retry, if there is a token.
func (b *Budget) SpendRetry() (isSpent bool) { return b.spendTokens(&b.retries, 1) }

// SpendScopeRetry pays for a retry from the bucket of scope, unless that is 0.
func (b *Budget) SpendScopeRetry(scope uint64) (isSpent bool) {
	if scope == 0 {
		return false
	}
	if b.scopeRetries == nil {
		b.scopeRetries = map[uint64]*tokenBucket{}
	}
	if b.scopeRetries[scope] == nil {
		b.scopeRetries[scope] = new(newTokenBucket(baseTokenCount, TokenInterval))
	}
	return b.spendTokens(b.scopeRetries[scope], 1)
}

// AddOutcome follows the owner's answer to a call. isRetryPaid is true if SpendRetry has paid for an attempt of it.
func (b *Budget) AddOutcome(isRetryPaid bool) {
	b.addTokens(&b.retries, tokensPerOutcome)
	if isRetryPaid {
		b.addTokens(&b.retries, 1)
	}
}

type tokenBucket struct {
	// Each interval adds a token, up to size.
	tokens, size         float64
	interval, refilledAt time.Duration
}

func newTokenBucket(size float64, interval time.Duration) tokenBucket {
	return tokenBucket{tokens: size, size: size, interval: interval}
}

func (b *Budget) countTokens(bucket *tokenBucket) float64 {
	now := b.clock.Now()
	if bucket.tokens < bucket.size {
		bucket.tokens = min(bucket.tokens+float64(now-bucket.refilledAt)/float64(bucket.interval)/b.getSlowdown(now), bucket.size)
	}
	bucket.refilledAt = now
	return bucket.tokens
}

func (b *Budget) addTokens(bucket *tokenBucket, count float64) {
	if bucket.tokens < bucket.size+float64(b.CallCount) {
		bucket.tokens += count
	}
}

// spendTokens takes count tokens if bucket has them.
func (b *Budget) spendTokens(bucket *tokenBucket, count float64) (isSpent bool) {
	if b.countTokens(bucket) < count {
		return false
	}
	bucket.tokens -= count
	return true
}
