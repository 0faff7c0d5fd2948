package etcdapi

import (
	"context"
	"fmt"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/namespace"
	"github.com/epochkv/epochkv/internal/node/kv/mvcc"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// maxReadAttemptCount bounds the repetitions of a read whose revision is compacted between two of its pages.
	maxReadAttemptCount = 3
	// maxPagedCallCount bounds a namespace's calls that read further pages. If hundreds took turns, none would end in time.
	maxPagedCallCount = 4
)

// Range implements etcdserverpb.KVServer.
func (s *Server) Range(ctx context.Context, request *etcdserverpb.RangeRequest) (*etcdserverpb.RangeResponse, error) {
	request.Revision = max(request.Revision, 0)
	response, err := s.runOperation(ctx, &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestRange{RequestRange: request}})
	if err != nil {
		return nil, err
	}
	single := response.Responses[0].GetResponseRange()
	single.Header = response.Header
	return single, nil
}

// Put implements etcdserverpb.KVServer.
func (s *Server) Put(ctx context.Context, request *etcdserverpb.PutRequest) (*etcdserverpb.PutResponse, error) {
	response, err := s.runOperation(ctx, &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: request}})
	if err != nil {
		return nil, err
	}
	single := response.Responses[0].GetResponsePut()
	single.Header = response.Header
	return single, nil
}

// DeleteRange implements etcdserverpb.KVServer.
func (s *Server) DeleteRange(ctx context.Context, request *etcdserverpb.DeleteRangeRequest) (*etcdserverpb.DeleteRangeResponse, error) {
	operation := &etcdserverpb.RequestOp_RequestDeleteRange{RequestDeleteRange: request}
	response, err := s.runOperation(ctx, &etcdserverpb.RequestOp{Request: operation})
	if err != nil {
		return nil, err
	}
	single := response.Responses[0].GetResponseDeleteRange()
	single.Header = response.Header
	return single, nil
}

func (s *Server) runOperation(ctx context.Context, operation *etcdserverpb.RequestOp) (*etcdserverpb.TxnResponse, error) {
	return s.Txn(ctx, &etcdserverpb.TxnRequest{Success: []*etcdserverpb.RequestOp{operation}})
}

// Txn implements etcdserverpb.KVServer.
func (s *Server) Txn(ctx context.Context, request *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	var converter transactionConverter
	transaction, err := converter.convertTransaction(request, maxTransactionOperations)
	if err == nil && converter.writeCount > mvcc.MaxOperationCount {
		err = rpctypes.ErrGRPCTooManyOps // checkOverlaps compares each put with each deletion.
	}
	if err == nil && converter.writeCount > 1 {
		_, err = checkOverlaps(transaction)
	}
	if err != nil {
		return nil, err
	}
	run := s.readTransaction
	if converter.writeCount > 0 {
		run = s.writeTransaction
	}
	result, header, err := run(ctx, transaction)
	if err != nil {
		return nil, err
	}
	response := newTransactionResponse(request, result)
	response.Header = header
	return response, nil
}

func (s *Server) writeTransaction(ctx context.Context, transaction *wire.NamespaceTransaction,
) (*wire.OperationResult, *etcdserverpb.ResponseHeader, error) {
	result, header, err := s.write(ctx, &wire.NamespaceWrite{Transaction: transaction})
	if err != nil {
		return nil, nil, err
	}
	if !hasRemainder(result.Transaction) {
		return result.Transaction, header, nil
	}
	pagedCalls := getCaller(ctx).pagedCalls
	if err = pagedCalls.Acquire(ctx, 1); err == nil {
		defer pagedCalls.Release(1)
		err = s.completeScans(ctx, result.Transaction)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%w: the write has applied, but its results are unavailable: %w", client.ErrUnknown, err)
	}
	return result.Transaction, header, nil
}

func (s *Server) readTransaction(ctx context.Context, transaction *wire.NamespaceTransaction,
) (*wire.OperationResult, *etcdserverpb.ResponseHeader, error) {
	read, pagedCalls := &wire.NamespaceRead{Transaction: transaction}, getCaller(ctx).pagedCalls
	result, header, err := s.read(ctx, read)
	if err != nil {
		return nil, nil, err
	}
	if !hasRemainder(result.Transaction) {
		return result.Transaction, header, nil
	}
	if !pagedCalls.TryAcquire(1) {
		result = nil // Thousands of waiting calls must not hold a page each.
		if err := getCaller(ctx).waitForPagedCall(ctx); err != nil {
			return nil, nil, err
		}
	}
	defer pagedCalls.Release(1)
	for range maxReadAttemptCount {
		if result == nil {
			if result, header, err = s.read(ctx, read); err != nil {
				return nil, nil, err
			}
		}
		err = s.completeScans(ctx, result.Transaction)
		if namespace.GetFailure(err) != wire.NamespaceFailure_NAMESPACE_FAILURE_COMPACTED {
			return result.Transaction, header, err
		}
		result = nil
	}
	return nil, nil, rpctypes.ErrGRPCTimeout
}

// completeScans reads the pages that the owner has left out of result.
func (s *Server) completeScans(ctx context.Context, result *wire.OperationResult) error {
	return s.readPages(ctx, func(ctx context.Context, reserve func(byteCount, keyCount int) error) error {
		return getCaller(ctx).calls.CompleteScans(ctx, result, reserve)
	})
}

func hasRemainder(result *wire.OperationResult) bool {
	for _, child := range result.Results {
		if hasRemainder(child) {
			return true
		}
	}
	return result.Remainder != nil
}

// Compact implements etcdserverpb.KVServer.
func (s *Server) Compact(ctx context.Context, request *etcdserverpb.CompactionRequest) (*etcdserverpb.CompactionResponse, error) {
	_, header, err := s.write(ctx, &wire.NamespaceWrite{CompactRevision: &request.Revision})
	if err != nil {
		return nil, err
	}
	if request.Physical && getCaller(ctx).calls.WaitForSweep(ctx, request.Revision) != nil {
		return nil, rpctypes.ErrGRPCTimeout
	}
	return &etcdserverpb.CompactionResponse{Header: header}, nil
}
