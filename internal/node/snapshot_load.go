package node

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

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

// startPreloading loads the complete snapshots while the caller reads the log, which tells which of them are in use:
// almost always all. It ignores errors, because a snapshot that is in use is then loaded again.
func (s *partitionSet) startPreloading(names []string) (wait func() map[string]loadedSnapshot) {
	results := make([]loadedSnapshot, len(names))
	var group errgroup.Group
	workerCount := min(s.tuning.RecoveryWorkerCount, len(names))
	for worker := range workerCount {
		group.Go(func() error {
			for index := worker; index < len(names); index += workerCount {
				if !strings.HasSuffix(names[index], snapshot.TemporarySuffix) {
					results[index], _ = s.loadSnapshot(names[index], kv.NewRecoveryLoader(), 0)
				}
			}
			return nil
		})
	}
	return func() map[string]loadedSnapshot {
		_ = group.Wait()
		byName := map[string]loadedSnapshot{}
		for index, name := range names {
			byName[name] = results[index]
		}
		return byName
	}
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

// installSnapshot gives the copy the store of its snapshot, which it loads unless it is preloaded.
func (l *copyLoader) installSnapshot() (err error) {
	p, file := l.partition, &l.partition.files.snapshot
	if l.snapshot.store == nil {
		if l.snapshot, err = p.set.loadSnapshot(file.name, kv.NewLoader(p.hashes, false), 0); err != nil {
			return err
		}
	}
	if err := l.snapshot.store.CheckAppliedIndex(file.position.Index); err != nil {
		return err
	}
	p.store.Close()
	p.store, file.byteCount = l.snapshot.store, l.snapshot.byteCount
	p.setHistoryLimit()
	return nil
}
