package etcdapi

import (
	"context"

	"github.com/zeebo/xxh3"
	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/epochkv/epochkv/internal/wire"
)

func getMemberID(url string) uint64 { return xxh3.HashString(url) }

// MemberList implements etcdserverpb.ClusterServer. Its members are the listeners that the operator has named.
func (s *Server) MemberList(ctx context.Context, _ *etcdserverpb.MemberListRequest) (*etcdserverpb.MemberListResponse, error) {
	_, header, err := s.read(ctx, &wire.NamespaceRead{})
	if err != nil {
		return nil, err
	}
	header.Revision = 0 // etcd omits it here.
	response := &etcdserverpb.MemberListResponse{Header: header}
	for _, url := range s.config.MemberURLs {
		response.Members = append(response.Members, &etcdserverpb.Member{ID: getMemberID(url), Name: url, ClientURLs: []string{url}})
	}
	return response, nil
}

// Status implements etcdserverpb.MaintenanceServer. Every listener answers like a leader, and so names itself as that.
func (s *Server) Status(ctx context.Context, _ *etcdserverpb.StatusRequest) (*etcdserverpb.StatusResponse, error) {
	result, header, err := s.read(ctx, &wire.NamespaceRead{})
	if err != nil {
		return nil, err
	}
	head := result.Head
	return &etcdserverpb.StatusResponse{
		Header: header, Version: Version, StorageVersion: Version, Leader: s.memberID, RaftTerm: header.RaftTerm,
		RaftIndex: result.CommitVersion, RaftAppliedIndex: result.CommitVersion,
		DbSize: head.UsedBytes, DbSizeInUse: head.UsedBytes, DbSizeQuota: head.Settings.QuotaBytes,
	}, nil
}

// Alarm implements etcdserverpb.MaintenanceServer. A namespace has no alarms: its quota rejects each write by itself.
func (s *Server) Alarm(ctx context.Context, request *etcdserverpb.AlarmRequest) (*etcdserverpb.AlarmResponse, error) {
	if request.Action != etcdserverpb.AlarmRequest_GET {
		return nil, newUnimplementedError("changing an alarm")
	}
	_, header, err := s.read(ctx, &wire.NamespaceRead{})
	return &etcdserverpb.AlarmResponse{Header: header}, err
}
