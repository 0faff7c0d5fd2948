// Package gateway serves the Store service of api/service.proto over gRPC and HTTP, on one port.
// It forwards each call through the Go client, so that it ends in the same handler as the native protocol.
package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"

	"google.golang.org/grpc"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/host"
)

// maxBufferedBytes bounds the request bodies of all unfinished calls together.
const maxBufferedBytes = 256 << 20

// Config holds the dependencies of a Gateway.
type Config struct {
	// Client forwards the calls. It has every right, so the Gateway authorizes each call first.
	Client *client.Client
	// Authenticate returns the identity of a request's sender. If it is nil, every sender has every right.
	Authenticate func(request *http.Request) (host.Caller, error)
	// CheckReady decides the answer of gRPC's health service.
	CheckReady func() error
	// Stopping is closed when the node shuts down. It ends watches, observers and waits for locks.
	Stopping <-chan struct{}
	// Fallback serves the requests that are neither gRPC nor under /v1/.
	Fallback http.Handler
}

// Gateway is an http.Handler. gRPC needs a server with HTTP/2.
type Gateway struct {
	config        Config
	service       *service
	grpcServer    *grpc.Server
	routes        map[string]route
	bufferedBytes atomic.Int64
}

// New returns a Gateway. It holds no resources of its own.
func New(config Config) *Gateway {
	store := &service{client: config.Client, stopping: config.Stopping}
	return &Gateway{config: config, service: store, grpcServer: newGRPCServer(store, config), routes: newRoutes()}
}

// ServeHTTP dispatches without an http.ServeMux, which would clean the path and so change the key.
func (g *Gateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	isGRPC := request.ProtoMajor == 2 && strings.HasPrefix(request.Header.Get("Content-Type"), "application/grpc")
	if !isGRPC && !strings.HasPrefix(request.URL.Path, pathPrefix) {
		g.config.Fallback.ServeHTTP(writer, request)
		return
	}
	request = request.WithContext(context.WithValue(request.Context(), authorizerKey{}, g.authenticate(request)))
	body := &countedBody{ReadCloser: request.Body, total: &g.bufferedBytes}
	defer body.release()
	request.Body = body
	if isGRPC {
		g.grpcServer.ServeHTTP(writer, request)
	} else if err := g.serveAPI(writer, request); err != nil {
		writeFailure(writer, err)
	}
}

// authorizer returns an error if the sender of a call must not send request.
type authorizer func(request *api.Request) error

type authorizerKey struct{}

func (g *Gateway) authenticate(request *http.Request) authorizer {
	var caller host.Caller
	var err error
	if g.config.Authenticate != nil {
		caller, err = g.config.Authenticate(request)
	}
	if err != nil || caller == nil {
		return func(*api.Request) error { return err }
	}
	return caller.Authorize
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

var errOverloaded = errors.New("overloaded")

// countedBody adds the bytes that are read from a body to a total, and fails once that exceeds maxBufferedBytes.
// Only gRPC reads from another goroutine than the handler's, and its handler waits for that goroutine.
type countedBody struct {
	io.ReadCloser
	total     *atomic.Int64
	readBytes int64
}

func (b *countedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	b.readBytes += int64(count)
	if total := b.total.Add(int64(count)); count > 0 && total > maxBufferedBytes {
		return 0, fmt.Errorf("%w: unfinished requests hold %d bytes, and the limit is %d", errOverloaded, total, maxBufferedBytes)
	}
	return count, err
}

func (b *countedBody) release() { b.total.Add(-b.readBytes) }
