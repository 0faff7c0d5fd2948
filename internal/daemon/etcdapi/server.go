// Package etcdapi serves etcd's version 3 API, over gRPC and JSON, from the cluster's namespaces.
// docs/internals/namespaces.md has the design, and docs/guide/moving-from-etcd.md the differences from etcd.
package etcdapi

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/daemon/backend"
	"github.com/epochkv/epochkv/internal/daemon/pacedconn"
	"github.com/epochkv/epochkv/internal/limiter"
	"github.com/epochkv/epochkv/internal/namespace"
	"github.com/epochkv/epochkv/internal/security"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// Version is the release of etcd whose API is served. Kubernetes and Patroni select features by it.
	Version = "3.6.0"
	// requestTimeout and maxRequestBytes are etcd's defaults.
	requestTimeout  = 7 * time.Second
	maxRequestBytes = 3 << 19
	// maxMessageBytes leaves room above maxRequestBytes, so that most large requests get etcd's error and not gRPC's.
	maxMessageBytes = 2 << 20
	// minOverloadPause is the least time before a request that an owner has rejected is sent again.
	minOverloadPause = 10 * time.Millisecond
)

// Config holds the dependencies of a Server.
type Config struct {
	// Calls forwards the calls and keep-alives, and Watches the long polls.
	Calls, Watches backend.Requester
	// SelectNamespace returns the namespace of a connection, whose state is nil for plaintext, or why it has none.
	SelectNamespace func(state *tls.ConnectionState) (string, error)
	// URL is where clients reach this server, and MemberURLs holds all that MemberList returns.
	URL        string
	MemberURLs []string
	// Buffers bounds partly received requests and unread responses.
	Buffers *limiter.Buffers
	// Stopping ends when the node shuts down. It ends all streams.
	Stopping context.Context
}

// Server is an http.Handler, and creates the gRPC server of the same services.
type Server struct {
	etcdserverpb.UnimplementedKVServer
	etcdserverpb.UnimplementedLeaseServer
	etcdserverpb.UnimplementedClusterServer
	etcdserverpb.UnimplementedMaintenanceServer
	etcdserverpb.UnimplementedWatchServer

	config   Config
	memberID uint64
	routes   map[string]httpRoute
	// tenants maps a name to its *tenant. The names come from certificates and settings, so no caller can add any.
	tenants sync.Map
	// Each namespace may take a part of each pool.
	calls, callBytes, streams, watches limiter.Pool
	counters                           counters
	// largeCatchUps admits the watches that read a revision above maxQueuedBytes.
	largeCatchUps *semaphore.Weighted
}

// New returns a Server. Its goroutines end with config.Stopping.
func New(config Config) *Server {
	s := &Server{
		config: config, memberID: getMemberID(config.URL), largeCatchUps: semaphore.NewWeighted(1),
		calls:     limiter.Pool{Unit: "etcd calls", MaxTotal: 1 << 15, MaxPerIdentity: 1 << 13},
		callBytes: limiter.Pool{Unit: "bytes of etcd calls", MaxTotal: 256 << 20, MaxPerIdentity: 64 << 20},
		streams:   limiter.Pool{Unit: "etcd streams", MaxTotal: 1 << 16, MaxPerIdentity: 1 << 15},
		watches:   limiter.Pool{Unit: "etcd watches", MaxTotal: 1 << 18, MaxPerIdentity: 1 << 17},
	}
	s.routes = s.newRoutes()
	return s
}

// tenant is the state of one namespace in this server.
type tenant struct {
	// calls retries after an overload, keepAlives leaves that to the client, and watches sends the long polls.
	calls, keepAlives, watches                  *namespace.Handle
	pagedCalls, largeCalls, catchUps, encodings *semaphore.Weighted
	// lastPagingDuration is the time.Duration for which the last successful call has read its pages.
	lastPagingDuration atomic.Int64

	// mutex guards feed, and all state of its streams and watches that the feed uses.
	mutex sync.Mutex
	feed  *feed
}

// caller describes the sender of a call.
type caller struct {
	*tenant
	flow *pacedconn.Flow
	// requiresLeader ends a stream while its namespace is unavailable.
	requiresLeader bool
	// mergesFragments is set for etcd's Go client. It merges fragments that it has not asked for, and hides a cancellation's reason.
	mergesFragments bool
	// afterEncoding, if not nil, is called once a response on the caller's stream is encoded, before its write can block.
	afterEncoding func()

	// messageBytes is the part of Server.callBytes that reserveMessages has taken for a unary call.
	messageBytes int64
	// pages is nil unless the call has read further pages. If it is aborted, it calls abortWrite, unless that is nil.
	pages      *limiter.Account
	abortWrite func()
	// hasWritten is set once the call has sent a write, whose response must then not be rejected.
	hasWritten atomic.Bool
}

type callerKey struct{}

func getCaller(ctx context.Context) *caller { return ctx.Value(callerKey{}).(*caller) }

// withCaller authorizes a call, and returns its context.
func (s *Server) withCaller(ctx context.Context, state *tls.ConnectionState, flow *pacedconn.Flow) (context.Context, error) {
	name, err := s.config.SelectNamespace(state)
	if errors.Is(err, security.ErrCertificateEnded) { // The connection is about to be closed, and the next can have a renewed certificate.
		return nil, status.Errorf(codes.Unavailable, "epochkv: %v", err)
	}
	if err != nil {
		return nil, status.Errorf(codes.PermissionDenied, "epochkv: %v", err)
	}
	stored, exists := s.tenants.Load(name)
	if !exists {
		stored, _ = s.tenants.LoadOrStore(name, &tenant{
			calls:      namespace.NewHandle(retryingRequester{s.config.Calls}, name).WithLimit(),
			keepAlives: namespace.NewHandle(s.config.Calls, name).WithLimit(),
			watches:    namespace.NewHandle(s.config.Watches, name),
			pagedCalls: semaphore.NewWeighted(maxPagedCallCount),
			largeCalls: semaphore.NewWeighted(1),
			catchUps:   semaphore.NewWeighted(maxCatchUpCount),
			encodings:  semaphore.NewWeighted(maxEncodingCount),
		})
	}
	sender := &caller{tenant: stored.(*tenant), flow: flow}
	flow.RecordCall(sender.calls.Scope(), false)
	return context.WithValue(ctx, callerKey{}, sender), nil
}

// runUnary runs handle within the limits of the caller in ctx, and returns an error of etcd's API.
func (s *Server) runUnary(ctx context.Context, requestBytes int, handle func(context.Context) error) error {
	if requestBytes > maxRequestBytes {
		return rpctypes.ErrGRPCRequestTooLarge
	}
	name := getCaller(ctx).calls.Name()
	if s.calls.Acquire(name, 1) != nil {
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	defer s.calls.Release(name, 1)
	if s.callBytes.Acquire(name, int64(requestBytes)) != nil {
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	defer s.callBytes.Release(name, int64(requestBytes))
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return toStatusError(handle(ctx))
}

// runStream is runUnary for a stream. The context of handle also ends when the node shuts down.
func (s *Server) runStream(ctx context.Context, handle func(context.Context) error) error {
	name := getCaller(ctx).calls.Name()
	if s.streams.Acquire(name, 1) != nil {
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	defer s.streams.Release(name, 1)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.config.Stopping, cancel)()
	err := handle(ctx)
	if s.config.Stopping.Err() != nil {
		return rpctypes.ErrGRPCStopped
	}
	return toStatusError(err)
}

// retryingRequester waits out an overload by itself. A wait in the shared client would delay other namespaces too.
type retryingRequester struct{ store backend.Requester }

func (r retryingRequester) Do(ctx context.Context, request *api.Request) (*api.Response, error) {
	for pause := minOverloadPause; ; pause = min(2*pause, time.Second) {
		response, err := r.store.TryDo(ctx, request)
		if !errors.Is(err, client.ErrTooManyRequests) || errors.Is(err, client.ErrUnknown) {
			return response, err
		}
		pause = max(pause, time.Duration(response.GetRetryAfterMs())*time.Millisecond)
		request = &api.Request{
			Operation: request.Operation, Key: request.Key, Value: request.Value, Scope: request.Scope, StartsTerm: request.StartsTerm,
		}
		select {
		case <-time.After(pause/2 + rand.N(pause)):
		case <-ctx.Done():
			return nil, err
		}
	}
}

var failureErrors = map[wire.NamespaceFailure]error{
	wire.NamespaceFailure_NAMESPACE_FAILURE_NO_SPACE:        rpctypes.ErrGRPCNoSpace,
	wire.NamespaceFailure_NAMESPACE_FAILURE_COMPACTED:       rpctypes.ErrGRPCCompacted,
	wire.NamespaceFailure_NAMESPACE_FAILURE_FUTURE_REVISION: rpctypes.ErrGRPCFutureRev,
	wire.NamespaceFailure_NAMESPACE_FAILURE_NO_KEY:          rpctypes.ErrGRPCKeyNotFound,
	wire.NamespaceFailure_NAMESPACE_FAILURE_NO_LEASE:        rpctypes.ErrGRPCLeaseNotFound,
	wire.NamespaceFailure_NAMESPACE_FAILURE_LEASE_EXISTS:    rpctypes.ErrGRPCLeaseExist,
	wire.NamespaceFailure_NAMESPACE_FAILURE_TTL_TOO_LARGE:   rpctypes.ErrGRPCLeaseTTLTooLarge,
}

// toStatusError returns etcd's error for err. A write whose outcome is unknown times out, which no client takes for a rejection.
func toStatusError(err error) error {
	if _, isStatus := status.FromError(err); isStatus {
		return err
	}
	switch failure := namespace.GetFailure(err); {
	case errors.Is(err, client.ErrUnknown):
		return rpctypes.ErrGRPCTimeout
	case failure == wire.NamespaceFailure_NAMESPACE_FAILURE_NO_NAMESPACE:
		return status.Errorf(codes.FailedPrecondition, "epochkv: %v: `epochkv namespace create` creates it", err)
	case failure != wire.NamespaceFailure_NAMESPACE_FAILURE_NONE, errors.Is(err, client.ErrInvalid), errors.Is(err, client.ErrTooLarge):
		return cmp.Or(failureErrors[failure], status.Errorf(codes.InvalidArgument, "epochkv: %v", err))
	case errors.Is(err, client.ErrTooManyRequests):
		return rpctypes.ErrGRPCRequestTooManyRequests
	default:
		return rpctypes.ErrGRPCTimeout
	}
}

// newHeader returns the header of a response at revision. Its term is the epoch of the namespace's partition.
func (s *Server) newHeader(t *tenant, result *namespace.Result, revision int64) *etcdserverpb.ResponseHeader {
	return &etcdserverpb.ResponseHeader{
		ClusterId: result.ClusterID ^ (t.calls.Scope() | 1), MemberId: s.memberID, Revision: revision, RaftTerm: result.Epoch,
	}
}

// write runs a write of the caller in ctx, and returns its result with the header for it.
func (s *Server) write(ctx context.Context, write *wire.NamespaceWrite) (*namespace.Result, *etcdserverpb.ResponseHeader, error) {
	t := getCaller(ctx).tenant
	getCaller(ctx).hasWritten.Store(true)
	result, err := t.calls.Write(ctx, write)
	if result == nil {
		return nil, nil, err
	}
	return result, s.newHeader(t, result, result.Revision), err
}

// read is write for a read.
func (s *Server) read(ctx context.Context, read *wire.NamespaceRead) (*namespace.Result, *etcdserverpb.ResponseHeader, error) {
	t := getCaller(ctx).tenant
	result, err := t.calls.Read(ctx, read)
	if result == nil {
		return nil, nil, err
	}
	return result, s.newHeader(t, result, result.Revision), err
}
