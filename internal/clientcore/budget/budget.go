// Package budget bounds the retries of a client.
package budget

import (
	"time"

	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
)

// journal/client-retries.md has the reasons for these values.
const (
	// Each bucket gains a token in each TokenInterval, and tokensPerOutcome with each call that an owner has answered.
	TokenInterval    = 200 * time.Millisecond
	tokensPerOutcome = 0.1
	// baseTokenCount is the size of a bucket, besides one token for each active call. A retry costs one token.
	baseTokenCount = 40
)

// Budget limits what a failure adds to the load. A retry that brings an outcome returns its token, so only useless
// work is limited.
type Budget struct {
	// CallCount is the number of active calls. Package calls maintains it.
	CallCount int

	clock   scheduler.Clock
	retries tokenBucket
	// scopeRetries holds a further bucket for each tenant of a proxy, which no other tenant can empty.
	scopeRetries map[uint64]*tokenBucket
}

// New returns a Budget whose buckets are full.
func New(clock scheduler.Clock) *Budget {
	return &Budget{clock: clock, retries: newTokenBucket(baseTokenCount)}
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
		b.scopeRetries[scope] = new(newTokenBucket(baseTokenCount))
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
	// Time adds tokens up to size.
	tokens, size float64
	refilledAt   time.Duration
}

func newTokenBucket(size float64) tokenBucket { return tokenBucket{tokens: size, size: size} }

func (b *Budget) countTokens(bucket *tokenBucket) float64 {
	now := b.clock.Now()
	if bucket.tokens < bucket.size {
		bucket.tokens = min(bucket.tokens+float64(now-bucket.refilledAt)/float64(TokenInterval), bucket.size)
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
