// Package admin sends administrative calls to a cluster's controller.
package admin

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/frame"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// attemptTimeout bounds one exchange, so that a paused process does not use up the caller's deadline.
	// Call starts with firstAttemptTimeout, and doubles it for an address that has timed out.
	attemptTimeout      = 4 * time.Second
	firstAttemptTimeout = 500 * time.Millisecond
	retryDelay          = 20 * time.Millisecond
	maxRetryDelay       = 250 * time.Millisecond
	// maxReplyBytes is above the client frame limit because a reply can list every partition.
	maxReplyBytes = 64 << 20
)

// Errors with which Call gives up.
var (
	// ErrNoLeader means that a controller member answered, but not as the leader.
	ErrNoLeader = errors.New("the controller has no leader")
	// ErrUnreachable means that no controller member answered.
	ErrUnreachable = errors.New("no controller member answers")
)

var (
	errNoListener  = errors.New("is the cluster running?")
	errWrongServer = errors.New("wrong server")
)

// RejectedError is a definite rejection of a call.
type RejectedError struct {
	Status api.Status
	Reason string
}

func (e *RejectedError) Error() string { return e.Reason }

// authenticationError is a failed handshake with one process. Others may still accept the call.
type authenticationError struct{ error }

// RedirectError is the answer of a process that is not the controller's leader.
type RedirectError struct {
	// Addresses holds the leader's address if a controller member knows it, or the members' if a node answered.
	Addresses []string
	// IsFromNode is set if a storage node answered.
	IsFromNode bool
}

func (e *RedirectError) Error() string {
	if e.IsFromNode {
		return fmt.Sprintf("it is a storage node, whose controllers are %q", e.Addresses)
	}
	return "it is not the controller's leader"
}

// Config tells a Client where the cluster is. It needs at least one address.
type Config struct {
	// Endpoints are addresses of nodes, which are asked for the controller's addresses.
	Endpoints []string
	// Controllers are addresses of controller members.
	Controllers []string
	// GetClusterID, if set, names the cluster. Calls wait while it returns an error. Without it, or if it returns 0,
	// the first answer names the cluster. A process of any other cluster counts as unreachable.
	GetClusterID func() (uint64, error)
	// TLS enables TLS if it is not nil.
	TLS *tls.Config
	// FailFast makes Call give up at once if every known address refuses the TCP connection. It suits short-lived
	// commands, and is off by default so that a caller can wait for a cluster that is starting.
	FailFast bool
	// DialsOnlyEndpoints lets a node of Endpoints relay every call, for a caller that cannot reach the controller.
	DialsOnlyEndpoints bool
	// IsRelay is set in a node that calls Relay.
	IsRelay bool
}

// Client holds no connection between calls. It is safe for concurrent use.
type Client struct {
	dialer             transport.Dialer
	failsFast          bool
	getPinnedClusterID func() (uint64, error)
	// clusterID is 0 until it is known, and then never changes.
	clusterID atomic.Uint64
	// relayEndpoints is empty without Config.DialsOnlyEndpoints. relayIndex selects one of them.
	relayEndpoints []string
	relayIndex     atomic.Int32
	// nodeAddress is that of the last node that has answered, or nil.
	nodeAddress atomic.Pointer[string]

	mutex sync.Mutex
	// addresses starts with the most promising address.
	addresses []string
}

// New returns a Client. It does no I/O.
func New(config Config) *Client {
	c := &Client{
		dialer:             transport.Dialer{TLS: config.TLS, Rotation: &transport.Rotation{}, IsRelay: config.IsRelay},
		getPinnedClusterID: config.GetClusterID,
		failsFast:          config.FailFast,
		addresses:          slices.Concat(config.Controllers, config.Endpoints),
	}
	if config.DialsOnlyEndpoints {
		c.relayEndpoints = config.Endpoints
	}
	return c
}

// Call sends request to the controller's leader, retrying until ctx ends. The error is a *RejectedError, or wraps
// ErrNoLeader or ErrUnreachable, and ctx's error if ctx ended. It keeps the leader's fencing token in request, for later polls.
func (c *Client) Call(ctx context.Context, request *wire.AdminRequest) (*wire.AdminReply, error) {
	request.IsFenced = true
	search := &leaderSearch{client: c, request: request, timeoutCounts: map[string]int{}, failures: map[string]error{}}
	for delay := retryDelay; ; delay = min(2*delay, maxRetryDelay) {
		if reply, err := search.tryEachAddress(ctx); reply != nil || err != nil {
			return reply, err
		}
		if search.denial != nil && !search.hasListener {
			return nil, &RejectedError{Status: api.Status_STATUS_PERMISSION_DENIED, Reason: search.denial.Error()}
		}
		if c.failsFast && !search.hasListener && ctx.Err() == nil {
			return nil, search.describeFailure(errNoListener)
		}
		if err := sleep(ctx, delay); err != nil {
			return nil, search.describeFailure(err)
		}
	}
}

// CallMember sends request once to the process at address. Its error is a *RejectedError, a *RedirectError, or
// a failure after which the call may have taken effect.
func (c *Client) CallMember(ctx context.Context, address string, request *wire.AdminRequest) (*wire.AdminReply, error) {
	value, err := request.MarshalVT()
	if err != nil {
		return nil, err
	}
	exchange := c.exchangeWithFallback
	if len(c.relayEndpoints) > 0 {
		exchange = c.exchangeThroughEndpoint
	}
	response, err := exchange(ctx, address, &api.Request{CallId: 1, Operation: api.Operation_OPERATION_ADMIN, Value: value})
	if explained := transport.ExplainAuthenticationFailure(err); explained != nil {
		return nil, &authenticationError{explained}
	}
	if err != nil {
		return nil, err
	}
	addresses := strings.FieldsFunc(response.Message, func(character rune) bool { return character == ',' })
	switch {
	case response.Status == api.Status_STATUS_REDIRECT:
		return nil, &RedirectError{Addresses: addresses}
	case response.Status == api.Status_STATUS_OVERLOADED:
		return nil, fmt.Errorf("the process is not ready, or overloaded: %s", response.Message)
	case response.Status != api.Status_STATUS_OK:
		return nil, &RejectedError{Status: response.Status, Reason: response.Message}
	case len(response.Value) == 0 && len(addresses) > 0:
		c.nodeAddress.Store(&address)
		return nil, &RedirectError{Addresses: addresses, IsFromNode: true}
	}
	reply := &wire.AdminReply{}
	if err := reply.UnmarshalVT(response.Value); err != nil {
		return nil, fmt.Errorf("decoding the reply: %w", err)
	}
	return reply, nil
}

// exchangeInCluster is exchange for a process of the Client's cluster, or of none. Any other yields errWrongServer.
func (c *Client) exchangeInCluster(ctx context.Context, address string, request *api.Request) (*api.Response, error) {
	if c.clusterID.Load() == 0 && c.getPinnedClusterID != nil {
		pinnedID, err := c.getPinnedClusterID()
		if err != nil {
			return nil, err
		}
		c.clusterID.CompareAndSwap(0, pinnedID)
	}
	request.ClusterId = c.clusterID.Load() // Another cluster's controller rejects the request.
	response, err := c.exchange(ctx, address, request)
	if err != nil || response.ClusterId == 0 {
		return response, err
	}
	c.clusterID.CompareAndSwap(0, response.ClusterId)
	if expectedID := c.clusterID.Load(); response.ClusterId != expectedID {
		return nil, fmt.Errorf("%w: it is in cluster %016x, expected %016x", errWrongServer, response.ClusterId, expectedID)
	}
	return response, nil
}

func (c *Client) exchange(ctx context.Context, address string, request *api.Request) (*api.Response, error) {
	connection, err := c.dialer.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	if _, err := connection.Write(frame.AppendMessage(nil, request)); err != nil {
		return nil, err
	}
	response, err := transport.ReadResponse(frame.NewReader(connection, maxReplyBytes))
	if err != nil && ctx.Err() != nil {
		return nil, fmt.Errorf("no answer: %w", ctx.Err())
	}
	return response, err
}

// findUntried returns the most promising address that is not in isTried.
func (c *Client) findUntried(isTried map[string]bool) (string, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.addresses, func(address string) bool { return !isTried[address] })
	if index < 0 {
		return "", false
	}
	return c.addresses[index], true
}

// reorder moves or adds addresses to the start of the list, or to its end.
func (c *Client) reorder(toStart bool, addresses ...string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	others := slices.DeleteFunc(c.addresses, func(address string) bool { return slices.Contains(addresses, address) })
	if toStart {
		c.addresses = slices.Concat(addresses, others)
	} else {
		c.addresses = slices.Concat(others, addresses)
	}
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}
