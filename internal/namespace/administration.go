package namespace

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/fanout"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	sweepPollInterval = 50 * time.Millisecond
	listConcurrency   = 16
)

// Description is a namespace and its state.
type Description struct {
	Name string
	Head *wire.NamespaceHead
}

// List returns the namespaces of store's cluster in the order of their names, with those whose deletion is unfinished.
func List(ctx context.Context, store fanout.Requester) ([]Description, error) {
	var mutex sync.Mutex
	byName := map[string]Description{}
	_, err := fanout.VisitPartitions(ctx, store, listConcurrency, func(send fanout.Sender) error {
		descriptions, err := ListPartition(send)
		mutex.Lock()
		defer mutex.Unlock()
		for _, description := range descriptions {
			byName[description.Name] = description
		}
		return err
	})
	return slices.SortedFunc(maps.Values(byName), func(a, b Description) int { return strings.Compare(a.Name, b.Name) }), err
}

// ListPartition returns the namespaces of one partition.
func ListPartition(send fanout.Sender) (descriptions []Description, _ error) {
	for startAfter := []byte(nil); ; {
		page, err := send(&api.Request{
			Operation: api.Operation_OPERATION_LIST, ListKind: api.ListKind_LIST_KIND_NAMESPACES, StartAfter: startAfter,
		})
		if err != nil {
			return nil, err
		}
		for _, record := range page.Records {
			description := Description{string(record.Key), new(wire.NamespaceHead)}
			if err := description.Head.UnmarshalVT(record.Value); err != nil {
				return nil, fmt.Errorf("namespace %q: decode its head: %w", record.Key, err)
			}
			descriptions, startAfter = append(descriptions, description), record.Key
		}
		if !page.HasMore {
			return descriptions, nil
		}
	}
}

// WaitForSweep returns once the changes that a compaction at revision has made obsolete are removed.
func (h *Handle) WaitForSweep(ctx context.Context, revision int64) error {
	return h.waitUntil(ctx, func(head *wire.NamespaceHead) bool {
		return head.Id == 0 || head.SweepSequence == 0 || head.FloorRevision > revision
	})
}

// WaitForRemoval returns once the records of the deleted namespace with id are removed, and so its name is free.
func (h *Handle) WaitForRemoval(ctx context.Context, id uint64) error {
	return h.waitUntil(ctx, func(head *wire.NamespaceHead) bool { return head.Id != id })
}

func (h *Handle) waitUntil(ctx context.Context, isReached func(*wire.NamespaceHead) bool) error {
	for {
		result, err := h.ReadHead(ctx)
		if result == nil {
			return err
		}
		if isReached(result.Head) {
			return nil
		}
		select {
		case <-time.After(sweepPollInterval):
		case <-ctx.Done():
			return fmt.Errorf("namespace %q: waiting for the removal of its records: %w", h.name, context.Cause(ctx))
		}
	}
}
