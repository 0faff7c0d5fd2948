package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/fanout"
)

const (
	pageLength = 10_000
	// maxReadCount bounds the reads of a partition that loses the history between two pages.
	maxReadCount = 10
)

var errIncompleteSource = fmt.Errorf("the cluster has the key %q or a lock under %q, so a restore into it is incomplete",
	markerKey, lockPrefix)

// Create writes the records of store's cluster to path, which it replaces atomically.
// Each partition appears as it was at one version, committed after the call began.
func Create(ctx context.Context, store fanout.Requester, path string) (Summary, error) {
	store = backgroundRequester{store}
	w, err := createWriter(path)
	if err != nil {
		return Summary{}, err
	}
	defer w.discard()
	w.summary.StartedAt = time.Now().UTC().Truncate(time.Microsecond)
	// A restore can complete before the marker's partition is read, and after the others were.
	if err := checkMarkerIsAbsent(ctx, store); err != nil {
		return Summary{}, err
	}
	routes, err := store.Do(ctx, &api.Request{Operation: api.Operation_OPERATION_ROUTES})
	if err != nil {
		return Summary{}, err
	}
	w.predecessors = slices.Clone(routes.PredecessorClusterIds)
	w.summary.ClusterID, err = fanout.VisitPartitions(ctx, store, 1, func(send fanout.Sender) error {
		return copyPartition(ctx, store, send, w)
	})
	if err != nil {
		return Summary{}, err
	}
	// One can also begin after the marker's partition was read.
	if err := checkMarkerIsAbsent(ctx, store); err != nil {
		return Summary{}, err
	}
	return w.summary, w.commit()
}

func checkMarkerIsAbsent(ctx context.Context, store fanout.Requester) error {
	_, err := store.Do(ctx, &api.Request{Operation: api.Operation_OPERATION_GET, Key: []byte(markerKey)})
	if errors.Is(err, client.ErrNotFound) {
		return nil
	}
	return cmp.Or(err, errIncompleteSource)
}

func copyPartition(ctx context.Context, store fanout.Requester, send fanout.Sender, w *writer) error {
	image, err := readPartition(send)
	for readCount := 1; errors.Is(err, client.ErrHistoryLost) && readCount < maxReadCount; readCount++ {
		if image, err = readSnapshot(send); errors.Is(err, client.ErrHistoryLost) {
			image, err = readPartition(send)
		}
	}
	if err != nil {
		return err
	}
	var sharedKeys []string
	for key, record := range image.records {
		if record.HolderCount != 0 {
			sharedKeys = append(sharedKeys, key)
		}
		if key == markerKey || record.Token != 0 && strings.HasPrefix(key, lockPrefix) {
			return errIncompleteSource
		}
		if !isRestorable(record) {
			delete(image.records, key)
		}
		record.SessionKey, record.SessionToken, record.IsSession, record.IsOffered = nil, 0, false, false
	}
	holderTTLMs, err := readLongestHolderTTL(send, sharedKeys)
	if err != nil {
		return err
	}
	w.longestHolderTTLMs = max(w.longestHolderTTLMs, holderTTLMs)
	// The fences are read second, so that each is at least as high as it was at the image's version.
	fences, err := readFences(send)
	if err != nil {
		return err
	}
	// So are the idempotency keys, which must cover each write in the image.
	idempotencyKeys, err := readIdempotencyKeys(send)
	if err != nil {
		return err
	}
	namespaces, namespaceVersion, err := readNamespaces(ctx, store, send)
	if err != nil {
		return err
	}
	w.summary.HighestVersion = max(w.summary.HighestVersion, image.version, namespaceVersion)
	for _, record := range slices.AppendSeq(slices.Concat(idempotencyKeys, fences, namespaces), maps.Values(image.records)) {
		if err := w.addRecord(record); err != nil {
			return err
		}
	}
	return nil
}

// isRestorable is false for a record that exists only for its holders or its session, since no token survives a restore.
// An attached lease keeps its TTL.
func isRestorable(record *api.Record) bool {
	return record.Token != 0 || record.SessionToken == 0 && record.HolderCount == 0
}

// readLongestHolderTTL returns the longest TTL among the holders of sharedKeys, in milliseconds. It sorts sharedKeys.
func readLongestHolderTTL(send fanout.Sender, sharedKeys []string) (ttlMs uint32, _ error) {
	slices.Sort(sharedKeys)
	for startToken := uint64(1); len(sharedKeys) > 0; {
		page, err := send(&api.Request{
			Operation: api.Operation_OPERATION_LIST, ListKind: api.ListKind_LIST_KIND_LEASES, WithHolders: true,
			StartAfter: []byte(sharedKeys[0]), StartToken: startToken, KeysOnly: true,
		})
		if err != nil {
			return 0, err
		}
		for _, record := range page.Records {
			if record.PermitCount != 0 {
				ttlMs = max(ttlMs, record.TtlMs)
			}
		}
		if !page.HasMore {
			break
		}
		// The next page begins at a shared key, and so skips the leases before it.
		index, isShared := slices.BinarySearch(sharedKeys, string(page.NextStartAfter))
		if startToken = 1; isShared && page.NextStartToken != 0 {
			startToken = page.NextStartToken
		} else if isShared {
			index++
		}
		sharedKeys = sharedKeys[index:]
	}
	return ttlMs, nil
}

func readIdempotencyKeys(send fanout.Sender) (keys []*api.Record, _ error) {
	for last := (*api.Record)(nil); ; last = keys[len(keys)-1] {
		page, err := send(&api.Request{
			Operation: api.Operation_OPERATION_LIST, ListKind: api.ListKind_LIST_KIND_IDEMPOTENCY_KEYS,
			StartAfter: last.GetKey(), IdempotencyHash: last.GetIdempotencyHash(), KeysOnly: true, Limit: pageLength,
		})
		if err != nil {
			return nil, err
		}
		if keys = append(keys, page.Records...); !page.HasMore {
			return keys, nil
		}
	}
}

func readFences(send fanout.Sender) (fences []*api.Record, _ error) {
	for startAfter := []byte(nil); ; {
		page, err := send(&api.Request{
			Operation: api.Operation_OPERATION_LIST, ListKind: api.ListKind_LIST_KIND_FENCES,
			StartAfter: startAfter, KeysOnly: true,
		})
		if err != nil {
			return nil, err
		}
		fences, startAfter = append(fences, page.Records...), page.NextStartAfter
		if !page.HasMore {
			return fences, nil
		}
	}
}

// partitionImage is the state, at version, of a partition's keys up to lastKey. It can lack renewals.
type partitionImage struct {
	records map[string]*api.Record
	lastKey []byte
	version uint64
}

// readPartition returns the state of a partition at the version of its last page.
// After each page it brings the earlier pages to that page's version.
func readPartition(send fanout.Sender) (*partitionImage, error) {
	image := &partitionImage{records: map[string]*api.Record{}}
	for {
		page, err := send(&api.Request{Operation: api.Operation_OPERATION_LIST, StartAfter: image.lastKey, Limit: pageLength})
		if err != nil {
			return nil, err
		}
		if err := image.advance(send, page.CommitVersion); err != nil {
			return nil, err
		}
		for _, record := range page.Records {
			image.records[string(record.Key)], image.lastKey = record, record.Key
		}
		if !page.HasMore {
			return image, nil
		}
	}
}

// readSnapshot returns the state of a partition at the version of its first page. It needs no history, but disk space in
// the owner, and it ends with the owner's epoch.
func readSnapshot(send fanout.Sender) (*partitionImage, error) {
	image := &partitionImage{records: map[string]*api.Record{}}
	for {
		page, err := send(&api.Request{
			Operation: api.Operation_OPERATION_LIST, ListKind: api.ListKind_LIST_KIND_SNAPSHOT,
			StartAfter: image.lastKey, AfterVersion: image.version, Limit: pageLength,
		})
		if err != nil {
			return nil, err
		}
		for _, record := range page.Records {
			image.records[string(record.Key)] = record
		}
		if image.version, image.lastKey = page.Version, page.NextStartAfter; !page.HasMore {
			return image, nil
		}
	}
}

// advance applies the changes up to version to the image.
func (p *partitionImage) advance(send fanout.Sender, version uint64) error {
	for p.lastKey != nil && p.version < version {
		changes, err := send(&api.Request{
			Operation: api.Operation_OPERATION_WATCH, IsPrefix: true, SkipRenewals: true, AfterVersion: p.version, Limit: pageLength,
		})
		if err != nil {
			return err
		}
		for _, event := range changes.Events {
			if event.Record.Version <= version && bytes.Compare(event.Record.Key, p.lastKey) <= 0 {
				p.applyEvent(event)
			}
		}
		p.version = changes.CommitVersion
	}
	p.version = version
	return nil
}

func (p *partitionImage) applyEvent(event *api.Event) {
	switch event.Type {
	case client.EventDelete, client.EventRelease, client.EventExpire:
		delete(p.records, string(event.Record.Key))
	default:
		p.records[string(event.Record.Key)] = event.Record
	}
}
