// Package gateway serves the Store service of api/service.proto over gRPC and HTTP.
// It forwards each call through the Go client, so that it ends in the same handler as the native protocol.
package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/host"
)

// maxBufferedBytes bounds the requests of all unfinished calls together.
const maxBufferedBytes = 256 << 20

var errOverloaded = errors.New("overloaded")

// Config holds the dependencies of a Gateway.
type Config struct {
	// Client forwards the calls. It has every right, so the Gateway authorizes each call first.
	Client *client.Client
	// Authenticate returns the identity of a call's sender, from the state of its connection, which is nil for plaintext.
	// If Authenticate is nil, every sender has every right.
	Authenticate func(state *tls.ConnectionState) (host.Caller, error)
	// CheckReady decides the answer of gRPC's health service.
	CheckReady func() error
	// Stopping is closed when the node shuts down. It ends watches, observers and waits for locks.
	Stopping <-chan struct{}
	// Fallback serves the HTTP requests that are not under /v1/.
	Fallback http.Handler
}

// Gateway is an http.Handler, and creates the gRPC server of the same service.
type Gateway struct {
	config        Config
	service       *service
	routes        map[string]route
	bufferedBytes atomic.Int64
}

// New returns a Gateway. It holds no resources of its own.
func New(config Config) *Gateway {
	return &Gateway{config: config, service: &service{client: config.Client, stopping: config.Stopping}, routes: newRoutes()}
}

// ServeHTTP dispatches without an http.ServeMux, which would clean the path and so change the key.
func (g *Gateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if !strings.HasPrefix(request.URL.Path, pathPrefix) {
		g.config.Fallback.ServeHTTP(writer, request)
		return
	}
	if err := g.serveAPI(g.withIdentity(request.Context(), request.TLS), writer, request); err != nil {
		writeFailure(writer, err)
	}
}

// reserve counts a request against maxBufferedBytes. If it succeeds, the caller must call release with the same size.
func (g *Gateway) reserve(requestBytes int64) error {
	if total := g.bufferedBytes.Add(requestBytes); total > maxBufferedBytes {
		g.release(requestBytes)
		return fmt.Errorf("%w: unfinished requests would hold %d bytes, and the limit is %d", errOverloaded, total, maxBufferedBytes)
	}
	return nil
}

func (g *Gateway) release(requestBytes int64) { g.bufferedBytes.Add(-requestBytes) }

// authorizer returns an error if the sender of a call must not send request.
type authorizer func(request *api.Request) error

type authorizerKey struct{}

// withIdentity returns the context of a call that arrived on a connection with state.
func (g *Gateway) withIdentity(ctx context.Context, state *tls.ConnectionState) context.Context {
	var caller host.Caller
	var err error
	if g.config.Authenticate != nil {
		caller, err = g.config.Authenticate(state)
	}
	return context.WithValue(ctx, authorizerKey{}, authorizer(func(request *api.Request) error {
		if err != nil || caller == nil {
			return err
		}
		return caller.Authorize(request)
	}))
}

// authorize is the one check that every call passes before it is forwarded.
func authorize(ctx context.Context, request *api.Request) error {
	check, exists := ctx.Value(authorizerKey{}).(authorizer)
	if !exists {
		return fmt.Errorf("%w: the call has no identity", client.ErrPermissionDenied)
	}
	if err := check(request); err != nil {
		return fmt.Errorf("%w: %s", client.ErrPermissionDenied, err.Error())
	}
	return nil
}
