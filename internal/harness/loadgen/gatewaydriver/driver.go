// Package gatewaydriver sends the load of package loadgen through gRPC or HTTP.
//
// Each client has its own connection to one node, and obeys that node's pushback: until the delay has passed, its reads
// fail without being sent, and its writes wait.
package gatewaydriver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/history"
	"github.com/epochkv/epochkv/internal/harness/loadgen"
)

// defaultPushback follows a failure that names no delay.
const defaultPushback = 100 * time.Millisecond

// Config holds the settings of all clients of a Driver.
type Config struct {
	// Addresses lists the nodes' HTTP addresses. It must not be empty.
	Addresses []string
	TLS       *tls.Config
	// Timeout limits an operation, retries included.
	Timeout time.Duration
}

// connection sends attempts to one node. It dials on first use.
type connection interface {
	// send returns a *rejection if the node has reported a failure. With any other error, the outcome is unknown.
	send(ctx context.Context, request attempt) (*api.Entry, error)
	close()
}

// rejection is a failure that a node has reported.
type rejection struct {
	failure *api.Failure
	// pushback is the delay that the node asks for, or 0.
	pushback time.Duration
}

func (r *rejection) Error() string {
	return fmt.Sprintf("%v: %s", r.failure.GetReason(), r.failure.GetMessage())
}

// Unwrap returns the matching error of package client.
func (r *rejection) Unwrap() error {
	switch r.failure.GetReason() {
	case api.Failure_OUTCOME_UNKNOWN, api.Failure_REASON_UNSPECIFIED:
		return client.ErrUnknown
	case api.Failure_UNAVAILABLE, api.Failure_OVERLOADED:
		return client.ErrUnavailable
	case api.Failure_NOT_FOUND:
		return client.ErrNotFound
	case api.Failure_CONDITION_FAILED:
		return client.ErrConditionFailed
	case api.Failure_LEASE_HELD:
		return client.ErrLeaseHeld
	case api.Failure_LEASE_LOST:
		return client.ErrLeaseLost
	default:
		return nil
	}
}

var errPushback = errors.New("not sent: the node has asked for a delay")

func newDriver(config Config, maxCallCount int64, connect func(address string) connection) loadgen.Driver {
	var clientCount atomic.Uint32
	clientCount.Store(rand.Uint32N(uint32(len(config.Addresses))))
	return func(*client.Poller) (loadgen.Client, error) {
		c := &gatewayClient{timeout: config.Timeout, calls: semaphore.NewWeighted(maxCallCount)}
		c.nodeIndex.Store(clientCount.Add(1))
		for _, address := range config.Addresses {
			c.connections = append(c.connections, connect(address))
		}
		return c, nil
	}
}

type gatewayClient struct {
	timeout     time.Duration
	calls       *semaphore.Weighted
	connections []connection
	// nodeIndex selects the connection in use. It advances when that fails.
	nodeIndex atomic.Uint32
	// Reads and writes have separate delays, so that a rejected read holds back no renewal.
	readPushback, writePushback pushback
	// renewedVersions maps the key of each lease to the version of its last renewal.
	renewedVersions sync.Map
}

// pushback is the time before which nothing is sent.
type pushback struct{ end atomic.Pointer[time.Time] }

// start adds up to a quarter to delay, so that clients that were rejected together do not return together.
func (p *pushback) start(delay time.Duration) {
	p.end.Store(new(time.Now().Add(delay + rand.N(delay/4))))
}

func (p *pushback) getRemaining() time.Duration {
	if end := p.end.Load(); end != nil {
		return max(0, time.Until(*end))
	}
	return 0
}

func (c *gatewayClient) Start(requests []*loadgen.Request) {
	for _, request := range requests {
		if request.Kind == history.KindGet && c.readPushback.getRemaining() > 0 {
			request.Callback(client.Result{}, errPushback)
			continue
		}
		go func() {
			entry, err := c.execute(request)
			record := client.Record{Key: request.Key, Value: entry.GetValue(), Version: entry.GetVersion(), Token: entry.GetToken()}
			request.Callback(client.Result{Epoch: entry.GetEpoch(), Record: record}, err)
		}()
	}
}

func (c *gatewayClient) execute(request *loadgen.Request) (*api.Entry, error) {
	ctx, cancel := context.WithTimeout(context.Background(), c.timeout)
	defer cancel()
	if err := c.calls.Acquire(ctx, 1); err != nil {
		return nil, fmt.Errorf("not sent: waiting for earlier calls: %w", err)
	}
	defer c.calls.Release(1)
	if request.Kind == history.KindGet {
		return c.executeRead(ctx, request)
	}
	return c.executeWrite(ctx, request)
}

func (c *gatewayClient) executeRead(ctx context.Context, request *loadgen.Request) (*api.Entry, error) {
	if c.readPushback.getRemaining() > 0 {
		return nil, errPushback
	}
	entry, err := c.sendAttempt(ctx, attempt{Request: request}, &c.readPushback)
	if errors.Is(err, client.ErrUnknown) {
		return nil, fmt.Errorf("%w: %s", client.ErrUnavailable, err.Error()) // A read has no effect.
	}
	return entry, err
}

// executeWrite repeats only an attempt that has certainly not applied, so it needs no idempotency key.
func (c *gatewayClient) executeWrite(ctx context.Context, request *loadgen.Request) (*api.Entry, error) {
	deadline, _ := ctx.Deadline()
	next := attempt{Request: request}
	if request.Kind == history.KindRenew && request.Value != nil {
		version, _ := c.renewedVersions.LoadOrStore(request.Key, request.Token)
		next.ifVersion = max(version.(uint64), request.Token)
	}
	for err := errPushback; ; {
		delay := c.writePushback.getRemaining()
		if delay >= time.Until(deadline) {
			return nil, err
		}
		time.Sleep(delay)
		var entry *api.Entry
		entry, err = c.sendAttempt(ctx, next, &c.writePushback)
		if err == nil && next.ifVersion != 0 {
			c.renewedVersions.Store(request.Key, entry.Version)
		}
		if !errors.Is(err, client.ErrUnavailable) && !next.updateProof(err) {
			return entry, err
		}
	}
}

func (c *gatewayClient) sendAttempt(ctx context.Context, request attempt, delay *pushback) (*api.Entry, error) {
	index := c.nodeIndex.Load()
	entry, err := c.connections[index%uint32(len(c.connections))].send(ctx, request)
	switch rejected, isRejection := errors.AsType[*rejection](err); {
	case err == nil:
	case !isRejection:
		c.nodeIndex.CompareAndSwap(index, index+1)
		delay.start(defaultPushback)
		return nil, fmt.Errorf("%w: %w", client.ErrUnknown, err)
	case rejected.pushback > 0:
		delay.start(rejected.pushback)
	case errors.Is(err, client.ErrUnavailable):
		delay.start(defaultPushback)
	}
	return entry, err
}

func (c *gatewayClient) Close() error {
	for _, node := range c.connections {
		node.close()
	}
	return nil
}
