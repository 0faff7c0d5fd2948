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
		StartAfter: startAfter, Limit: bulkPageLength, AllowEmptyPrefix: request.AllowEmptyPrefix, Proxy: &client.Proxy{Scope: getScope(ctx)},
	}
	if options.GetMaxVersion, err = getSender(ctx).decodeBulkPermit(request.Permit, prefix); err != nil {
		return nil, err
	}
	return s.runBulk(ctx, func() (client.BulkResult, error) { return s.backend.DeletePrefix(ctx, prefix, options) })
}

func (s *service) RevokeLeases(ctx context.Context, request *api.RevokeLeasesRequest) (*api.BulkResponse, error) {
	prefix, startAfter, err := authorizePage(ctx, request, api.Operation_OPERATION_LEASE_REVOKE)
	if err != nil {
		return nil, err
	}
	options := client.BulkOptions{StartAfter: startAfter, Limit: bulkPageLength, Immediately: request.Immediate}
	revocation := &api.Request{Operation: api.Operation_OPERATION_LEASE_REVOKE, Key: []byte(prefix)}
	if err := authorize(ctx, revocation); err != nil {
		return nil, err
	}
	options.Actor, options.Proxy = revocation.Actor, &client.Proxy{Scope: revocation.Scope}
	if options.GetMaxVersion, err = getSender(ctx).decodeBulkPermit(request.Permit, prefix); err != nil {
		return nil, err
	}
	return s.runBulk(ctx, func() (client.BulkResult, error) {
		return s.backend.RevokeLeases(ctx, prefix, request.Holder, options)
	})
}

// decodeBulkPermit returns the client.BulkOptions.GetMaxVersion of a removal under prefix, or nil if it is unordered.
// Each removal has a condition, so neither a delay nor a repetition reaches a later write, and the permit never expires.
func (s *senderContext) decodeBulkPermit(text, prefix string) (func(key string) uint64, error) {
	if s.waiveOrder(text != "") {
		return nil, nil
	}
	missingProof := "the removal has no permit"
	if text != "" {
		decoded, err := s.decodePermit(text)
		if err != nil {
			return nil, err
		}
		if decoded.coversPrefix(prefix) {
			s.gateway.config.WriteCounts.permit.Add(1)
			return decoded.getVersion, nil
		}
		missingProof = "the permit was not issued for this prefix"
	}
	// The rejection offers no permit, because one for thousands of partitions would not fit in a header or a trailer.
	s.gateway.config.WriteCounts.missing.Add(1)
	if s.httpMethod != "" {
		return nil, formatPermitError(missingProof, "the field permit, whose value GET /v1/permit?prefix=true&key=PREFIX returns")
	}
	return nil, formatPermitError(missingProof, "the field permit set to the result of GetPermit with prefix")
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
