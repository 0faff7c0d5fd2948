package node

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/epochkv/epochkv/internal/node/kv"
	"github.com/epochkv/epochkv/internal/storage/snapshot"
)

// loadedSnapshot is the content of a snapshot file.
type loadedSnapshot struct {
	store     *kv.Store
	byteCount int64
}

// listSnapshots returns the names of all snapshot files, incomplete ones included.
func (s *partitionSet) listSnapshots() ([]string, error) {
	names, err := s.config.FS.List()
	if err != nil {
		return nil, fmt.Errorf("list data directory: %w", err)
	}
	return slices.DeleteFunc(names, func(name string) bool { return !isSnapshotName(name) }), nil
}

// isSnapshotName reports whether newSnapshotWriter can have created the file name. An operator's files are left alone.
func isSnapshotName(name string) bool {
	var partition, incarnation, number uint64
	_, err := fmt.Sscanf(name, snapshotNameFormat, &partition, &incarnation, &number)
	return err == nil && strings.TrimSuffix(name, snapshot.TemporarySuffix) == fmt.Sprintf(snapshotNameFormat, partition, incarnation, number)
}

const snapshotNameFormat = snapshotPrefix + "%d-%d-%d"

// checkSnapshotFormats precedes the log's recovery, which changes files. It leaves all other errors to the loading.
func (s *partitionSet) checkSnapshotFormats(names []string) error {
	for _, name := range names {
		err := snapshot.Read(s.config.FS, name, func([]byte) error { return io.EOF })
		if errors.Is(err, snapshot.ErrNewerFormat) {
			return err
		}
	}
	return nil
}

func (s *partitionSet) loadSnapshot(name string, loader *kv.Loader, leaseTime time.Duration) (loaded loadedSnapshot, err error) {
	defer loader.Close()
	err = snapshot.Read(s.config.FS, name, func(chunk []byte) error {
		loaded.byteCount += int64(len(chunk))
		return loader.Add(chunk, leaseTime)
	})
	if errors.Is(err, snapshot.ErrCorrupt) || errors.Is(err, kv.ErrContentHash) {
		err = fmt.Errorf("%w: %w", err, errDamagedCopy)
	}
	if err == nil {
		loaded.store, err = loader.Finish()
	}
	return loaded, err
}

// installSnapshot gives the copy the store of its snapshot, without the ranges that no member has.
func (l *copyLoader) installSnapshot() error {
	p, file := l.partition, &l.partition.files.snapshot
	loader := kv.NewLoader(p.hashes, false)
	loader.KeepOnly(l.getMemberRanges())
	loaded, err := p.set.loadSnapshot(file.name, loader, 0)
	if err != nil {
		return err
	}
	if err := loaded.store.CheckAppliedIndex(file.position.Index); err != nil {
		return err
	}
	p.store.Close()
	p.store, file.byteCount = loaded.store, loaded.byteCount
	p.setHistoryLimit()
	return nil
}
