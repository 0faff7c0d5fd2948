// Package namespace sends the calls of etcd namespaces to their owners. docs/internals/namespaces.md describes them.
package namespace

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/fanout"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// DefaultName is the namespace of a listener that names none.
	DefaultName = "default"
	// DefaultQuotaBytes is the quota of a namespace whose creation names none.
	DefaultQuotaBytes = 256 << 20
	// maxRemainderCount bounds the remainders that share a read.
	maxRemainderCount = 64
)

// Error reports a call that its namespace has rejected, and that has had no effect.
type Error struct {
	Namespace string
	Failure   wire.NamespaceFailure
	Message   string
}

func (e *Error) Error() string {
	switch e.Failure {
	case wire.NamespaceFailure_NAMESPACE_FAILURE_NO_NAMESPACE:
		return fmt.Sprintf("namespace %q does not exist", e.Namespace)
	case wire.NamespaceFailure_NAMESPACE_FAILURE_NAMESPACE_EXISTS:
		return fmt.Sprintf("namespace %q exists, or its deletion is unfinished", e.Namespace)
	case wire.NamespaceFailure_NAMESPACE_FAILURE_INVALID:
		return fmt.Sprintf("namespace %q: %s", e.Namespace, e.Message)
	default:
		reason := strings.TrimPrefix(e.Failure.String(), "NAMESPACE_FAILURE_")
		return fmt.Sprintf("namespace %q: %s", e.Namespace, strings.ToLower(strings.ReplaceAll(reason, "_", " ")))
	}
}

// GetFailure returns the Failure of the Error in err, or NAMESPACE_FAILURE_NONE.
func GetFailure(err error) wire.NamespaceFailure {
	if rejection, isRejection := errors.AsType[*Error](err); isRejection {
		return rejection.Failure
	}
	return wire.NamespaceFailure_NAMESPACE_FAILURE_NONE
}

// Result is an owner's answer. It also accompanies an Error.
type Result struct {
	wire.NamespaceResult
	ClusterID, Epoch, CommitVersion uint64
}

// Handle addresses one namespace, which need not exist. It is safe for concurrent use.
type Handle struct {
	name  string
	tag   []byte
	scope uint64
	store fanout.Requester
	// limit is nil unless the Handle comes from WithLimit.
	limit *weightLimit
}

// NewHandle returns the Handle of the namespace with name.
func NewHandle(store fanout.Requester, name string) *Handle {
	tag := GetTag(name)
	digest := sha256.Sum256(tag)
	return &Handle{name: name, tag: tag, scope: binary.LittleEndian.Uint64(digest[:]) &^ 1, store: store}
}

// GetTag returns the key that routes the calls of the namespace with name.
func GetTag(name string) []byte { return []byte("{" + name + "}") }

// Name returns the namespace's name.
func (h *Handle) Name() string { return h.name }

// Scope returns the scope of the namespace's requests, so each namespace is a tenant with limits of its own.
// It is even, and that of a certificate is odd, so no certificate's name shares it.
func (h *Handle) Scope() uint64 { return h.scope }

type encodable interface{ MarshalVT() ([]byte, error) }

func (h *Handle) call(ctx context.Context, request *api.Request, call encodable) (_ *Result, err error) {
	request.Key, request.Scope = h.tag, h.scope
	if request.Value, err = call.MarshalVT(); err != nil {
		return nil, err
	}
	if h.limit != nil {
		class, weight := h.limit.getClass(request, call), getWeight(call, len(request.Value))
		if err := h.limit.acquireWeight(ctx, class, weight); err != nil {
			return nil, fmt.Errorf("namespace %q: waiting for its earlier calls: %w", h.name, err)
		}
		defer h.limit.releaseWeight(class, weight)
	}
	response, err := h.store.Do(ctx, request)
	if err != nil {
		return nil, err
	}
	result := &Result{ClusterID: response.ClusterId, Epoch: response.Epoch, CommitVersion: response.CommitVersion}
	if err := result.UnmarshalVTUnsafe(response.Value); err != nil {
		return nil, fmt.Errorf("namespace %q: decode the result of %v: %w", h.name, request.Operation, err)
	}
	if result.Failure != wire.NamespaceFailure_NAMESPACE_FAILURE_NONE {
		return result, &Error{h.name, result.Failure, result.Message}
	}
	return result, nil
}

// Read runs a linearizable read. A limited Handle lets hundreds of light reads run at once, so those accept only a small
// result, and are repeated with bulkWeight for a larger one.
func (h *Handle) Read(ctx context.Context, read *wire.NamespaceRead) (*Result, error) {
	if h.limit != nil && read.Transaction != nil {
		light := &wire.NamespaceRead{Transaction: read.Transaction, MaxResultBytes: maxLightResultBytes}
		if getWeight(light, 0) < bulkWeight {
			result, err := h.call(ctx, &api.Request{Operation: api.Operation_OPERATION_NAMESPACE_READ}, light)
			if err != nil || !result.IsOmitted {
				return result, err
			}
		}
	}
	return h.call(ctx, &api.Request{Operation: api.Operation_OPERATION_NAMESPACE_READ}, read)
}

// ReadHead returns a result with the namespace's head.
func (h *Handle) ReadHead(ctx context.Context) (*Result, error) {
	return h.Read(ctx, &wire.NamespaceRead{})
}

// Write applies write at most once. Any put can start a leader's term, so a lease delay holds back every transaction.
func (h *Handle) Write(ctx context.Context, write *wire.NamespaceWrite) (*Result, error) {
	startsTerm := write.Transaction != nil || write.Grant != nil
	return h.call(ctx, &api.Request{Operation: api.Operation_OPERATION_NAMESPACE_WRITE, StartsTerm: startsTerm}, write)
}

// KeepAlive restarts the TTL of the lease with id.
func (h *Handle) KeepAlive(ctx context.Context, id int64) (*Result, error) {
	return h.call(ctx, &api.Request{Operation: api.Operation_OPERATION_NAMESPACE_KEEP_ALIVE}, &wire.NamespaceLease{Id: id})
}

// Watch returns a page with the events of the next whole revisions, and waits up to wait for one. It can have no event.
// If NextSequence is not 0, the page has only a part of the first revision, and the next call continues at that sequence.
func (h *Handle) Watch(ctx context.Context, watch *wire.NamespaceWatch, wait time.Duration) (*Result, error) {
	result, err := h.call(ctx, &api.Request{Operation: api.Operation_OPERATION_NAMESPACE_WATCH, WaitMs: uint32(wait.Milliseconds())}, watch)
	if err == nil && result.NextRevision != watch.FirstRevision {
		result.Events = slices.DeleteFunc(result.Events, func(event *wire.NamespaceEvent) bool { return event.Current.ModRevision == result.NextRevision })
		result.NextSequence = 0
	}
	return result, err
}

// Scan returns the first keys of scan, and the remainder.
func (h *Handle) Scan(ctx context.Context, scan *wire.NamespaceScan) (*wire.OperationResult, error) {
	transaction := &wire.NamespaceTransaction{Success: []*wire.NamespaceOperation{{Scan: scan}}}
	result, err := h.Read(ctx, &wire.NamespaceRead{Transaction: transaction})
	if err != nil {
		return nil, err
	}
	return result.Transaction.Results[0], nil
}

// CompleteScans reads the remainders in result and in its descendants. It calls reserve with the size and the number of keys of each page.
func (h *Handle) CompleteScans(ctx context.Context, result *wire.OperationResult, reserve func(byteCount, keyCount int) error) error {
	for incomplete := appendIncomplete(nil, result); len(incomplete) > 0; {
		batch, transaction := incomplete[:min(len(incomplete), maxRemainderCount)], new(wire.NamespaceTransaction)
		for _, scanned := range batch {
			transaction.Success = append(transaction.Success, &wire.NamespaceOperation{Scan: scanned.Remainder})
		}
		pages, err := h.Read(ctx, &wire.NamespaceRead{Transaction: transaction})
		if err != nil {
			return err
		}
		keyCount := 0
		for _, page := range pages.Transaction.Results {
			keyCount += len(page.Keys)
		}
		if err := reserve(pages.SizeVT(), keyCount); err != nil {
			return err
		}
		for index, scanned := range batch {
			page := pages.Transaction.Results[index]
			scanned.Keys, scanned.Count, scanned.Remainder = append(scanned.Keys, page.Keys...), scanned.Count+page.Count, page.Remainder
		}
		incomplete = slices.DeleteFunc(incomplete, func(scanned *wire.OperationResult) bool { return scanned.Remainder == nil })
	}
	return nil
}

// appendIncomplete appends those of result and its descendants that have a remainder to results.
func appendIncomplete(results []*wire.OperationResult, result *wire.OperationResult) []*wire.OperationResult {
	if result.Remainder != nil {
		results = append(results, result)
	}
	for _, child := range result.Results {
		results = appendIncomplete(results, child)
	}
	return results
}

// ListLeases returns the ID and TTL of each lease that exists throughout the call, with the result of the last page.
// Unless reserve is nil, it calls that with the number of leases in each page that another follows.
func (h *Handle) ListLeases(ctx context.Context, reserve func(leaseCount int) error) (*Result, error) {
	var leases []*wire.NamespaceLease
	for firstID := int64(0); ; firstID = leases[len(leases)-1].Id + 1 {
		result, err := h.Read(ctx, &wire.NamespaceRead{FirstLease: &firstID})
		if err != nil {
			return nil, err
		}
		if leases = append(leases, result.Leases...); !result.HasMoreLeases {
			result.Leases = leases
			return result, nil
		}
		if reserve != nil {
			if err := reserve(len(result.Leases)); err != nil {
				return nil, err
			}
		}
	}
}
