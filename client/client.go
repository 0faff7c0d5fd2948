// Package client is the Go client of epochkv: keys, leases, locks, elections, transactions, lists and watches.
//
// A Client sends each request straight to the owner of its key, and retries it through failovers, moves and splits
// until it has an answer or its time is up. No write applies twice. A write that fails has certainly not applied,
// unless its error matches ErrUnknown.
//
// Keys are strings of any bytes. Keys with the same {tag} share a partition, and so can share a transaction.
package client

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"

	"github.com/epochkv/epochkv/internal/clientcore"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/datagram"
)

// Defaults for Config.
const (
	DefaultRequestTimeout     = 15 * time.Second
	DefaultMaxPendingRequests = 1 << 17
)

// Config holds the settings of a Client. Only Endpoints is required.
type Config struct {
	// Endpoints lists the host:port addresses of any storage nodes. The Client finds the others through them.
	Endpoints []string
	// ClusterID names the cluster, as `epochkv status` prints it in hexadecimal. If it is 0, the first node that answers
	// names it. The Client treats a node of any other cluster as unreachable, unless a restore has declared that cluster
	// the successor of this one.
	ClusterID uint64
	// GetClusterID replaces ClusterID for a program that learns the ID after New. Operations wait while it returns an
	// error, and it is not called again after a success. It must return quickly, and must not call the Client.
	GetClusterID func() (uint64, error)
	// TLS enables TLS if it is not nil. LoadTLS returns one.
	TLS *tls.Config
	// RequestTimeout limits an operation, retries included, whose context has no deadline.
	// It does not limit Lock, Campaign or the wait for a watch's events. 0 means DefaultRequestTimeout.
	RequestTimeout time.Duration
	// MaxPendingRequests bounds the unfinished operations. Further ones fail with ErrTooManyRequests, except that
	// renewals may exceed it by a quarter, and those of Lease handles are exempt. 0 means DefaultMaxPendingRequests.
	MaxPendingRequests int
	// MaxQueueDelay makes an operation fail with ErrTooManyRequests, without any effect, once it has waited that long for
	// an overloaded node. Renewals and releases are exempt. With 0, operations wait until their deadlines.
	MaxQueueDelay time.Duration
	// SingleConnection keeps one connection, to one of Endpoints, whose node forwards every request to its owner.
	// It sends nothing over UDP, saves connections, and works where only Endpoints is reachable. It is off by default because each request
	// then takes a second round trip and CPU time on a second node. See journal/client-retries.md.
	SingleConnection bool
	// FailFast returns ErrUnavailable at once if no endpoint accepts the first connection. It suits short-lived
	// commands. It is off by default so that a service can start before its cluster. See journal/client-retries.md.
	FailFast bool
	// OrdersWrites keeps an unknown write from overwriting a later one even after the process has exited. It applies to
	// Execute, Commit, the methods for one key, those of a Lease and bulk removals, and suits short-lived commands. It is off by
	// default because such a write can need a second round trip, and can starve on a contended key. See journal/write-order-audit.md.
	OrdersWrites bool
	// TCPOnly keeps all requests off UDP and uses no ticket, at the cost of a connection and a TLS handshake with each
	// owner. A network that blocks UDP does not need it.
	TCPOnly bool
	// SourceIP, if valid, is the local address of the Client's sockets. A Client takes one UDP port, of which Linux has
	// 28,000 for each address.
	SourceIP netip.Addr
	// Poller, if not nil, reads the Client's connections and runs its callbacks. It is off by default because it
	// gains nothing for a few Clients. See journal/event-loop.md.
	Poller *Poller
	// ConnectLocally is for a Client in a node's own process. It returns a connection to the node at address, or nil
	// if the Client is to dial that.
	ConnectLocally func(address string) net.Conn
	// GetWriteInterval, if set, returns the time for which a request waits for others to the same node. It is
	// for a proxy that knows how many callers it has. It must return quickly. See journal/gateway-speed.md.
	GetWriteInterval func() time.Duration
	// SharesValues lets concurrent reads of one key return the same large value, instead of a copy each. It is for a
	// proxy, which modifies no value.
	SharesValues bool
}

// Client is a connection to a cluster. It is safe for concurrent use.
type Client struct {
	*driver
	identity       *identity
	requestTimeout time.Duration
	maxQueueDelay  time.Duration
	ordersWrites   bool
	maxPending     int
	// pendingCount counts the unfinished operations. The driver's mutex guards it.
	pendingCount int
}

// New returns a Client. It connects on first use, so New fails only for a bad config.
func New(config Config) (*Client, error) {
	if err := config.validate(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // It never returns an error.
	if config.ClusterID != 0 {
		config.GetClusterID = func() (uint64, error) { return config.ClusterID, nil }
	}
	own := &identity{}
	dialer := transport.Dialer{
		TLS: own.observeHandshakes(config.TLS), UserTimeout: dialTimeout, ConnectTimeout: connectTimeout,
		SourceIP: config.SourceIP, WantsTicket: !config.TCPOnly,
		Rotation: &transport.Rotation{}, ConnectLocally: config.ConnectLocally,
	}
	c := &Client{
		driver: newDriver(dialer, config.Poller, clientcore.Config{
			Endpoints:        config.Endpoints,
			GetClusterID:     config.GetClusterID,
			GetIdentity:      own.getName,
			Random:           rand.New(rand.NewChaCha8(seed)),
			SingleConnection: config.SingleConnection,
			FailsFast:        config.FailFast,
			SharesValues:     config.SharesValues,
			OrdersWrites:     config.OrdersWrites,
		}),
		identity:       own,
		requestTimeout: cmp.Or(config.RequestTimeout, DefaultRequestTimeout),
		ordersWrites:   config.OrdersWrites,
		maxQueueDelay:  config.MaxQueueDelay,
		maxPending:     cmp.Or(config.MaxPendingRequests, DefaultMaxPendingRequests),
	}
	c.getWriteInterval = config.GetWriteInterval
	c.paths.AvoidsPackets = config.SingleConnection || !datagram.IsSupported
	return c, nil
}

func (c Config) validate() error {
	switch {
	case len(c.Endpoints) == 0:
		return errors.New("config.Endpoints is empty")
	case c.ClusterID != 0 && c.GetClusterID != nil:
		return errors.New("config.ClusterID and config.GetClusterID are both set")
	case c.RequestTimeout < 0:
		return fmt.Errorf("config.RequestTimeout %v is negative", c.RequestTimeout)
	case c.MaxQueueDelay < 0:
		return fmt.Errorf("config.MaxQueueDelay %v is negative", c.MaxQueueDelay)
	case c.MaxPendingRequests < 0:
		return fmt.Errorf("config.MaxPendingRequests %d is negative", c.MaxPendingRequests)
	}
	for _, endpoint := range c.Endpoints {
		if _, _, err := net.SplitHostPort(endpoint); err != nil {
			return fmt.Errorf("endpoint %q is not host:port", endpoint)
		}
	}
	return nil
}

// Close ends all operations, lease handles and watches with ErrClosed, and closes the connections.
// It releases no lease: those expire. It first waits for cancelled acquisitions, as LeaseOptions.WithdrawalTimeout describes.
// It always returns nil.
func (c *Client) Close() error {
	c.waitForWithdrawals()
	c.close()
	return nil
}

// getTimeout returns the limit that the core applies to an operation under ctx.
func (c *Client) getTimeout(ctx context.Context) time.Duration {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return 0
	}
	return c.requestTimeout
}

// limitContext adds RequestTimeout to a context that has no deadline.
func (c *Client) limitContext(ctx context.Context) (context.Context, context.CancelFunc) {
	if timeout := c.getTimeout(ctx); timeout > 0 {
		return context.WithTimeout(ctx, timeout)
	}
	return ctx, func() {}
}

// await waits for a signal on done. If ctx ends first, it calls cancel with the mutex held, which must lead to one.
func (c *Client) await(ctx context.Context, done <-chan struct{}, getCause func(context.Context) error, cancel func(cause error)) {
	if ctx.Done() == nil {
		<-done // It costs less than a select.
		return
	}
	select {
	case <-done:
	case <-ctx.Done():
		cause := getCause(ctx)
		c.lock()
		cancel(cause)
		c.unlock()
		<-done
	}
}
