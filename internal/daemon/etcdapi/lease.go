package etcdapi

import (
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/epochkv/epochkv/internal/namespace"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// maxPendingKeepAliveCount bounds the keep-alives of one stream that wait for their commit.
	maxPendingKeepAliveCount = 128
	// listedLeaseBytes estimates the memory of a lease in the owner's result and in the response.
	listedLeaseBytes = 176
)

func isMissingLease(err error) bool {
	return namespace.GetFailure(err) == wire.NamespaceFailure_NAMESPACE_FAILURE_NO_LEASE
}

// LeaseGrant implements etcdserverpb.LeaseServer.
func (s *Server) LeaseGrant(ctx context.Context, request *etcdserverpb.LeaseGrantRequest) (*etcdserverpb.LeaseGrantResponse, error) {
	lease := &wire.NamespaceLease{Id: request.ID, TtlSeconds: request.TTL}
	if lease.Id == 0 {
		lease.Id = 1 + rand.Int64N(math.MaxInt64)
	}
	result, header, err := s.write(ctx, &wire.NamespaceWrite{Grant: lease})
	if err != nil {
		return nil, err
	}
	return &etcdserverpb.LeaseGrantResponse{Header: header, ID: lease.Id, TTL: result.Leases[0].TtlSeconds}, nil
}

// LeaseRevoke implements etcdserverpb.LeaseServer.
func (s *Server) LeaseRevoke(ctx context.Context, request *etcdserverpb.LeaseRevokeRequest) (*etcdserverpb.LeaseRevokeResponse, error) {
	_, header, err := s.write(ctx, &wire.NamespaceWrite{RevokedLease: &request.ID})
	return &etcdserverpb.LeaseRevokeResponse{Header: header}, err
}

// LeaseTimeToLive implements etcdserverpb.LeaseServer.
func (s *Server) LeaseTimeToLive(ctx context.Context, request *etcdserverpb.LeaseTimeToLiveRequest,
) (*etcdserverpb.LeaseTimeToLiveResponse, error) {
	result, header, err := s.read(ctx, &wire.NamespaceRead{Lease: &request.ID, WithLeaseKeys: request.Keys})
	if isMissingLease(err) {
		return &etcdserverpb.LeaseTimeToLiveResponse{Header: header, ID: request.ID, TTL: -1}, nil
	}
	if err != nil {
		return nil, err
	}
	lease := result.Leases[0]
	return &etcdserverpb.LeaseTimeToLiveResponse{
		Header: header, ID: lease.Id, TTL: lease.RemainingSeconds, GrantedTTL: lease.TtlSeconds, Keys: lease.Keys,
	}, nil
}

// LeaseLeases implements etcdserverpb.LeaseServer.
func (s *Server) LeaseLeases(ctx context.Context, _ *etcdserverpb.LeaseLeasesRequest) (*etcdserverpb.LeaseLeasesResponse, error) {
	t := getCaller(ctx).tenant
	if err := t.waitForPagedCall(ctx); err != nil {
		return nil, err
	}
	defer t.pagedCalls.Release(1)
	var result *namespace.Result
	err := s.readPages(ctx, func(ctx context.Context, reserve func(byteCount, keyCount int) error) (err error) {
		result, err = t.calls.ListLeases(ctx, func(leaseCount int) error { return reserve(leaseCount*listedLeaseBytes, 0) })
		return err
	})
	if err != nil {
		return nil, err
	}
	response := &etcdserverpb.LeaseLeasesResponse{Header: s.newHeader(t, result, result.Revision)}
	for _, lease := range result.Leases {
		response.Leases = append(response.Leases, &etcdserverpb.LeaseStatus{ID: lease.Id})
	}
	return response, nil
}

// messageStream is a bidirectional stream of gRPC or JSON.
type messageStream[Request, Response any] interface {
	Context() context.Context
	Recv() (*Request, error)
	Send(*Response) error
}

type keepAliveStream = messageStream[etcdserverpb.LeaseKeepAliveRequest, etcdserverpb.LeaseKeepAliveResponse]

// pendingKeepAlive has its other fields set once done is closed.
type pendingKeepAlive struct {
	done     chan struct{}
	response *etcdserverpb.LeaseKeepAliveResponse
	err      error
}

// LeaseKeepAlive implements etcdserverpb.LeaseServer.
func (s *Server) LeaseKeepAlive(stream etcdserverpb.Lease_LeaseKeepAliveServer) error {
	return s.serveKeepAlives(stream)
}

// serveKeepAlives runs the keep-alives of stream concurrently, because each waits for a commit, and answers them in order.
func (s *Server) serveKeepAlives(stream keepAliveStream) error {
	ctx, queue := stream.Context(), make(chan *pendingKeepAlive, maxPendingKeepAliveCount)
	go s.receiveKeepAlives(stream, queue)
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case pending := <-queue:
			if <-pending.done; errors.Is(pending.err, io.EOF) {
				return nil
			} else if pending.err != nil {
				return pending.err
			}
			if err := stream.Send(pending.response); err != nil {
				return err
			}
		}
	}
}

// receiveKeepAlives starts each request of stream. The last element of queue has the stream's error.
func (s *Server) receiveKeepAlives(stream keepAliveStream, queue chan<- *pendingKeepAlive) {
	for ctx := stream.Context(); ; {
		request, err := stream.Recv()
		pending := &pendingKeepAlive{done: make(chan struct{}), err: err}
		select {
		case queue <- pending:
		case <-ctx.Done():
			return
		}
		if err != nil {
			close(pending.done)
			return
		}
		go func() {
			defer close(pending.done)
			pending.response, pending.err = s.keepAlive(ctx, request.ID)
		}()
	}
}

func (s *Server) keepAlive(ctx context.Context, id int64) (*etcdserverpb.LeaseKeepAliveResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	sender := getCaller(ctx)
	result, err := sender.keepAlives.KeepAlive(ctx, id)
	switch {
	case result == nil && sender.requiresLeader:
		return nil, rpctypes.ErrGRPCNoLeader
	case err != nil && !isMissingLease(err):
		return nil, err
	}
	response := &etcdserverpb.LeaseKeepAliveResponse{Header: s.newHeader(sender.tenant, result, result.Revision), ID: id}
	if err == nil {
		response.TTL = result.Leases[0].TtlSeconds
		sender.flow.RecordCall(sender.calls.Scope(), true)
	}
	return response, nil
}
