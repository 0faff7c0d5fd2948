package kv

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/validation"
)

// A semaphore with one permit must behave as an exclusive lease in every request that names a token or a ticket.

// parityOwner has one lock, which is a semaphore if permitCount is not 0.
type parityOwner struct {
	*testOwner
	permitCount uint32
	// callers holds the latest ticket, token and version that each caller has been given.
	callers [3]api.Response
	// sent holds the requests that can be repeated.
	sent []*api.Request
	// renewedToken is the highest token whose renewal has succeeded.
	renewedToken uint64
}

// parityStep is one request, independently of the tokens and versions of a store.
type parityStep struct {
	Action                  string
	Caller, RepeatedIndex   int
	IsKeyed, IsAttached     bool
	HasValue, HasIfVersion  bool
	IsImmediate, IsDeferred bool
}

// parityResult is the part of a response that must be equal.
type parityResult struct {
	Status                             api.Status
	Holder, Value, Session             string
	TTLMs, RemainingMs                 uint32
	HasCallersToken, IsRecentlyRenewed bool
}

var parityActions = []string{
	"acquire", "enqueue", "enqueue", "wait", "wait", "refresh", "cancel", "renew", "renew", "renew", "renew", "release", "revoke",
	"get", "guard", "release in a transaction", "repeat", "repeat", "resolve",
}

// buildRequest returns nil if the caller lacks the token or the ticket that step needs.
func (o *parityOwner) buildRequest(step parityStep) *api.Request {
	caller, key := &o.callers[step.Caller], []byte(sharedKey)
	request := &api.Request{Key: key}
	switch step.Action {
	case "acquire", "enqueue":
		request.Operation = map[string]api.Operation{"acquire": opAcquire, "enqueue": opEnqueue}[step.Action]
		request.Holder, request.TtlMs, request.PermitCount = fmt.Append(nil, step.Caller), 8000, o.permitCount
		if step.IsAttached {
			request.SessionKey, request.SessionToken = []byte("session"), 1
			request.SessionProof = validation.ComputeSessionProof(request.SessionKey, 1)
		}
		return request
	case "wait", "refresh", "cancel":
		request.Operation = map[string]api.Operation{"wait": opWait, "refresh": opRefresh, "cancel": opCancel}[step.Action]
		if request.Ticket = caller.Ticket; caller.Ticket == 0 {
			return nil
		}
		return request
	case "renew":
		request.Operation, request.Token, request.HasValue = opRenew, caller.Token, step.HasValue
		if step.HasValue {
			request.Value = fmt.Append(nil, len(o.sent))
		}
		if step.HasIfVersion {
			request.IfVersion = caller.Version
		}
	case "release":
		request.Operation, request.Token = opRelease, caller.Token
	case "revoke":
		request.Operation, request.Token, request.IsImmediate = opRevoke, caller.Token, step.IsImmediate
	case "get":
		request.Operation, request.Token, request.WithLeaseTimes = opGet, caller.Token, true
	case "guard":
		request = &api.Request{Operation: opTransaction, Transaction: &api.Transaction{
			Conditions: []*api.Condition{{Key: key, Token: caller.Token}},
			Operations: []*api.TransactionOperation{{Operation: opPut, Key: []byte("{pool}output")}},
		}}
	default:
		request = &api.Request{Operation: opTransaction, Transaction: &api.Transaction{
			Operations: []*api.TransactionOperation{{Operation: opDelete, Key: key, Token: caller.Token}},
		}}
	}
	if caller.Token == 0 {
		return nil
	}
	return request
}

// buildRepetition returns the retry or the RESOLVE of an earlier write, or nil.
func (o *parityOwner) buildRepetition(step parityStep) *api.Request {
	if len(o.sent) == 0 {
		return nil
	}
	earlier := o.sent[step.RepeatedIndex%len(o.sent)].CloneVT()
	if o.isAtQuota && earlier.Operation == opRenew && len(earlier.IdempotencyKey) > 0 && earlier.Token != o.renewedToken {
		return nil // The recent renewals of an exclusive lease replace those of its predecessor.
	}
	if step.Action == "resolve" {
		return &api.Request{
			Operation: opResolve, Key: []byte(sharedKey), Sequence: earlier.Sequence, SeenVersion: earlier.SeenVersion, IdempotencyKey: earlier.IdempotencyKey,
		}
	}
	earlier.IsRetry = true
	return earlier
}

func (o *parityOwner) runStep(step parityStep) parityResult {
	isRepetition := step.Action == "repeat" || step.Action == "resolve"
	buildRequest := o.buildRequest
	if isRepetition {
		buildRequest = o.buildRepetition
	}
	request, caller := buildRequest(step), &o.callers[step.Caller]
	if request == nil {
		return parityResult{}
	}
	if !isRepetition && request.IsWrite() {
		// Above a quota, the outcome of a failed revocation is stored only if it is NOT_FOUND.
		if step.IsKeyed && step.Action != "revoke" {
			request.IdempotencyKey = fmt.Append(nil, len(o.sent))
		}
		request.Sequence, request.SeenVersion = uint64(len(o.sent)+1), uint64(max(o.store.CommitVersion(), 1))
		o.sent = append(o.sent, request)
	}
	response, _ := o.submit(request)
	if !step.IsDeferred {
		o.commit()
	}
	result := parityResult{Status: response.Status}
	if response.Status == statusOK && request.Operation == opRenew {
		o.renewedToken = max(o.renewedToken, request.Token)
	}
	if response.Status == statusOK && !isRepetition {
		switch step.Action {
		case "acquire", "enqueue":
			caller.Ticket, caller.Token, caller.Version = response.Ticket, response.Token, response.Version
		case "wait", "renew":
			caller.Token, caller.Version = response.Token, response.Version
		}
	}
	// Only the caller's own lease is described equally. A shared key has a count in place of another holder.
	if result.HasCallersToken = caller.Token != 0 && response.Token == caller.Token && response.Status == statusOK; result.HasCallersToken {
		result.Holder, result.Value, result.Session = string(response.Holder), string(response.Value), string(response.SessionKey)
		result.TTLMs, result.RemainingMs = response.TtlMs, response.LeaseTimes.GetRemainingMs()
		result.IsRecentlyRenewed = response.TtlMs != 0 && o.evaluator.IsRecentlyRenewed([]byte(sharedKey), caller.Token, o.now)
	} else if step.Action == "get" {
		result.Status = statusNotFound // A revoked holder keeps its shared key present.
	}
	if result.Status == statusNotFound && request.Operation != opGet {
		result.Status = statusLeaseLost // For the same reason.
	}
	return result
}

func TestSemaphoreWithOnePermitAnswersLikeAnExclusiveLease(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		exclusive, shared := &parityOwner{testOwner: newTestOwner(t)}, &parityOwner{testOwner: newTestOwner(t), permitCount: 1}
		quotaStepIndex := rapid.IntRange(1, 100).Draw(t, "quotaStepIndex")
		for index := range rapid.IntRange(1, 100).Draw(t, "stepCount") {
			step := rapid.Make[parityStep]().Draw(t, "step")
			step.Action = rapid.SampledFrom(parityActions).Draw(t, "action")
			step.Caller, step.RepeatedIndex = rapid.IntRange(0, 2).Draw(t, "caller"), rapid.IntRange(0, 100).Draw(t, "repeatedIndex")
			elapsed := rapid.SampledFrom([]time.Duration{0, 0, 0, 0, 100 * time.Millisecond, 3 * time.Second}).Draw(t, "elapsed")
			for _, owner := range []*parityOwner{exclusive, shared} {
				if owner.isAtQuota = index >= quotaStepIndex; elapsed != 0 {
					owner.commit()
					owner.advanceClock(elapsed)
				}
			}
			if expected, actual := exclusive.runStep(step), shared.runStep(step); actual != expected {
				t.Fatalf("step %+v: the semaphore answers %+v, and the exclusive lease %+v", step, actual, expected)
			}
		}
	})
}

func TestKeyedRenewalsAboveAQuotaAreBoundedAndApplyOnceForEveryKindOfLease(t *testing.T) {
	const renewalCount = 3000
	for _, permitCount := range []uint32{0, 1, 3} {
		for _, hasValue := range []bool{false, true} {
			owner := newTestOwner(t)
			var tokens []uint64
			for range max(permitCount, 1) {
				tokens = append(tokens, owner.enqueueShared(permitCount).Token)
			}
			owner.isAtQuota = true
			earlierBytes := owner.store.LiveBytes()
			var renewals []*api.Request
			var versions []uint64
			for index := range renewalCount {
				renewal := &api.Request{
					Operation: opRenew, Key: []byte(sharedKey), Token: tokens[index%len(tokens)], HasValue: hasValue, IdempotencyKey: fmt.Append(nil, index),
				}
				renewals, versions = append(renewals, renewal), append(versions, owner.call(renewal, statusOK).Version)
			}
			maxGrowthBytes := int64(1024 * len(tokens))
			if hasValue {
				maxGrowthBytes += renewalCount * 2 * keySetHashBytes
			}
			if growth := owner.store.LiveBytes() - earlierBytes; growth > maxGrowthBytes {
				t.Fatalf("permit count %d, value %t: the renewals added %d bytes, expected at most %d", permitCount, hasValue, growth, maxGrowthBytes)
			}
			requireEqual(t, "retention floor", owner.store.retentionFloor, 0)
			for index, renewal := range renewals {
				if index < renewalCount-recentRenewalCount*len(tokens) {
					owner.call(renewal, statusOutcomeExpired)
					continue
				}
				resolution := &api.Request{Operation: opResolve, Key: renewal.Key, IdempotencyKey: renewal.IdempotencyKey}
				requireEqual(t, "version of the resolution", owner.call(resolution, statusOK).Version, versions[index])
				repetition := owner.call(renewal, statusOK)
				requireEqual(t, "version and TTL of the repetition", [2]uint64{repetition.Version, uint64(repetition.TtlMs)}, [2]uint64{versions[index], 10_000})
			}
			for range 3 {
				owner.advanceClock(api.IdempotencyRetention)
			}
			requireEqual(t, "records after the retention", owner.store.table.Len(), 0)
		}
	}
}
