// Package gateway serves the Store service of api/service.proto over gRPC and HTTP.
// It forwards each call through a backend.Backend, so that it ends in the same handler as the native protocol.
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochkv/epochkv/internal/daemon/backend"
	"github.com/epochkv/epochkv/internal/daemon/pacedconn"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/limiter"
)

var (
	errOverloaded   = errors.New("overloaded")
	errShuttingDown = errors.New("the node is shutting down")
)

// Config holds the dependencies of a Gateway.
type Config struct {
	// Backend forwards the calls.
	Backend backend.Backend
	// Authenticate returns the identity of a call's sender, from the state of its connection, which is nil for plaintext.
	// If Authenticate is nil, every sender has every right.
	Authenticate func(state *tls.ConnectionState) (host.Caller, error)
	// Buffers bounds partly received requests and unread responses. nil selects the default bound.
	Buffers *limiter.Buffers
	// LateCallCount, if not nil, counts the calls that are rejected because the node lacks CPU time.
	LateCallCount *atomic.Uint64
	// GetCluster returns the node's cluster, or an error while it has none. If it is nil, the cluster's ID is 0.
	GetCluster func() (Cluster, error)
	// AllowsUnorderedWrites treats each write that has no permit as if it had the unorderedHeader.
	AllowsUnorderedWrites bool
	// WriteCounts, if not nil, counts the writes that need a permit.
	WriteCounts *WriteCounts
	// HeartbeatInterval is the longest silence of a waiting call. 0 selects the default.
	HeartbeatInterval time.Duration
	// CheckReady decides the answer of gRPC's health service.
	CheckReady func() error
	// Stopping, if not nil, ends when the node shuts down. It ends watches, observers and waits for locks.
	Stopping context.Context
	// Fallback serves the HTTP requests that are not under /v1/.
	Fallback http.Handler
}

// Gateway is an http.Handler, and creates the gRPC server of the same service.
type Gateway struct {
	config  Config
	service *service
	routes  map[string]route
	pools   callPools
	cluster clusterChecker
}

// New returns a Gateway. It holds no resources of its own.
func New(config Config) *Gateway {
	config.Stopping = cmp.Or(config.Stopping, context.Background())
	config.Buffers = cmp.Or(config.Buffers, limiter.NewBuffers(0))
	config.LateCallCount = cmp.Or(config.LateCallCount, new(atomic.Uint64))
	config.WriteCounts = cmp.Or(config.WriteCounts, new(WriteCounts))
	config.HeartbeatInterval = cmp.Or(config.HeartbeatInterval, defaultHeartbeatInterval)
	if config.GetCluster == nil {
		config.GetCluster = func() (Cluster, error) { return Cluster{}, nil }
	}
	g := &Gateway{config: config, routes: newRoutes(), pools: newCallPools()}
	g.cluster.getCluster = config.GetCluster
	g.service = &service{
		backend: config.Backend, stopping: config.Stopping, pools: g.pools, buffers: config.Buffers, lists: newListQueue(),
		fetching: semaphore.NewWeighted(maxFetchingBytes), sending: semaphore.NewWeighted(maxSendingBytes), cluster: &g.cluster,
	}
	return g
}

// connectionKey is for the net.Conn of an HTTP request.
type connectionKey struct{}

// WithConnection is the http.Server.ConnContext of a server that has a Gateway among its handlers.
func WithConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection)
}

// getHTTPConnection returns nil if the server does not use WithConnection.
func getHTTPConnection(ctx context.Context) net.Conn {
	connection, _ := ctx.Value(connectionKey{}).(net.Conn)
	return connection
}

// ServeHTTP dispatches without an http.ServeMux, which would clean the path and so change the key.
func (g *Gateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if !strings.HasPrefix(request.URL.Path, pathPrefix) {
		g.config.Fallback.ServeHTTP(writer, request)
		return
	}
	connection := getHTTPConnection(request.Context())
	arrival := newArrival(pacedconn.FindInput(connection))
	ctx := g.withSender(request.Context(), request.TLS, pacedconn.FindFlow(connection), arrival)
	err := g.serveAPI(ctx, writer, request)
	if mayBeProxyRetry(request) {
		err = coverEarlierAttempts(err)
	}
	if err != nil {
		writeFailure(writer, err)
	}
}

func newOverloadedError(cause error) error { return fmt.Errorf("%w: %w", errOverloaded, cause) }

// resizeForResponse makes account hold byteCount bytes. mayReject must be false for the outcome of a write,
// because a rejection tells the caller that nothing has applied.
func resizeForResponse(account *limiter.Account, byteCount int, mayReject bool) error {
	if !mayReject {
		account.ForceResize(byteCount)
		return nil
	}
	if err := account.Resize(byteCount); err != nil {
		return newOverloadedError(err)
	}
	return nil
}
