package gateway

import (
	"context"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/status"

	"github.com/epochkv/epochkv/api"
)

const (
	// reasonTrailer holds Failure.reason, for clients that do not decode a status's details.
	reasonTrailer = "epochkv-reason"
	// maxDeadlineMargin bounds the part of a call's time that is kept for the answer.
	maxDeadlineMargin  = 100 * time.Millisecond
	healthPollInterval = time.Second
)

func newGRPCServer(store *service, config Config) *grpc.Server {
	server := grpc.NewServer(
		grpc.MaxRecvMsgSize(api.MaxClientFrameBytes),
		grpc.UnaryInterceptor(interceptUnary),
		grpc.StreamInterceptor(interceptStream),
	)
	api.RegisterStoreServer(server, store)
	health.RegisterHealthServer(server, &healthService{config: config})
	reflection.Register(server)
	return server
}

// interceptUnary ends a call shortly before its deadline, so that the caller learns whether its write can have applied.
func interceptUnary(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline.Add(-min(time.Until(deadline)/10, maxDeadlineMargin)))
		defer cancel()
	}
	response, err := handler(ctx, request)
	return response, toStatusError(ctx, info.FullMethod, err)
}

func interceptStream(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	return toStatusError(stream.Context(), info.FullMethod, handler(server, stream))
}

// toStatusError translates an error of the Store service. gRPC's own errors, such as a failure to decode, pass unchanged.
func toStatusError(ctx context.Context, method string, err error) error {
	if _, isStatus := status.FromError(err); isStatus || !strings.HasPrefix(method, "/"+api.Store_ServiceDesc.ServiceName+"/") {
		return err
	}
	result := toFailure(err)
	_ = grpc.SetTrailer(ctx, metadata.Pairs(reasonTrailer, result.message.Reason.String())) // It fails if the caller has gone.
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
		case <-h.config.Stopping:
			return status.Error(codes.Unavailable, "the node is shutting down")
		}
	}
}
