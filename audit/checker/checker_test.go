package checker

import (
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/audit/trace"
)

const (
	keyA, keyB   = "p/{g}/a", "p/{g}/b"
	leaseKey     = "p/leases/{l}/lease"
	queueKey     = "p/leases/{q}/lease"
	abandonedKey = "p/leases/{x}/lease"
	revokedKey   = "p/leases/{r}/lease"
	handleKey    = "p/leases/{h}/lease"
)

// fixture is a trace without a violation, whose operations have names.
type fixture struct {
	*trace.Trace
	episodes []trace.Episode
	named    map[string]*trace.Operation
}

func getSeconds(seconds float64) trace.Time { return trace.Time(seconds * float64(time.Second)) }

// add appends an operation of 100 ms that begins at seconds.
func (f *fixture) add(name string, seconds float64, request trace.Request, result trace.Result) *trace.Operation {
	f.named[name] = &trace.Operation{
		ID: uint64(len(f.Operations) + 1), Client: "go-1", IsBounded: result.Outcome.IsFinal(),
		Call: getSeconds(seconds), Return: getSeconds(seconds + 0.1), Request: request, Result: result,
	}
	f.Operations = append(f.Operations, f.named[name])
	return f.named[name]
}

func newGet(key string) trace.Request { return trace.Request{Kind: trace.Get, Key: key} }

func newPut(key, value string) trace.Request {
	return trace.Request{Kind: trace.Put, Key: key, Value: value}
}

func newSuccess(value string, version uint64) trace.Result {
	return trace.Result{Outcome: trace.OK, Record: trace.Record{Value: value, Version: version}}
}

func newLease(holder string, token uint64) trace.Result {
	return trace.Result{Outcome: trace.OK, Record: trace.Record{Holder: holder, Token: token, Version: token}}
}

func newEvent(eventType, key, value string, version uint64) trace.Event {
	return trace.Event{Type: eventType, Record: trace.Record{Key: key, Value: value, Version: version}, Received: time.Minute}
}

func (f *fixture) addRegisters() {
	f.add("put", 1, newPut(keyA, "v1"), newSuccess("", 10)).Result.Epoch = 1
	f.add("put b", 1.2, newPut(keyB, "v0"), newSuccess("", 11))
	listed := []trace.Record{{Key: keyA, Value: "v1", Version: 10}, {Key: keyB, Value: "v0", Version: 11}}
	f.add("list", 1.5, trace.Request{Kind: trace.List, Key: "p/{g}/"}, trace.Result{Outcome: trace.OK, Records: listed})
	f.add("swap", 2, trace.Request{Kind: trace.Put, Key: keyA, Value: "v2", IfVersion: 10, IdempotencyKey: "i"}, newSuccess("", 12)).Result.Epoch = 2
	f.add("repetition", 2.5, f.named["swap"].Request, newSuccess("", 12)).ID = f.named["swap"].ID
	f.add("get", 3, newGet(keyA), newSuccess("v2", 12)).Result.Epoch = 2
	f.add("old epoch", 3.5, trace.Request{Kind: trace.Put, Key: keyA, Value: "old", OldEpoch: 1}, trace.Result{Outcome: trace.Unknown})
	f.add("failed swap", 4, trace.Request{Kind: trace.Put, Key: keyA, Value: "v3", IfVersion: 10}, trace.Result{Outcome: trace.ConditionFailed, Record: trace.Record{Version: 12}})
	f.add("delete", 5, trace.Request{Kind: trace.Delete, Key: keyA}, newSuccess("", 13))
	f.add("get absent", 6, newGet(keyA), trace.Result{Outcome: trace.NotFound})
	f.add("recreate", 7, trace.Request{Kind: trace.Put, Key: keyA, Value: "v4", IfAbsent: true}, newSuccess("", 14))
	f.add("transaction", 8, trace.Request{Kind: trace.Transaction, Key: keyA, Steps: []trace.Step{{Kind: trace.Put, Key: keyA, Value: "v5"}, {Kind: trace.Put, Key: keyB, Value: "v6"}}}, trace.Result{Outcome: trace.Unknown})
	f.add("get a", 9, newGet(keyA), newSuccess("v5", 15))
	f.add("get b", 10, newGet(keyB), newSuccess("v6", 15))
	f.add("unknown put", 11, newPut(keyB, "v7"), trace.Result{Outcome: trace.Unknown})
	f.add("get before", 12, newGet(keyB), newSuccess("v6", 15)).Client = "go-2"
	f.add("get after", 13, newGet(keyB), newSuccess("v7", 16))
	f.add("resolution", 13.5, f.named["unknown put"].Request, trace.Result{Outcome: trace.Rejected}).ID = f.named["unknown put"].ID
	f.Watches = append(f.Watches, &trace.Watch{Key: "p/{g}/", IsPrefix: true, IsFromList: true, Started: getSeconds(2.2), Listed: listed, Events: []trace.Event{
		newEvent("PUT", keyA, "v2", 12), newEvent("DELETE", keyA, "", 13), newEvent("PUT", keyA, "v4", 14), newEvent("PUT", keyA, "v5", 15), newEvent("PUT", keyB, "v6", 15),
	}})
}

func (f *fixture) addFences() {
	const key = "p/{f}/a"
	present := func(name string, seconds float64, token uint64, step trace.Kind, result trace.Result) {
		result.IsPartial = true
		f.add(name, seconds, trace.Request{
			Kind: trace.Transaction, Key: key, Steps: []trace.Step{{Kind: step, Key: key}},
			Conditions: []trace.Condition{{Key: key, Fence: trace.Fence{LeaseKey: "leader", Token: token}}},
		}, result)
	}
	present("fenced put", 1, 5, trace.Put, newSuccess("", 80))
	present("fenced read", 2, 7, trace.Get, trace.Result{Outcome: trace.OK})
	present("lower token", 3, 6, trace.Get, trace.Result{Outcome: trace.ConditionFailed})
	present("fenced delete", 4, 7, trace.Delete, newSuccess("", 82))
	present("lower token after delete", 5, 6, trace.Get, trace.Result{Outcome: trace.ConditionFailed})
	f.add("reset", 6, trace.Request{Kind: trace.ResetFence, Key: key}, newSuccess("", 83))
	present("lower token after reset", 7, 6, trace.Get, trace.Result{Outcome: trace.OK})
}

func (f *fixture) addLeases() {
	f.add("acquire", 1, trace.Request{Kind: trace.Acquire, Key: leaseKey, Holder: "h1"}, newLease("h1", 20)).Result.Validity = 2 * time.Second
	f.add("renew", 2, trace.Request{Kind: trace.Renew, Key: leaseKey, Token: 20}, newSuccess("", 21)).Result.Validity = 2 * time.Second
	f.add("get lease", 3, newGet(leaseKey), newLease("h1", 20)).Result.Record.Version = 21
	f.add("contend", 3.5, trace.Request{Kind: trace.Acquire, Key: leaseKey, Holder: "h2"}, trace.Result{Outcome: trace.LeaseHeld})
	f.add("lock", 5, trace.Request{Kind: trace.Lock, Key: leaseKey, Holder: "h3"}, newLease("h3", 23))
	f.add("fenced write", 6, trace.Request{Kind: trace.Transaction, Key: leaseKey, Token: 20}, trace.Result{Outcome: trace.ConditionFailed})
	f.add("release", 7, trace.Request{Kind: trace.Release, Key: leaseKey, Token: 23}, newSuccess("", 24))
	f.add("get released", 8, newGet(leaseKey), trace.Result{Outcome: trace.NotFound})
	f.Observations = append(f.Observations, &trace.Observation{Key: leaseKey, Leaders: []trace.Record{{Token: 20, Holder: "h1"}, {}, {Token: 23, Holder: "h3"}}})

	f.add("abandon", 1, trace.Request{Kind: trace.Acquire, Key: abandonedKey, Holder: "h4", TTL: time.Second}, newLease("h4", 30))
	f.add("get abandoned", 5, newGet(abandonedKey), trace.Result{Outcome: trace.NotFound})

	acquisition := f.add("acquire revoked", 1, trace.Request{Kind: trace.Acquire, Key: revokedKey, Holder: "h7", TTL: time.Minute, IdempotencyKey: "j"}, newLease("h7", 70))
	acquisition.Result.Validity = time.Minute
	f.add("repeat revoked", 4, acquisition.Request, trace.Result{Outcome: trace.LeaseLost, Record: trace.Record{Version: 70}}).ID = acquisition.ID
	f.add("revoke", 2, trace.Request{Kind: trace.Revoke, Key: revokedKey, Token: 70}, newSuccess("", 71))
	f.add("renew revoked", 3, trace.Request{Kind: trace.Renew, Key: revokedKey, Token: 70}, trace.Result{Outcome: trace.LeaseLost})

	f.add("hold", 1, trace.Request{Kind: trace.Hold, Key: handleKey, Token: 40, TTL: 20 * time.Second}, trace.Result{Outcome: trace.OK, Validity: 39 * time.Second}).Return = 40 * time.Second

	f.add("queue holder", 1, trace.Request{Kind: trace.Acquire, Key: queueKey, Holder: "h5"}, newLease("h5", 50))
	f.add("waiter 1", 2, trace.Request{Kind: trace.Enqueue, Key: queueKey, Holder: "w1", TTL: time.Second}, trace.Result{Outcome: trace.OK})
	f.add("waiter 2", 3, trace.Request{Kind: trace.Enqueue, Key: queueKey, Holder: "w2", TTL: time.Minute}, trace.Result{Outcome: trace.OK})
	f.add("waiter 3", 4, trace.Request{Kind: trace.Enqueue, Key: queueKey, Holder: "w3", TTL: time.Minute}, trace.Result{Outcome: trace.OK})
	f.add("handoff", 9, trace.Request{Kind: trace.Release, Key: queueKey, Token: 50}, newSuccess("", 53))
	f.add("get grant", 10, newGet(queueKey), newLease("w2", 54))
}

func newFixture() *fixture {
	f := &fixture{Trace: &trace.Trace{Header: trace.Header{Machine: "r1"}}, named: map[string]*trace.Operation{}}
	f.addRegisters()
	f.addFences()
	f.addLeases()
	f.add("late get", 100, newGet(keyA), newSuccess("v5", 15))
	registerHash, handleHash := trace.HashTag(trace.GetTag(keyA)), trace.HashTag(trace.GetTag(handleKey))
	for _, seconds := range []float64{0, 200} {
		f.Statuses = append(f.Statuses, &trace.Status{Time: getSeconds(seconds), IsHealthy: true, Partitions: []trace.Partition{
			{ID: "2", Epoch: 2, Owner: "n1", Members: []string{"n1", "n2-7", "n3"}, FirstHash: registerHash, LastHash: registerHash},
			{ID: "3", Epoch: 2, Owner: "n6", Members: []string{"n6", "n7", "n3"}, FirstHash: handleHash, LastHash: handleHash},
		}})
	}
	return f
}

func (f *fixture) getViolatedRules() (rules []string) {
	for _, violation := range Check(f.Trace, f.episodes).Violations {
		rules = append(rules, violation.Rule)
	}
	return rules
}

func replaceResult(name string, result trace.Result) func(*fixture) {
	return func(f *fixture) { f.named[name].Result = result }
}

func removeEvent(index int) func(*fixture) {
	return func(f *fixture) { f.Watches[0].Events = slices.Delete(f.Watches[0].Events, index, index+1) }
}

var alterations = []struct {
	name, rule string
	alter      func(*fixture)
}{
	{"stale read", "linearizable", replaceResult("get", newSuccess("v1", 10))},
	{"lost write", "linearizable", replaceResult("late get", trace.Result{Outcome: trace.NotFound})},
	{"damaged value", "linearizable", replaceResult("get", newSuccess("damaged", 12))},
	{"deleted key returns", "linearizable", replaceResult("get absent", newSuccess("v2", 12))},
	{"version reused after a delete", "linearizable", replaceResult("recreate", newSuccess("", 13))},
	{"false condition succeeds", "linearizable", func(f *fixture) { f.named["swap"].Request.IfVersion = 9 }},
	{"true condition fails", "linearizable", func(f *fixture) { f.named["failed swap"].Request.IfVersion = 12 }},
	{"failed condition reports an old version", "linearizable", func(f *fixture) { f.named["failed swap"].Result.Record.Version = 11 }},
	{"transaction applies in part", "linearizable", replaceResult("get b", newSuccess("v0", 11))},
	{"rejected write applies", "linearizable", replaceResult("transaction", trace.Result{Outcome: trace.Rejected})},
	{"write applies after it was resolved as never applied", "linearizable", replaceResult("resolution", trace.Result{Outcome: trace.NeverApplied})},
	{"unknown write applies twice", "linearizable", replaceResult("late get", newSuccess("v5", 17))},
	{"write under an old epoch applies", "linearizable", replaceResult("late get", newSuccess("old", 17))},
	{"list omits a key", "linearizable", func(f *fixture) { f.named["list"].Result.Records = f.named["list"].Result.Records[1:] }},
	{"read does not raise a fence", "linearizable", func(f *fixture) { f.named["lower token"].Result.Outcome = trace.OK }},
	{"delete removes a fence", "linearizable", func(f *fixture) { f.named["lower token after delete"].Result.Outcome = trace.OK }},
	{"fence accepts another lease key", "linearizable", func(f *fixture) { f.named["fenced read"].Request.Conditions[0].Fence.LeaseKey = "other" }},
	{"fence is lost", "linearizable", replaceResult("reset", trace.Result{Outcome: trace.NotFound})},
	{"fence outlasts its reset", "linearizable", replaceResult("lower token after reset", trace.Result{Outcome: trace.ConditionFailed})},
	{"list repeats a key", "list-order", func(f *fixture) { f.named["list"].Result.Records[1].Key = keyA }},
	{"list is not sorted", "list-order", func(f *fixture) { slices.Reverse(f.named["list"].Result.Records) }},
	{"repetition applies again", "first-outcome", replaceResult("repetition", newSuccess("", 17))},
	{"repetition fails", "first-outcome", replaceResult("repetition", trace.Result{Outcome: trace.ConditionFailed})},
	{"outcome is forgotten within its retention", "outcome-retention", func(f *fixture) {
		f.named["repetition"].IsResolution, f.named["repetition"].Result = true, trace.Result{Outcome: trace.Unknown}
	}},
	{"unknown write applies after its client's read", "own-unknown-write", func(f *fixture) { f.named["get before"].Client = "go-1" }},
	{"answer from an old epoch", "epoch-order", func(f *fixture) { f.named["get"].Result.Epoch = 1 }},
	{"answer under an old epoch", "old-epoch", replaceResult("old epoch", trace.Result{Outcome: trace.ConditionFailed})},
	{"undocumented error", "unexpected-result", replaceResult("old epoch", trace.Result{Outcome: trace.Unexpected})},
	{"gap between list and watch", "watch-gap", removeEvent(0)},
	{"gap in a watch", "watch-gap", removeEvent(2)},
	{"event of a transaction is missing", "watch-gap", removeEvent(4)},
	{"release event is missing", "watch-gap", func(f *fixture) {
		f.Watches[0] = &trace.Watch{Key: "p/leases/{y}/lease", Events: []trace.Event{newEvent("ACQUIRE", "p/leases/{y}/lease", "", 1), newEvent("ACQUIRE", "p/leases/{y}/lease", "", 2)}}
	}},
	{"lease ends twice without a revocation", "watch-gap", repeatEndEvent(leaseKey, 23, 2)},
	{"revoked lease ends three times", "watch-gap", repeatEndEvent(revokedKey, 70, 3)},
	{"events are reversed", "watch-order", func(f *fixture) { slices.Reverse(f.Watches[0].Events) }},
	{"event is repeated", "watch-order", func(f *fixture) { f.Watches[0].Events = append(f.Watches[0].Events, f.Watches[0].Events[4]) }},
	{"event of a failed write", "watch-source", func(f *fixture) { f.Watches[0].Events[0].Record.Value = "v3" }},
	{"holders overlap", "lease-overlap", func(f *fixture) { f.named["renew"].Result.Validity = 4 * time.Second }},
	{"repetition reports an ended lease as valid", "repeated-validity", replaceResult("repeat revoked", newLease("h7", 70))},
	{"repetition reports a held lease as lost", "early-expiry", func(f *fixture) {
		f.named["repeat revoked"].Call, f.named["repeat revoked"].Return = getSeconds(1.5), getSeconds(1.6)
	}},
	{"repetition reports the loss of another version", "first-outcome", replaceResult("repeat revoked", trace.Result{Outcome: trace.LeaseLost})},
	{"acquisition reports a loss within its TTL", "token-identity", func(f *fixture) {
		request := trace.Request{Kind: trace.Acquire, Key: revokedKey, Holder: "h8", TTL: time.Minute, IdempotencyKey: "l"}
		f.add("lost acquisition", 5, request, trace.Result{Outcome: trace.LeaseLost, Record: trace.Record{Version: 72}})
		f.add("get lost acquisition", 6, newGet(revokedKey), newLease("h8", 72))
	}},
	{"handoff has one version", "handoff-version", func(f *fixture) {
		f.Watches[0] = &trace.Watch{Key: queueKey, Events: []trace.Event{newEvent("RELEASE", queueKey, "", 53), newEvent("ACQUIRE", queueKey, "", 53)}}
	}},
	{"lease expires early", "early-expiry", replaceResult("get lease", trace.Result{Outcome: trace.NotFound})},
	{"handle ends early", "early-expiry", replaceResult("hold", trace.Result{Outcome: trace.LeaseLost, Validity: time.Minute})},
	{"live holder loses its lease", "live-holder", replaceResult("hold", trace.Result{Outcome: trace.LeaseLost})},
	{"token falls", "token-order", replaceResult("lock", newLease("h3", 19))},
	{"old token writes", "token-order", replaceResult("fenced write", newSuccess("", 24))},
	{"token is reused", "token-identity", replaceResult("lock", newLease("h3", 20))},
	{"failed acquisition is granted", "token-identity", func(f *fixture) { f.named["contend"].Request.Holder = "h3" }},
	{"released lease returns", "ended-lease", replaceResult("get released", newLease("h3", 23))},
	{"revoked lease is renewed", "ended-lease", replaceResult("renew revoked", newSuccess("", 72))},
	{"revoked holder overlaps with the next", "lease-overlap", func(f *fixture) {
		f.add("acquire after revocation", 5, trace.Request{Kind: trace.Acquire, Key: revokedKey, Holder: "h8", TTL: time.Minute}, newLease("h8", 72))
	}},
	{"rejected revocation applies", "early-expiry", replaceResult("revoke", trace.Result{Outcome: trace.Rejected})},
	{"renewal is lost", "lease-version", replaceResult("get lease", newLease("h1", 20))},
	{"lease does not expire", "late-expiry", replaceResult("get abandoned", newLease("h4", 30))},
	{"waiter is skipped", "lock-order", replaceResult("get grant", newLease("w3", 54))},
	{"expired waiter is granted", "expired-waiter", replaceResult("get grant", newLease("w1", 54))},
	{"observer goes back", "observed-leader", func(f *fixture) { slices.Reverse(f.Observations[0].Leaders) }},
	{"call waits for 11 s", "failover-bound", func(f *fixture) { f.named["late get"].Return += 11 * time.Second }},
	{"list waits for 11 s", "failover-bound", func(f *fixture) { f.named["list"].Return += 11 * time.Second }},
	{"call fails", "failed-request", replaceResult("late get", trace.Result{Outcome: trace.Rejected})},
	{"epoch has two owners", "epoch-reuse", func(f *fixture) { f.Statuses[1].Partitions[0].Owner = "n3" }},
	{"copies differ", "lost-copies", func(f *fixture) { f.Statuses[0].Problems = []string{"hash_mismatch"} }},
	{"cluster stays unhealthy", "final-health", func(f *fixture) { f.Statuses[1].IsHealthy = false }},
}

func TestCorrectTraceHasNoViolation(t *testing.T) {
	f := newFixture()
	if violations := Check(f.Trace, nil).Violations; len(violations) > 0 {
		t.Errorf("violations %v, expected none", violations)
	}
}

// repeatEndEvent replaces the first watch by one with count RELEASE events of a lease.
func repeatEndEvent(key string, token uint64, count uint64) func(*fixture) {
	return func(f *fixture) {
		f.Watches[0] = &trace.Watch{} // Without a key, only the sequence of its events is checked.
		for index := range count {
			event := newEvent("RELEASE", key, "", token+1+index)
			event.Record.Token = token
			f.Watches[0].Events = append(f.Watches[0].Events, event)
		}
	}
}

func TestRevokedLeaseMayEndTwice(t *testing.T) {
	f := newFixture()
	repeatEndEvent(revokedKey, 70, 2)(f)
	if rules := f.getViolatedRules(); len(rules) > 0 {
		t.Errorf("violated rules %v, expected none", rules)
	}
}

func TestAlteredTraceIsRejected(t *testing.T) {
	for _, alteration := range alterations {
		f := newFixture()
		alteration.alter(f)
		if rules := f.getViolatedRules(); !slices.Contains(rules, alteration.rule) {
			t.Errorf("%s: violated rules %v, expected %s", alteration.name, rules, alteration.rule)
		}
	}
}

func TestEveryRuleInTheReadmeHasAnAlteration(t *testing.T) {
	readme, err := os.ReadFile("../README.md")
	if err != nil {
		t.Fatal(err)
	}
	var documented, tested []string
	for _, match := range regexp.MustCompile(`\*\*([a-z-]+)\*\*`).FindAllSubmatch(readme, -1) {
		documented = append(documented, string(match[1]))
	}
	for _, alteration := range alterations {
		tested = append(tested, alteration.rule)
	}
	slices.Sort(documented)
	slices.Sort(tested)
	if documented, tested = slices.Compact(documented), slices.Compact(tested); !slices.Equal(documented, tested) {
		t.Errorf("the README has rules %v, expected %v", documented, tested)
	}
}

func TestLockHasAnotherTokenOnlyFromAnExpiredGrant(t *testing.T) {
	for _, test := range []struct {
		lockSeconds, readSeconds float64
		readToken                uint64
		isViolated               bool
	}{{3, 50, 60, false}, {0.5, 50, 60, true}, {3, 60, 62, true}} {
		f := newFixture()
		f.add("slow lock", 50, trace.Request{Kind: trace.Lock, Key: leaseKey, Holder: "h6", TTL: 2 * time.Second}, newLease("h6", 61)).
			Return = getSeconds(50 + test.lockSeconds)
		f.add("read", test.readSeconds, newGet(leaseKey), newLease("h6", test.readToken))
		if isViolated := slices.Contains(f.getViolatedRules(), "token-identity"); isViolated != test.isViolated {
			t.Errorf("%+v, for a Lock that returns token 61: violation %t", test, isViolated)
		}
	}
}
