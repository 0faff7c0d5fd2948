package node

import (
	"errors"
	"fmt"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/replication"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/storage/wal"
	"github.com/epochkv/epochkv/internal/wire"
)

// copyLoader rebuilds a copy from its snapshot and log records. It touches nothing that other partitions share.
type copyLoader struct {
	partition *partition
	state     *wire.CopyState
	// snapshot has no store until it is loaded.
	snapshot loadedSnapshot
	// records holds the copy's part of the segment that is being replayed.
	records []*entriesRecord
	applier applier
	// damage matches errDamagedCopy, and ends the loading.
	damage error
}

func (s *partitionSet) loadCopies(states []*wire.CopyState, recovery *wal.Recovery, preloaded map[string]loadedSnapshot) error {
	var loaders []*copyLoader
	for _, state := range states {
		p := s.newPartition(routing.Partition(state.Partition))
		p.resetCopy(replication.State{Promised: ids.Epoch(state.PromisedEpoch)})
		s.addPartition(p)
		if state.HasCopy {
			loader := &copyLoader{partition: p, state: state}
			if loaded := preloaded[state.SnapshotName]; loaded.store != nil && loaded.store.Range() == p.hashes {
				loader.snapshot = loaded
			}
			loaders = append(loaders, loader)
		}
	}
	clear(preloaded)
	if err := s.runLoaders(loaders, (*copyLoader).loadBase); err != nil {
		return err
	}
	if err := s.replayLog(loaders, recovery); err != nil {
		return err
	}
	for _, loader := range loaders {
		p := loader.partition
		p.store.SetReplaying(false)
		if loader.damage != nil {
			s.counters.DamagedCopies++
			s.logger.Warn("discarded copy; the node recovers it from its peers", "partition", p.id, "error", loader.damage)
			p.store.Close()
			p.resetCopy(replication.State{Promised: p.copy.GetState().Promised})
		}
	}
	return nil
}

// runLoaders runs step on all loaders of undamaged copies, several at once.
func (s *partitionSet) runLoaders(loaders []*copyLoader, step func(*copyLoader) error) error {
	var group errgroup.Group
	group.SetLimit(s.tuning.RecoveryWorkerCount)
	for _, loader := range loaders {
		if loader.damage == nil {
			group.Go(func() error {
				err := step(loader)
				if errors.Is(err, errDamagedCopy) {
					loader.damage, err = err, nil
				}
				return err
			})
		}
	}
	return group.Wait()
}

// loadBase makes the copy that of its snapshot, if it has one.
func (l *copyLoader) loadBase() error {
	p, state := l.partition, l.state
	p.files.snapshot = snapshotFile{name: strings.Clone(state.SnapshotName), position: replication.DecodePosition(state.SnapshotPosition)}
	p.files.replayOffset = wal.Offset(state.ReplayOffset)
	if state.SnapshotName != "" {
		if err := l.installSnapshot(); err != nil {
			return fmt.Errorf("snapshot %q: %w", state.SnapshotName, err)
		}
	}
	copyState := replication.State{
		Promised: ids.Epoch(state.PromisedEpoch), HasCopy: true, IsCurrent: state.IsCurrent,
		IsPartial: state.IsPartial, CopiedIndex: ids.LogIndex(state.CopiedIndex),
	}
	p.copy = replication.NewCopy(&p.shard.replication, p, p.stopServing, p.id, copyState, p.files.snapshot.position)
	p.store.SetReplaying(true)
	return nil
}
