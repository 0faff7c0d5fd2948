package etcdapi

import (
	"cmp"
	"context"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/epochkv/epochkv/internal/daemon/gateway"
)

func newUnimplementedError(subject string) error {
	return status.Errorf(codes.Unimplemented, "epochkv: %.200s is not implemented: a namespace serves only KV, Watch, Lease, Status and MemberList", subject)
}

// NewGRPCServer returns a server of etcd's services. Its listener must return plaintext connections, or TLS connections
// whose handshake is complete.
func (s *Server) NewGRPCServer() *grpc.Server {
	server := gateway.NewCountedGRPCServer(s.config.Buffers,
		grpc.MaxRecvMsgSize(maxMessageBytes),
		grpc.UnaryInterceptor(s.interceptUnary),
		grpc.StreamInterceptor(s.interceptStream),
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			method, _ := grpc.MethodFromServerStream(stream)
			return newUnimplementedError(method)
		}),
	)
	// A method that is left out reaches the handler of unknown services.
	register := func(service grpc.ServiceDesc, names ...string) {
		service.Methods = slices.DeleteFunc(slices.Clone(service.Methods), func(method grpc.MethodDesc) bool {
			return !slices.Contains(names, method.MethodName)
		})
		for index, method := range service.Methods {
			if method.MethodName == "Txn" {
				service.Methods[index].Handler = s.serveTransaction
			}
		}
		service.Streams = slices.DeleteFunc(slices.Clone(service.Streams), func(stream grpc.StreamDesc) bool {
			return !slices.Contains(names, stream.StreamName)
		})
		server.RegisterService(&service, s)
	}
	register(etcdserverpb.KV_ServiceDesc, "Range", "Put", "DeleteRange", "Txn", "Compact")
	register(etcdserverpb.Watch_ServiceDesc, "Watch")
	register(etcdserverpb.Lease_ServiceDesc, "LeaseGrant", "LeaseRevoke", "LeaseKeepAlive", "LeaseTimeToLive", "LeaseLeases")
	register(etcdserverpb.Cluster_ServiceDesc, "MemberList")
	register(etcdserverpb.Maintenance_ServiceDesc, "Status", "Alarm")
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	return server
}

func (s *Server) withGRPCCaller(ctx context.Context) (context.Context, error) {
	state, connection := gateway.GetGRPCConnection(ctx)
	return s.withCaller(ctx, state, connection)
}

func (s *Server) interceptUnary(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (_ any, err error) {
	defer func() { s.counters.countCall(err) }()
	if ctx, err = s.withGRPCCaller(ctx); err != nil {
		return nil, err
	}
	return s.serveUnary(ctx, request.(proto.Message), handler)
}

// serveTransaction is the grpc.MethodHandler of Txn. An interceptor would run only after the request is decoded.
func (s *Server) serveTransaction(_ any, ctx context.Context, receive func(any) error, _ grpc.UnaryServerInterceptor, //nolint:revive // gRPC sets the order.
) (_ any, err error) {
	defer func() { s.counters.countCall(err) }()
	if ctx, err = s.withGRPCCaller(ctx); err != nil {
		return nil, err
	}
	sender, request := getCaller(ctx), new(etcdserverpb.TxnRequest)
	defer s.releaseMessages(sender)
	var rejection error // gRPC would report an error of the decoder as INTERNAL.
	err = receive(gateway.Decoder(func(encoded []byte) error {
		if rejection = s.reserveMessages(sender, countMessages(request.ProtoReflect().Descriptor(), encoded, 0)); rejection == nil {
			return proto.Unmarshal(encoded, request)
		}
		return nil
	}))
	if err = cmp.Or(err, rejection); err != nil {
		return nil, err
	}
	return s.serveUnary(ctx, request, func(ctx context.Context, _ any) (any, error) { return s.Txn(ctx, request) })
}

// serveUnary returns the encoded response of handler.
func (s *Server) serveUnary(ctx context.Context, request proto.Message, handler grpc.UnaryHandler) (response any, err error) {
	err = s.runUnary(ctx, proto.Size(request), func(ctx context.Context) (err error) {
		response, err = handler(ctx, request)
		return err
	})
	sender := getCaller(ctx)
	// The encoding takes over the reservation of the pages. It is allocated only if that succeeds.
	if sender.releasePages(); err != nil {
		return nil, err
	}
	if response, err = gateway.EncodeCountedResponse(ctx, response.(proto.Message), !sender.hasWritten.Load()); err != nil {
		return nil, rpctypes.ErrGRPCRequestTooManyRequests
	}
	return response, nil
}

func (s *Server) interceptStream(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	ctx, err := s.withGRPCCaller(stream.Context())
	if err != nil {
		return err
	}
	getCaller(ctx).requiresLeader = slices.Contains(metadata.ValueFromIncomingContext(ctx, rpctypes.MetadataRequireLeaderKey), rpctypes.MetadataHasLeader)
	getCaller(ctx).mergesFragments = len(metadata.ValueFromIncomingContext(ctx, rpctypes.MetadataClientAPIVersionKey)) > 0
	return s.runStream(ctx, func(ctx context.Context) error { return handler(server, &countedStream{stream, ctx}) })
}

// countedStream has its caller in its context, and counts its responses toward the node's buffers.
type countedStream struct {
	grpc.ServerStream
	ctx context.Context
}

func (s *countedStream) Context() context.Context { return s.ctx }

func (s *countedStream) SendMsg(message any) error {
	var encoded mem.Buffer
	err := getCaller(s.ctx).encodeStreamResponse(s.ctx, message.(proto.Message), func() (err error) {
		encoded, err = gateway.EncodeCountedResponse(s.ctx, message.(proto.Message), true)
		return err
	})
	if err != nil {
		return err
	}
	return s.ServerStream.SendMsg(encoded)
}
