// Package trace defines what one recorder process sent and received, and the files that store it.
package trace

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
)

// Time is the monotonic time since the recorder's start. Times of different traces are not comparable.
type Time = time.Duration

// Kind is the type of a request.
type Kind string

// The kinds of request.
const (
	Get         Kind = "get"
	Put         Kind = "put"
	Delete      Kind = "delete"
	Transaction Kind = "transaction"
	List        Kind = "list"
	Acquire     Kind = "acquire"
	Renew       Kind = "renew"
	Release     Kind = "release"
	// Revoke ends a lease without sending a token. The request's Token is that of the key's latest grant.
	Revoke Kind = "revoke"
	// ResetFence removes the fence of Key.
	ResetFence Kind = "reset-fence"
	// Enqueue joins the queue of a lock, and does not wait for the grant.
	Enqueue Kind = "enqueue"
	// Lock waits for a lease, as Lock and Campaign do.
	Lock Kind = "lock"
	// Hold is the life of a lease handle. Its outcome is LeaseLost if the handle ended before its release.
	Hold Kind = "hold"
	// Delivery is a watcher's wait for the event of an acknowledged write.
	Delivery Kind = "delivery"
	// Administer is a move, split or drain. Key has the arguments of the command.
	Administer Kind = "administer"
)

// Outcome is the class of a result.
type Outcome string

// The outcomes.
const (
	OK              Outcome = "ok"
	NotFound        Outcome = "not-found"
	ConditionFailed Outcome = "condition-failed"
	LeaseHeld       Outcome = "lease-held"
	LeaseLost       Outcome = "lease-lost"
	NeverApplied    Outcome = "never-applied"
	HistoryLost     Outcome = "history-lost"
	// Rejected means that this attempt has not applied and never will.
	Rejected Outcome = "refused"
	// Unknown means that a write may have applied, or may still apply.
	Unknown Outcome = "unknown"
	// Unexpected is a result that the documentation excludes for the request.
	Unexpected Outcome = "unexpected"
)

// IsFinal reports whether the outcome is the owner's answer.
func (o Outcome) IsFinal() bool { return o != Rejected && o != Unknown && o != Unexpected }

// Fence is a token of a lease key, as a condition presents it or as a key remembers it.
type Fence struct {
	LeaseKey string
	Token    uint64
}

// Condition tests one key. At most one of Version, IsAbsent, Token and Fence is set.
type Condition struct {
	Key      string
	Version  uint64 `json:",omitzero"`
	IsAbsent bool   `json:",omitzero"`
	Token    uint64 `json:",omitzero"`
	Fence    Fence  `json:",omitzero"`
}

// Step is a Get, Put or Delete in a transaction.
type Step struct {
	Kind  Kind
	Key   string
	Value string `json:",omitzero"`
}

// Request is what a client sent. No two writes have the same Value, and no two acquisitions the same Holder.
type Request struct {
	Kind Kind
	// Key is the prefix of a List, and any key of a Transaction.
	Key            string
	Value          string        `json:",omitzero"`
	IfVersion      uint64        `json:",omitzero"`
	IfAbsent       bool          `json:",omitzero"`
	Token          uint64        `json:",omitzero"`
	Holder         string        `json:",omitzero"`
	TTL            time.Duration `json:",omitzero"`
	Conditions     []Condition   `json:",omitzero"`
	Steps          []Step        `json:",omitzero"`
	IdempotencyKey string        `json:",omitzero"`
	// OldEpoch is set if the request was sent under that epoch on purpose.
	OldEpoch uint64 `json:",omitzero"`
}

// GetSteps returns the steps of a transaction, or the request itself as one step.
func (r *Request) GetSteps() []Step {
	if r.Kind == Transaction {
		return r.Steps
	}
	return []Step{{Kind: r.Kind, Key: r.Key, Value: r.Value}}
}

// IsWrite reports whether the request can change a key or its fence.
func (r *Request) IsWrite() bool {
	for _, step := range r.GetSteps() {
		switch step.Kind {
		case Put, Delete, Acquire, Renew, Release, Revoke, Enqueue, Lock, ResetFence:
			return true
		}
	}
	return r.HasFence()
}

// HasFence reports whether a condition of the request presents a token to a fence.
func (r *Request) HasFence() bool {
	return slices.ContainsFunc(r.Conditions, func(condition Condition) bool { return condition.Fence.Token != 0 })
}

// Record is the state of a key, or the result of a write.
type Record struct {
	Key     string `json:",omitzero"`
	Value   string `json:",omitzero"`
	Version uint64 `json:",omitzero"`
	Token   uint64 `json:",omitzero"`
	Holder  string `json:",omitzero"`
}

// Result is what a client received.
type Result struct {
	Outcome Outcome
	Record  Record   `json:",omitzero"`
	Records []Record `json:",omitzero"`
	Epoch   uint64   `json:",omitzero"`
	// FailedCondition is the index of a transaction's first false condition.
	FailedCondition int `json:",omitzero"`
	// IsPartial means that the interface reports neither Records nor the cause of a failed condition.
	IsPartial bool `json:",omitzero"`
	// IsOverload means that the outcome is Rejected, and that the documentation tells the caller to retry later.
	IsOverload bool `json:",omitzero"`
	// Validity is the time, from the operation's Call, for which the holder may rely on the lease.
	Validity time.Duration `json:",omitzero"`
	Error    string        `json:",omitzero"`
	Cursor   string        `json:"-"`
}

// ResolutionTimeout is the timeout of each Resolve. An earlier Unknown means that the outcome has expired.
const ResolutionTimeout = 7500 * time.Millisecond

// Operation is one call of a client.
type Operation struct {
	// ID is shared by a write, its repetitions under an idempotency key, and the calls that resolve it.
	ID uint64
	// BatchID is shared by the operations of a batch, which return together. It is 0 for a single call.
	BatchID uint64 `json:",omitzero"`
	// Client names the interface and, for the Go client, the instance.
	Client string
	// Gateway is the machine that the call depends on, if it uses HTTP or gRPC.
	Gateway      string `json:",omitzero"`
	Call, Return Time
	// StreamStart is when the stream of a Delivery was requested, or the start of the last write that it has delivered.
	StreamStart Time `json:",omitzero"`
	// ReaderStall is the time for which the recorder did not read that stream, on purpose, after opening it.
	ReaderStall time.Duration `json:",omitzero"`
	// ResponseTimes has the time at which a Delivery read each response. It distinguishes a silent stream from a backlog.
	ResponseTimes []Time `json:",omitzero"`
	// IsBounded means that promise 5 applies: the call had the default timeout, and no faulty proxy.
	IsBounded bool `json:",omitzero"`
	// IsResolution means that the call is a Resolve with a timeout of ResolutionTimeout.
	IsResolution bool `json:",omitzero"`
	// OverloadCount is the number of results with IsOverload after which the recorder repeated the call.
	OverloadCount int `json:",omitzero"`
	// OmittedReadCount is the number of reads of a hot key that the recorder has omitted since the previous recorded one.
	OmittedReadCount int `json:",omitzero"`
	Request          Request
	Result           Result
}

// Event is one change that a watcher received. Type is the name in the API without its prefix, such as PUT.
type Event struct {
	Type     string
	Record   Record
	Received Time
}

// Watch is a sequence of streams, each of which resumed from the cursor of the one before.
type Watch struct {
	Key      string
	IsPrefix bool
	// Started is when the first stream was established, or when the list returned.
	Started    Time
	IsFromList bool
	Listed     []Record
	Events     []Event
	Outcome    Outcome
}

// Observation is the sequence of leaders that one observer of an election received.
type Observation struct {
	Key     string
	Leaders []Record
}

// Partition is one element of the output of "epochkv partition list".
type Partition struct {
	ID      string   `json:"partition"`
	Epoch   uint64   `json:"epoch,string"`
	Owner   string   `json:"owner"`
	Members []string `json:"members"`
	// FirstHash and LastHash have 16 hexadecimal digits.
	FirstHash string `json:"first_hash"`
	LastHash  string `json:"last_hash"`
}

// MayContain reports whether the partition has the {tag} of key, or key is a prefix without a tag.
func (p Partition) MayContain(key string) bool {
	tag := GetTag(key)
	hash := HashTag(tag)
	return tag == "" || p.FirstHash <= hash && hash <= p.LastHash
}

// Status is the controller's view at one time.
type Status struct {
	Time       Time
	IsHealthy  bool
	Problems   []string
	Partitions []Partition
	// ControllerCount is the number of controller members, whether or not they work.
	ControllerCount int
}

// Header describes a recorder.
type Header struct {
	Machine string
	// Start is the wall-clock time of Time 0. It serves only to align the trace with a fault log.
	Start time.Time
}

// Trace is everything that one recorder saw. Operations are in the order of their completion.
type Trace struct {
	Header       Header
	Operations   []*Operation
	Watches      []*Watch
	Observations []*Observation
	Statuses     []*Status
}

// LeaseDirectory is part of every key that belongs to a lease. All other keys are registers.
const LeaseDirectory = "/leases/"

// IsLeaseKey reports whether key is a lease, or a key that a lease protects.
func IsLeaseKey(key string) bool { return strings.Contains(key, LeaseDirectory) }

// GetTag returns the {tag} of key without its braces, or "" if it has none.
func GetTag(key string) string {
	_, rest, _ := strings.Cut(key, "{")
	tag, _, _ := strings.Cut(rest, "}")
	return tag
}

// HashTag returns the hash that selects the partition of tag, in the form of Partition.FirstHash.
func HashTag(tag string) string { return fmt.Sprintf("%016x", xxh3.HashString(tag)) }
