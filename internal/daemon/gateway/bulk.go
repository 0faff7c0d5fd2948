package gateway

import (
	"context"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
)

// bulkPageLength bounds the keys that one call removes, so that it ends within a usual deadline.
const bulkPageLength = 1000

func (s *service) DeletePrefix(ctx context.Context, request *api.DeletePrefixRequest) (*api.BulkResponse, error) {
	prefix, startAfter, err := authorizePage(ctx, request, api.Operation_OPERATION_DELETE)
	if err != nil {
		return nil, err
	}
	options := client.BulkOptions{
		StartAfter: startAfter, Limit: bulkPageLength, AllowEmptyPrefix: request.AllowEmptyPrefix,
	}
	return s.runBulk(ctx, func() (client.BulkResult, error) { return s.client.DeletePrefix(ctx, prefix, options) })
}

func (s *service) RevokeLeases(ctx context.Context, request *api.RevokeLeasesRequest) (*api.BulkResponse, error) {
	prefix, startAfter, err := authorizePage(ctx, request, api.Operation_OPERATION_LEASE_REVOKE)
	if err != nil {
		return nil, err
	}
	options := client.BulkOptions{StartAfter: startAfter, Limit: bulkPageLength, Immediately: request.Immediate}
	return s.runBulk(ctx, func() (client.BulkResult, error) {
		return s.client.RevokeLeases(ctx, prefix, request.Holder, options)
	})
}

// runBulk counts each key of the page toward the sender's unfinished calls, as for the elements of a batch.
func (s *service) runBulk(ctx context.Context, remove func() (client.BulkResult, error)) (*api.BulkResponse, error) {
	release, err := reserve(ctx, &s.pools.others.calls, bulkPageLength)
	if err != nil {
		return nil, err
	}
	defer release()
	result, err := remove()
	if err != nil {
		return nil, err
	}
	return &api.BulkResponse{
		RemovedCount: uint32(result.RemovedCount), SkippedLeaseCount: uint32(result.SkippedLeaseCount),
		NextPageToken: encodeKeyToken(result.NextStartAfter),
	}, nil
}
