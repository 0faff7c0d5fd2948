package workload

import (
	"errors"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/history"
	"github.com/epochkv/epochkv/internal/transport"
)

const (
	// unpolledClientCount is the number of clients in a process that read with goroutines. Further ones share event loops.
	unpolledClientCount = 4
	// pollInterval keeps the generator's threads out of epoll_wait under load. On one machine the server's send would
	// otherwise pay for waking them, which a remote client does not cost it. It adds half as much to the mean latency.
	pollInterval = 100 * time.Microsecond
)

// Request is one operation of the load.
type Request struct {
	// Kind is KindGet, KindPut, KindAcquire or KindRenew.
	Kind  history.Kind
	Key   string
	Value []byte
	// Token is set for KindRenew, and TTL for KindAcquire.
	Token uint64
	TTL   time.Duration
	// Callback is called once, within a bounded time, with a result or an error of package client. The request is valid until then.
	Callback func(client.Result, error)
}

// Client is one worker's or scheduler's connection to the store under test.
type Client interface {
	// Start begins requests without blocking. It does not keep the slice.
	Start(requests []*Request)
	Close() error
}

// Driver creates a Client.
type Driver func() (Client, error)

// NewDriver returns the Driver for epochkv's public client.
func NewDriver(config client.Config) Driver {
	config.MaxPendingRequests = math.MaxInt // The generator has its own bound.
	// The event loops end with the process.
	getPoller := sync.OnceValues(func() (*client.Poller, error) {
		return client.NewPoller(max(1, runtime.GOMAXPROCS(0)/2), pollInterval)
	})
	var clientCount atomic.Int64
	return func() (_ Client, err error) {
		config := config
		if transport.CanPoll && clientCount.Add(1) > unpolledClientCount {
			if config.Poller, err = getPoller(); err != nil {
				return nil, err
			}
		}
		created, err := client.New(config)
		return nativeClient{created}, err
	}
}

type nativeClient struct{ *client.Client }

func (c nativeClient) Start(requests []*Request) {
	if len(requests) == 1 {
		c.Client.Start(requests[0].toOperation(), requests[0].Callback)
		return
	}
	submissions := make([]client.Submission, 0, maxBatchLength)
	for _, request := range requests {
		submissions = append(submissions, client.Submission{Operation: request.toOperation(), Callback: request.Callback})
	}
	c.StartAll(submissions)
}

func (r *Request) toOperation() client.Operation {
	switch r.Kind {
	case history.KindGet:
		return client.OpGet(r.Key)
	case history.KindRenew:
		return client.OpRenew(r.Key, r.Token, r.Value)
	case history.KindAcquire:
		return client.OpAcquire(r.Key, "bench", r.TTL, r.Value)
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
