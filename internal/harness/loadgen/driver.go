package loadgen

import (
	"errors"
	"math"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/history"
)

const holderName = "bench"

// Request is one operation of the load.
type Request struct {
	// Kind is KindGet, KindPut, KindAcquire or KindRenew.
	Kind  history.Kind
	Key   string
	Value []byte
	// Token is set for KindRenew, and TTL for KindAcquire.
	Token uint64
	TTL   time.Duration
	// With NeedsHandle, a successful KindAcquire sets Handle before it calls Callback.
	NeedsHandle bool
	Handle      *client.Lease
	// Callback is called once, within a bounded time, with a result or an error of package client. The request is valid
	// until then, and the result's value until Callback returns.
	Callback func(client.Result, error)
}

// Client is one worker's or scheduler's connection to the store under test.
type Client interface {
	// Start begins up to maxBatchLength requests without blocking. It does not keep the slice.
	Start(requests []*Request)
	Close() error
}

// Driver creates a Client. poller is the event loop from which the Client's requests start, or nil if there is none.
type Driver func(poller *client.Poller) (Client, error)

// NewDriver returns the Driver for epochkv's public client. Its clients use sourceIPs in turn.
func NewDriver(config client.Config, sourceIPs ...net.IP) Driver {
	getConfig := newConfigSource(config, sourceIPs)
	return func(poller *client.Poller) (Client, error) {
		config := getConfig()
		config.Poller = poller
		created, err := client.New(config)
		return nativeClient{created}, err
	}
}

// newConfigSource returns a function that returns the settings of the next client.
func newConfigSource(config client.Config, sourceIPs []net.IP) func() client.Config {
	config.MaxPendingRequests = math.MaxInt // The generator has its own bound.
	var clientCount atomic.Uint64
	return func() client.Config {
		next := config
		if len(sourceIPs) > 0 {
			ip, _ := netip.AddrFromSlice(sourceIPs[clientCount.Add(1)%uint64(len(sourceIPs))])
			next.SourceIP = ip.Unmap()
		}
		return next
	}
}

type nativeClient struct{ *client.Client }

var submissionPool = sync.Pool{New: func() any { return new([maxBatchLength]client.Submission) }}

func (c nativeClient) Start(requests []*Request) {
	submissions := submissionPool.Get().(*[maxBatchLength]client.Submission)
	defer submissionPool.Put(submissions)
	for index, request := range requests {
		submissions[index] = client.Submission{Operation: request.toOperation(), Callback: request.Callback}
	}
	c.StartAll(submissions[:len(requests)])
}

func (r *Request) toOperation() client.Operation {
	switch r.Kind {
	case history.KindGet:
		return client.OpGet(r.Key).BorrowValue()
	case history.KindRenew:
		return client.OpRenew(r.Key, r.Token, r.Value)
	case history.KindAcquire:
		return client.OpAcquire(r.Key, holderName, r.TTL, r.Value)
	default:
		return client.OpPut(r.Key, r.Value)
	}
}

// GetOutcome returns the history's outcome for an error of package client.
func GetOutcome(err error) history.Outcome {
	switch {
	case err == nil:
		return history.OutcomeOK
	case errors.Is(err, client.ErrUnknown):
		return history.OutcomeUnknown
	case errors.Is(err, client.ErrNotFound):
		return history.OutcomeNotFound
	case errors.Is(err, client.ErrConditionFailed):
		return history.OutcomeConditionFailed
	case errors.Is(err, client.ErrLeaseHeld):
		return history.OutcomeLeaseHeld
	case errors.Is(err, client.ErrLeaseLost):
		return history.OutcomeLeaseLost
	default:
		return history.OutcomeNotApplied
	}
}
