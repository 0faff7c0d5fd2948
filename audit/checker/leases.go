package checker

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/audit/trace"
	"github.com/epochkv/epochkv/client"
)

// expirySlack is the time by which a lease or a waiter may outlast its TTL while there is no fault.
const expirySlack = 1500 * time.Millisecond

// grant is what the trace shows of one fencing token.
type grant struct {
	// first is the first operation to return that showed the token as current.
	first *trace.Operation
	// claim is the operation that lets the holder rely on the lease for longest.
	claim *trace.Operation
	// releaseCall is when the holder gave up its claim.
	releaseCall trace.Time
	// revocationCall is when a revocation was sent. It may end the token, but not the hold.
	revocationCall trace.Time
	// end is the first operation to return that showed the token as ended.
	end *trace.Operation
}

// getHoldEnd returns the time until which the holder was entitled to the lease.
func (g *grant) getHoldEnd() trace.Time {
	if g.claim == nil {
		return 0
	}
	return min(g.claim.Call+g.claim.Result.Validity, g.releaseCall)
}

func getLeaseKey(operation *trace.Operation) string {
	if operation.Request.Kind == trace.Delivery || !trace.IsLeaseKey(operation.Request.Key) {
		return ""
	}
	return operation.Request.Key
}

// getCurrentToken returns the token that operation showed as current, or 0.
func getCurrentToken(operation *trace.Operation) uint64 {
	switch outcome := operation.Result.Outcome; {
	case operation.Request.Kind == trace.Hold:
		return 0
	case outcome == trace.OK && operation.Request.Token != 0:
		return operation.Request.Token
	case outcome == trace.OK, outcome == trace.LeaseHeld:
		return operation.Result.Record.Token
	}
	return 0
}

// getEndedToken returns the token that operation ended or showed as ended, or 0.
func getEndedToken(operation *trace.Operation, tokens maximumIndex) uint64 {
	switch kind, outcome := operation.Request.Kind, operation.Result.Outcome; {
	case kind == trace.Hold:
		return 0
	case outcome == trace.LeaseLost, outcome == trace.ConditionFailed, (kind == trace.Release || kind == trace.Revoke) && outcome == trace.OK:
		return operation.Request.Token
	case outcome == trace.NotFound && tokens.findBefore(operation.Call) != nil:
		return getCurrentToken(tokens.findBefore(operation.Call))
	}
	return 0
}

func selectEarlier(first, second *trace.Operation) *trace.Operation {
	if first == nil || second.Return < first.Return {
		return second
	}
	return first
}

func (c *checker) checkLeases() {
	attempts := groupOperations(c.trace.Operations, getLeaseKey)
	for key, operations := range groupOperations(c.operations, getLeaseKey) {
		tokens := newMaximumIndex(operations, getCurrentToken)
		grants := collectGrants(operations, tokens)
		c.Counts["lease grants"] += len(grants)
		c.checkMonotonic("token-order", operations, getCurrentToken)
		for token, grant := range grants {
			c.checkHold(token, grant, tokens)
		}
		for _, operation := range operations {
			if grant := grants[getCurrentToken(operation)]; grant != nil && grant.end != nil && grant.end.Return < operation.Call {
				c.addViolation("ended-lease", "a token is current after its end", grant.end, operation)
			}
			if operation.Request.Kind == trace.Hold {
				c.checkHandle(operation)
			}
		}
		c.checkRepeatedClaims(attempts[key], grants, tokens)
		c.checkExpiry(operations)
		c.checkLockQueue(operations, grants, c.checkHolders(operations))
	}
}

func collectGrants(operations []*trace.Operation, tokens maximumIndex) map[uint64]*grant {
	grants := map[uint64]*grant{}
	for _, operation := range operations {
		if token := getCurrentToken(operation); token != 0 {
			if grants[token] == nil {
				grants[token] = &grant{releaseCall: math.MaxInt64, revocationCall: math.MaxInt64}
			}
			grants[token].first = selectEarlier(grants[token].first, operation)
		}
	}
	for _, operation := range operations {
		if ended := grants[getEndedToken(operation, tokens)]; ended != nil {
			ended.end = selectEarlier(ended.end, operation)
		}
		named := grants[max(operation.Request.Token, getCurrentToken(operation))]
		if named == nil {
			continue
		}
		mayHaveApplied := operation.Result.Outcome == trace.OK || operation.Result.Outcome == trace.Unknown
		if operation.Request.Kind == trace.Release {
			named.releaseCall = min(named.releaseCall, operation.Call)
		} else if operation.Request.Kind == trace.Revoke && mayHaveApplied {
			named.revocationCall = min(named.revocationCall, operation.Call)
		}
		if validity := operation.Result.Validity; validity > 0 && (named.claim == nil || operation.Call+validity > named.claim.Call+named.claim.Result.Validity) {
			named.claim = operation
		}
	}
	return grants
}

// checkHold requires that nobody saw a later token while the holder could rely on this one, nor its end unless it was revoked.
func (c *checker) checkHold(token uint64, held *grant, tokens maximumIndex) {
	holdEnd := held.getHoldEnd()
	if later := tokens.findBefore(holdEnd); later != nil && getCurrentToken(later) > token {
		c.addViolation("lease-overlap", fmt.Sprintf("token %d was held until %v", token, holdEnd), held.claim, later)
	}
	if held.end != nil && held.end.Return < min(holdEnd, held.revocationCall) {
		c.addViolation("early-expiry", fmt.Sprintf("token %d was held until %v", token, holdEnd), held.claim, held.end)
	}
}

// checkRepeatedClaims requires that a lease lasts for the validity that each call with an idempotency key reported,
// counted from that call and not from the first one.
func (c *checker) checkRepeatedClaims(attempts []*trace.Operation, grants map[uint64]*grant, tokens maximumIndex) {
	for _, attempt := range attempts {
		token := getCurrentToken(attempt)
		held := grants[token]
		if !isKeyedLeaseCall(attempt) || attempt.Result.Outcome != trace.OK || held == nil {
			continue
		}
		claimEnd := max(attempt.Call, min(attempt.Call+attempt.Result.Validity, held.releaseCall, held.revocationCall))
		proof := held.end
		if later := tokens.findBefore(claimEnd); later != nil && getCurrentToken(later) > token {
			proof = later
		}
		if proof != nil && proof.Return < claimEnd {
			c.addViolation("repeated-validity", fmt.Sprintf("token %d was reported as valid until %v", token, claimEnd), attempt, proof)
		}
	}
}

// checkHandle requires that a handle lasts until its deadline and, with the default TTL, through every failover.
func (c *checker) checkHandle(hold *trace.Operation) {
	switch {
	case hold.Result.Outcome != trace.LeaseLost:
	case hold.Return < hold.Call+hold.Result.Validity:
		c.addViolation("early-expiry", "a handle ended before its deadline", hold)
	case hold.IsBounded && hold.Request.TTL >= api.DefaultTTL && len(c.getExemptions(hold.Return-hold.Request.TTL, hold.Return, "", hold.Request.Key)) == 0:
		c.addViolation("live-holder", "a live holder lost its lease", hold)
	}
}

// checkHolders requires one holder for each token, one token for each holder, and no grant to a failed acquisition.
// It returns the token of each holder.
func (c *checker) checkHolders(operations []*trace.Operation) map[string]uint64 {
	holders, tokens := map[uint64]string{}, map[string]uint64{}
	locks := map[string]*trace.Operation{}
	for _, operation := range operations {
		if operation.Request.Kind == trace.Lock {
			locks[operation.Request.Holder] = operation
		}
	}
	for _, operation := range operations {
		token, holder := getCurrentToken(operation), operation.Result.Record.Holder
		if operation.Result.Outcome == trace.OK && operation.Request.Holder != "" {
			holder = operation.Request.Holder
		}
		if token == 0 || holder == "" {
			continue
		}
		hasSecondToken := tokens[holder] != 0 && tokens[holder] != token && !mayHaveQueuedAgain(locks[holder], max(tokens[holder], token))
		if holders[token] != "" && holders[token] != holder || hasSecondToken {
			c.addViolation("token-identity", fmt.Sprintf("token %d had holder %q, and holder %q had token %d", token, holders[token], holder, tokens[holder]), operation)
		}
		holders[token], tokens[holder] = holder, token
	}
	for _, operation := range operations {
		outcome, token := operation.Result.Outcome, tokens[operation.Request.Holder]
		mayHaveApplied := outcome == trace.OK || outcome == trace.Unknown || isLossOfGrant(operation, token)
		if operation.Request.Kind == trace.Acquire && token != 0 && !mayHaveApplied {
			c.addViolation("token-identity", fmt.Sprintf("a failed acquisition was granted token %d", token), operation)
		}
	}
	return tokens
}

// isLossOfGrant reports whether acquisition was granted token, and repeated until after that lease's end.
func isLossOfGrant(acquisition *trace.Operation, token uint64) bool {
	if acquisition.Request.Token == token {
		return true // mergeAttempts has matched it with an earlier success.
	}
	result := &acquisition.Result
	return result.Outcome == trace.LeaseLost && isKeyedLeaseCall(acquisition) &&
		(result.IsPartial || result.Record.Version == token) &&
		acquisition.Return-acquisition.Call >= client.GetLeaseValidity(acquisition.Request.TTL)
}

// mayHaveQueuedAgain reports whether lock, which can be nil, explains that its holder had another token before laterToken.
// A Lock queues again if a grant expires before its first renewal. It then lasts as long as that grant, and
// returns its last token.
func mayHaveQueuedAgain(lock *trace.Operation, laterToken uint64) bool {
	return lock != nil && (lock.Result.Outcome != trace.OK ||
		laterToken <= lock.Result.Record.Token && lock.Return-lock.Call >= client.GetLeaseValidity(min(lock.Request.TTL, api.GrantTimeout)))
}

// checkExpiry requires the expiry of a lease that is acquired once and then only read.
// During faults it allows a failover and a second TTL, which a restarted copy begins.
func (c *checker) checkExpiry(operations []*trace.Operation) {
	acquisition := operations[0]
	if acquisition.Request.Kind != trace.Acquire || acquisition.Result.Outcome != trace.OK ||
		slices.ContainsFunc(operations[1:], func(operation *trace.Operation) bool { return operation.Request.Kind != trace.Get }) {
		return
	}
	ttl := acquisition.Request.TTL
	for _, read := range operations[1:] {
		exempt := c.getExemptions(acquisition.Return, read.Call, "", read.Request.Key)
		if read.Result.Outcome == trace.OK && (getLongestGap(c.disturbed, acquisition.Return, read.Call) > ttl+expirySlack ||
			getLongestGap(exempt, acquisition.Return, read.Call) > 2*ttl+failoverBound) {
			c.addViolation("late-expiry", "an abandoned lease still exists", acquisition, read)
			return
		}
	}
}
