package gateway

import (
	"context"
	"crypto/tls"
	"net"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/daemon/pacedconn"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/limiter"
)

const (
	// reasonTrailer holds Failure.reason, for clients that do not decode a status's details.
	reasonTrailer = "epochkv-reason"
	// pushbackTrailer replaces the backoff of a gRPC client's retry policy.
	pushbackTrailer = "grpc-retry-pushback-ms"
	// maxDeadlineMargin bounds the part of a call's time that is kept for the answer.
	maxDeadlineMargin = 100 * time.Millisecond
	// maxBatchDeadlineMargin is larger, because a late answer also loses the results of the elements that succeeded.
	maxBatchDeadlineMargin = time.Second
	healthPollInterval     = time.Second
	prefaceTimeout         = 10 * time.Second
	// minPingInterval lets clients use keepalive pings to find a dead node. gRPC's default would disconnect them.
	minPingInterval = time.Second
	// pingTimeout closes a silent connection long before api.IdempotencyRetention, after which a write that TCP still
	// retransmits on it would apply again. A client that pauses for a shorter time keeps its streams.
	pingTimeout = 2 * time.Minute
	// windowBytes fixes the flow-control windows. To size them itself, gRPC would answer each request with a ping, which
	// costs a write and a read. See journal/gateway-speed.md.
	windowBytes = 1 << 20
	// streamWorkerCount is the number of goroutines that keep their grown stacks between calls. Further calls get new ones.
	streamWorkerCount = 256
	// maxStreamCount bounds one connection's calls, including those whose request is incomplete. It exceeds each pool
	// because a client queues the calls beyond it, so a renewal would wait behind watches.
	maxStreamCount = maxCallCount + 1
	// maxStatusTextBytes keeps a failure within the 8 KiB of trailers that many gRPC clients accept.
	// The trailers hold the text three times: once percent-encoded, and twice in base64.
	maxStatusTextBytes = 1024
	// maxMetadataBytes equals the limit on HTTP headers. gRPC's default is 16 MiB.
	maxMetadataBytes = 64 << 10
)

var storeMethodPrefix = "/" + api.Store_ServiceDesc.ServiceName + "/"

// NewGRPCServer returns a server with the Store, health and reflection services.
// Its listener must return plaintext connections, or TLS connections whose handshake is complete.
func (g *Gateway) NewGRPCServer() *grpc.Server {
	server := grpc.NewServer(append(listTransportOptions(g.config.Buffers, g.config.HeartbeatInterval),
		grpc.MaxRecvMsgSize(api.MaxClientFrameBytes),
		grpc.InTapHandle(g.admitStream),
		grpc.UnaryInterceptor(g.interceptUnary),
		grpc.StreamInterceptor(g.interceptStream),
	)...)
	server.RegisterService(g.newCheckedService(), g.service)
	health.RegisterHealthServer(server, &healthService{config: g.config})
	reflection.Register(server)
	return server
}

func listTransportOptions(buffers *limiter.Buffers, heartbeatInterval time.Duration) []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.Creds(establishedCredentials{insecure.NewCredentials(), buffers}),
		grpc.ForceServerCodecV2(storeCodec{encoding.GetCodecV2(protocodec.Name)}),
		grpc.MaxHeaderListSize(maxMetadataBytes),
		grpc.ReadBufferSize(0), // countedConn has the buffer.
		grpc.StaticStreamWindowSize(windowBytes),
		grpc.StaticConnWindowSize(windowBytes),
		grpc.MaxConcurrentStreams(maxStreamCount),
		grpc.NumStreamWorkers(streamWorkerCount),
		grpc.ConnectionTimeout(prefaceTimeout),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: minPingInterval, PermitWithoutStream: true}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: heartbeatInterval, Timeout: pingTimeout}),
	}
}

// establishedCredentials describes a connection whose TLS handshake, if any, took place before gRPC received it.
type establishedCredentials struct {
	credentials.TransportCredentials
	buffers *limiter.Buffers
}

// connectionInfo is the credentials.AuthInfo of every connection.
type connectionInfo struct {
	// state is nil for plaintext.
	state   *tls.ConnectionState
	counted *countedConn
	flow    *pacedconn.Flow
	input   pacedconn.Input
}

func (*connectionInfo) AuthType() string { return "established" }

func (c establishedCredentials) ServerHandshake(connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	var state *tls.ConnectionState
	if secured, isSecured := connection.(*tls.Conn); isSecured {
		state = new(secured.ConnectionState())
	}
	counted := newCountedConn(connection, c.buffers, getCertificateName(state))
	return counted, &connectionInfo{state, counted, pacedconn.FindFlow(connection), pacedconn.FindInput(connection)}, nil
}

func getConnectionInfo(ctx context.Context) *connectionInfo {
	sender, _ := peer.FromContext(ctx)
	return sender.AuthInfo.(*connectionInfo)
}

// getDeadlineMargin returns the part of timeout that a call of the method at path keeps for its answer.
func getDeadlineMargin(path string, timeout time.Duration) time.Duration {
	if path == api.Store_BatchRenew_FullMethodName || path == api.Store_BatchGet_FullMethodName {
		return min(timeout/4, maxBatchDeadlineMargin)
	}
	return min(timeout/10, maxDeadlineMargin)
}

// interceptUnary ends a call shortly before its deadline, so that the caller learns whether its write can have applied.
func (g *Gateway) interceptUnary(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	connection := getConnectionInfo(ctx)
	pool := g.pools.getPool(strings.TrimPrefix(info.FullMethod, storeMethodPrefix))
	started := getStreamStart(ctx)
	timeout := g.getDefaultTimeout(pool)
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = deadline.Sub(started.readAt)
		timeout = max(timeout-getDeadlineMargin(info.FullMethod, timeout), time.Nanosecond)
	}
	ctx, cancel := withCallTimeout(g.withSender(ctx, connection.state, connection.flow, started.arrival), timeout)
	defer cancel()
	if message, isStoreMessage := request.(host.Message); isStoreMessage {
		if isRetriedWrite(ctx, info.FullMethod) && hasUnkeyedWrite(request) {
			return nil, g.toStatusError(ctx, info.FullMethod, errUnkeyedRetry)
		}
		reserved, err := pool.reserveCall(ctx, message.SizeVT())
		if err != nil {
			return nil, g.toStatusError(ctx, info.FullMethod, err)
		}
		defer reserved.release()
		if err := g.applyMetadata(ctx, info.FullMethod); err != nil {
			return nil, g.toStatusError(ctx, info.FullMethod, err)
		}
		if pool == g.pools.waiting {
			defer g.scheduleHeader(ctx).Stop()
		}
	} else if err := checkAuxiliaryRequest(request); err != nil {
		return nil, err
	}
	response, err := handler(ctx, request)
	if _, isStoreMessage := response.(host.Message); isStoreMessage && err == nil {
		isRead := isReadMethod(strings.TrimPrefix(info.FullMethod, storeMethodPrefix))
		response, err = getCountedStream(ctx).encodeResponse(response.(proto.Message), isRead)
		if err == nil {
			g.cluster.setHeader(ctx)
		}
	}
	return response, g.toStatusError(ctx, info.FullMethod, err)
}

// applyMetadata enforces the metadata of a call of the method of Store at path.
func (g *Gateway) applyMetadata(ctx context.Context, path string) error {
	if err := g.cluster.checkExpected(ctx, metadata.ValueFromIncomingContext(ctx, clusterHeader)); err != nil {
		return err
	}
	sender, methodName := getSender(ctx), strings.TrimPrefix(path, storeMethodPrefix)
	if isReadMethod(methodName) {
		return nil
	}
	return sender.applyOrderHeaders(func(name string) []string { return metadata.ValueFromIncomingContext(ctx, name) })
}

// scheduleHeader sends the header of a call that stays silent. Only after it does nginx count pings as activity.
// An earlier header would disable the caller's retry policy.
func (g *Gateway) scheduleHeader(ctx context.Context) *time.Timer {
	return time.AfterFunc(g.config.HeartbeatInterval, func() {
		_ = grpc.SendHeader(ctx, g.cluster.name.Load().metadata) // It fails if the call has sent its header, or has ended.
	})
}

func (g *Gateway) interceptStream(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	connection := getConnectionInfo(stream.Context())
	ctx := g.withSender(stream.Context(), connection.state, connection.flow, getStreamStart(stream.Context()).arrival)
	release, err := reserve(ctx, &g.pools.waiting.calls, 1)
	if err != nil {
		return g.toStatusError(ctx, info.FullMethod, err)
	}
	defer release()
	if strings.HasPrefix(info.FullMethod, storeMethodPrefix) {
		if isRetriedWrite(ctx, info.FullMethod) {
			return g.toStatusError(ctx, info.FullMethod, errUnkeyedRetry) // The library replays the messages of a Pipeline.
		}
		if err := g.applyMetadata(ctx, info.FullMethod); err != nil {
			return g.toStatusError(ctx, info.FullMethod, err)
		}
		defer g.scheduleHeader(ctx).Stop()
	}
	checked := &checkedStream{
		ServerStream: stream, ctx: ctx, responses: getCountedStream(ctx), cluster: &g.cluster, isRead: !info.IsClientStream,
	}
	return g.toStatusError(ctx, info.FullMethod, handler(server, checked))
}

// checkedStream has its sender's identity in its context. It checks its requests, and counts its responses.
type checkedStream struct {
	grpc.ServerStream
	ctx       context.Context
	responses *countedStream
	cluster   *clusterChecker
	// isRead is set if no response reports a write.
	isRead       bool
	hasResponded bool
}

func (s *checkedStream) Context() context.Context { return s.ctx }

func (s *checkedStream) RecvMsg(message any) error {
	if _, isStoreMessage := message.(host.Message); !isStoreMessage {
		if err := s.ServerStream.RecvMsg(message); err != nil {
			return err
		}
		return checkAuxiliaryRequest(message)
	}
	return receiveRequest(s.ctx, s.ServerStream.RecvMsg, message)
}

func (s *checkedStream) SendMsg(message any) error {
	encoded, err := s.responses.encodeResponse(message.(proto.Message), s.isRead)
	if err != nil {
		return err
	}
	if _, isStoreMessage := message.(host.Message); isStoreMessage && !s.hasResponded {
		s.hasResponded = true
		s.cluster.setHeader(s.ctx)
	}
	return s.ServerStream.SendMsg(encoded)
}

// toStatusError translates an error of the Store service. gRPC's own errors, such as a failure to decode, pass unchanged.
func (g *Gateway) toStatusError(ctx context.Context, method string, err error) error {
	if _, isStatus := status.FromError(err); isStatus || !strings.HasPrefix(method, storeMethodPrefix) {
		return err
	}
	if isRetriedWrite(ctx, method) {
		err = coverEarlierAttempts(err)
	}
	result := toFailure(err)
	if text := result.message.Message; len(text) > maxStatusTextBytes {
		result.message.Message = toValidText(text[:maxStatusTextBytes/2] + "..." + text[len(text)-maxStatusTextBytes/2:])
	}
	trailer := metadata.Pairs(reasonTrailer, result.message.Reason.String())
	if mayNameCluster(ctx, err) {
		trailer.Set(clusterHeader, g.cluster.name.Load().text) // A header would disable the caller's retry policy.
	}
	if result.isLeaseLost {
		trailer.Set(leaseLostHeader, "true")
	}
	if result.isOutcomeExpired {
		trailer.Set(outcomeExpiredHeader, "true")
	}
	if pushback := result.getPushback(); pushback > 0 {
		trailer.Set(pushbackTrailer, strconv.FormatInt(pushback.Milliseconds(), 10))
	}
	_ = grpc.SetTrailer(ctx, trailer) // It fails if the caller has gone.
	detailed, err := status.New(result.grpcCode, result.message.Message).WithDetails(result.message)
	if err != nil {
		return err
	}
	return detailed.Err()
}

// healthService reports the node's readiness, for the server as a whole and for the Store service.
type healthService struct {
	health.UnimplementedHealthServer
	config Config
}

func (h *healthService) getStatus(service string) health.HealthCheckResponse_ServingStatus {
	switch {
	case service != "" && service != api.Store_ServiceDesc.ServiceName:
		return health.HealthCheckResponse_SERVICE_UNKNOWN
	case h.config.CheckReady() != nil:
		return health.HealthCheckResponse_NOT_SERVING
	default:
		return health.HealthCheckResponse_SERVING
	}
}

func (h *healthService) Check(_ context.Context, request *health.HealthCheckRequest) (*health.HealthCheckResponse, error) {
	current := h.getStatus(request.Service)
	if current == health.HealthCheckResponse_SERVICE_UNKNOWN {
		return nil, status.Errorf(codes.NotFound, "unknown service %q", request.Service)
	}
	return &health.HealthCheckResponse{Status: current}, nil
}

func (h *healthService) Watch(request *health.HealthCheckRequest, stream grpc.ServerStreamingServer[health.HealthCheckResponse]) error {
	for last := health.HealthCheckResponse_UNKNOWN; ; {
		if current := h.getStatus(request.Service); current != last {
			if err := stream.Send(&health.HealthCheckResponse{Status: current}); err != nil {
				return err
			}
			last = current
		}
		select {
		case <-time.After(healthPollInterval):
		case <-stream.Context().Done():
			return status.FromContextError(stream.Context().Err()).Err()
		case <-h.config.Stopping.Done():
			return status.Error(codes.Unavailable, "the node is shutting down")
		}
	}
}
