// Package history records what clients sent and received, and checks the record against the store's promises.
//
// A history must hold every write to its keys since they were last absent. Values are recorded as hashes;
// the checks are strictest when no two writes to a key have the same value.
package history

import (
	"fmt"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
)

// Kind is the type of an Operation. The numbers are part of the file format.
type Kind uint8

// The kinds of operation.
const (
	KindGet Kind = iota
	KindPut
	KindDelete
	// KindAcquire is a lease acquisition, or a lock request that was granted in its own response.
	KindAcquire
	KindRenew
	KindRelease
	KindRevoke
	// KindEnqueue is a lock request that was queued. It may be granted once, at any later time.
	KindEnqueue
	KindTransaction
	// KindList is one page. It proves absence and is atomic only if the prefix in Key contains a tag.
	KindList
	// KindWatch is the events that one watcher received, in order.
	KindWatch
	// KindHold is the interval from Call to Return in which a client believed that it held the lease with Token.
	KindHold
	kindCount
)

// String returns the kind's name.
func (k Kind) String() string {
	return [kindCount]string{
		"get", "put", "delete", "acquire", "renew", "release", "revoke", "enqueue", "transaction", "list", "watch", "hold",
	}[k]
}

// Outcome is what the client finally reported, after all retries. The numbers are part of the file format.
type Outcome uint8

// The outcomes of an operation.
const (
	OutcomeOK Outcome = iota
	OutcomeNotFound
	OutcomeConditionFailed
	OutcomeLeaseHeld
	OutcomeLeaseLost
	// OutcomeNotApplied is a definite failure that says nothing about the key. A read without an answer has it too.
	OutcomeNotApplied
	// OutcomeUnknown is a write that applies once, at any time after Call, or never.
	OutcomeUnknown
	outcomeCount
)

// String returns the outcome's name.
func (o Outcome) String() string {
	return [outcomeCount]string{"ok", "not found", "condition failed", "lease held", "lease lost", "not applied", "unknown"}[o]
}

// IsAnswer reports whether the outcome came from the key's state.
func (o Outcome) IsAnswer() bool { return o < OutcomeNotApplied }

// HashValue returns the hash that stands for value in a history. It is never 0, which means "not recorded".
func HashValue(value []byte) uint64 { return uint64(uint32(xxh3.Hash(value))) + 1 }

// Record is a key's state as a client saw it.
type Record struct {
	// Version is 0 if the key is absent.
	Version uint64
	// Value is the value's hash, or 0 if the response had no value.
	Value uint64
	// Token is 0 unless the key is a lease.
	Token uint64
}

// Operation is one call by a client, from its first attempt to its final outcome.
type Operation struct {
	// Key is the key or prefix. A transaction has any one of its keys here.
	Key string
	// Call and Return are measured from an origin that all clients share.
	Call, Return time.Duration
	Client       uint32
	Kind         Kind
	Outcome      Outcome
	IfAbsent     bool
	// ReservesKey marks a revocation that keeps the key from the next holder while the revoked one can rely on it.
	ReservesKey bool
	// IsFinal marks a read that was sent after the load had ended.
	IsFinal   bool
	IfVersion uint64
	// Token is the fencing token that the request presented.
	Token uint64
	// Value is the hash of the value to write. It is 0 for a renewal that keeps the value.
	Value uint64
	// Epoch is the epoch of the answer, or 0 if it is not known.
	Epoch uint64
	// Result is the record read, or the version written and the token granted.
	// For a failed condition or a held lease, its non-zero fields describe the record that rejected the write.
	Result Record
	// Detail is required for KindTransaction, KindList and KindWatch.
	Detail *Detail
}

// Detail holds the parts of an operation that involve several keys.
type Detail struct {
	// Conditions are a transaction's conditions, and FailedCondition is the index of the first false one.
	Conditions      []Condition
	FailedCondition uint64
	// Items are a transaction's operations, a page's records or a watch's events.
	Items []Item
	// StartAfter and HasMore bound a page.
	StartAfter string
	HasMore    bool
	// IsPrefix and SkipsRenewals are a watch's options.
	IsPrefix, SkipsRenewals bool
	// IsEstablished means that the watch was established by Call, so that it covers every write sent later.
	IsEstablished bool
	// AfterVersion and ThroughVersion, where not 0, bound the versions for which a watch claims to have every event.
	// They apply only to a watch on one key or within one tag.
	AfterVersion, ThroughVersion uint64
}

// Condition tests one key. Exactly one of Version, IsAbsent and Token is set.
type Condition struct {
	Key            string
	Version, Token uint64
	IsAbsent       bool
}

// Item is one key's part of a transaction, page or watch.
type Item struct {
	Key string
	// Kind is KindGet for a record read, else the change. An expiry is a KindRelease event.
	Kind Kind
	// Record is the record read or the event. For a transaction's write it has the value and the token presented.
	Record
}

// String describes the operation on one line.
func (o Operation) String() string {
	var text strings.Builder
	writeNumber := func(name string, number uint64) {
		if number != 0 {
			fmt.Fprintf(&text, " %s=%d", name, number)
		}
	}
	fmt.Fprintf(&text, "[%s, %s] client %d: %s %q", formatTime(o.Call), formatTime(o.Return), o.Client, o.Kind, o.Key)
	if o.IfAbsent {
		text.WriteString(" if_absent")
	}
	writeNumber("if_version", o.IfVersion)
	writeNumber("token", o.Token)
	writeNumber("value", o.Value)
	fmt.Fprintf(&text, " -> %s", o.Outcome)
	writeNumber("version", o.Result.Version)
	writeNumber("value", o.Result.Value)
	writeNumber("token", o.Result.Token)
	writeNumber("epoch", o.Epoch)
	if o.Detail != nil {
		for _, condition := range o.Detail.Conditions {
			fmt.Fprintf(&text, "; if %q version=%d token=%d", condition.Key, condition.Version, condition.Token)
		}
		for _, item := range o.Detail.Items {
			fmt.Fprintf(&text, "; %s %q", item.Kind, item.Key)
			writeNumber("version", item.Version)
			writeNumber("value", item.Value)
			writeNumber("token", item.Token)
		}
	}
	return text.String()
}

func formatTime(instant time.Duration) string {
	return fmt.Sprintf("%d.%06d", instant/time.Second, (instant%time.Second).Abs()/time.Microsecond)
}

// validate returns an error if the checkers cannot interpret the operation.
func (o *Operation) validate() error {
	if o.Kind >= kindCount || o.Outcome >= outcomeCount {
		return fmt.Errorf("operation on %q has undefined kind %d or outcome %d", o.Key, o.Kind, o.Outcome)
	}
	if o.Return < o.Call && o.Outcome.IsAnswer() {
		return fmt.Errorf("%s on %q returns at %v, before its call at %v", o.Kind, o.Key, o.Return, o.Call)
	}
	if o.Detail == nil {
		if o.Kind == KindTransaction || o.Kind == KindList || o.Kind == KindWatch {
			return fmt.Errorf("%s on %q has no detail", o.Kind, o.Key)
		}
		return nil
	}
	for _, item := range o.Detail.Items {
		if item.Kind > KindRevoke {
			return fmt.Errorf("%s on %q has an item of kind %d", o.Kind, o.Key, item.Kind)
		}
	}
	if o.Outcome == OutcomeConditionFailed && o.Detail.FailedCondition >= uint64(len(o.Detail.Conditions)) {
		return fmt.Errorf("%s on %q failed condition %d of %d", o.Kind, o.Key, o.Detail.FailedCondition, len(o.Detail.Conditions))
	}
	return nil
}
