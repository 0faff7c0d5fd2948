package node

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/kv"
	"github.com/epochkv/epochkv/internal/replication"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/snapshot"
	"github.com/epochkv/epochkv/internal/wal"
	"github.com/epochkv/epochkv/internal/wire"
)

// errDamagedCopy marks damage that costs one copy, which the node then rebuilds from its peers.
var errDamagedCopy = errors.New("copy is damaged")

type entriesRecord struct {
	offset  wal.Offset
	entries *wire.Append
}

// logContents is a write-ahead log, sorted by partition.
type logContents struct {
	// node is nil if the log has no checkpoint, and so describes no copy.
	node    *wire.NodeState
	states  *routing.Table[*wire.CopyState]
	entries map[routing.Partition][]entriesRecord
}

// recoverCopies opens the log and rebuilds every copy that it describes.
func (n *Node) recoverCopies() error {
	log, records, err := wal.Open(n.config.FS, wal.Options{SegmentBytes: n.tuning.SegmentBytes, OnFailure: n.handleLogFailure})
	if err != nil {
		return fmt.Errorf("open write-ahead log: %w", err)
	}
	s := &n.storage
	s.log, s.saveFailedAt = log, -housekeepingInterval
	if damage := log.Damage(); damage != "" {
		n.counters.DamagedLogs++
		n.logger.Warn("write-ahead log is damaged; the node recovers the rest from its peers", "damage", damage)
	}
	contents, err := sortRecords(records)
	if err != nil {
		return err
	}
	if state := contents.node; state != nil {
		if state.Name != n.config.Name {
			return fmt.Errorf("the data directory belongs to node %q, not to node %q", state.Name, n.config.Name)
		}
		n.clusterID = state.ClusterId
		n.setLayout(routing.Layout(state.RootCount))
		if value, isValid := n.config.Marker.Load(); isValid && value.Incarnation == state.Incarnation && uint64(log.Durable()) >= value.Offset {
			s.provenIncarnation = state.Incarnation
		}
		if err := n.loadCopies(contents); err != nil {
			return err
		}
	}
	return n.findOrphans()
}

func sortRecords(records []wal.Record) (*logContents, error) {
	contents := &logContents{entries: map[routing.Partition][]entriesRecord{}}
	for _, encoded := range records {
		var record wire.LogRecord
		if err := record.UnmarshalVTUnsafe(encoded.Data); err != nil {
			return nil, fmt.Errorf("decode log record at offset %d: %w", encoded.Offset, err)
		}
		if record.Node != nil {
			contents.node = record.Node.CloneVT()
			contents.states = routing.NewTable[*wire.CopyState](routing.Layout(record.Node.RootCount))
		}
		if contents.node != nil {
			for _, state := range record.Copies {
				contents.states.Set(routing.Partition(state.Partition), state.CloneVT())
			}
		}
		if record.Entries != nil {
			id := routing.Partition(record.Entries.Partition)
			contents.entries[id] = append(contents.entries[id], entriesRecord{encoded.Offset, record.Entries})
		}
	}
	return contents, nil
}

// listRecords returns the records of id and its ancestors from offset on, in log order.
func (c *logContents) listRecords(id routing.Partition, offset wal.Offset) []entriesRecord {
	if id == 0 {
		return nil
	}
	records := c.listRecords(id.Parent(), offset)
	for _, record := range c.entries[id] {
		if record.offset >= offset {
			records = append(records, record)
		}
	}
	return records
}

func (n *Node) loadCopies(contents *logContents) error {
	states := contents.states.List()
	failures := make([]error, len(states))
	var group errgroup.Group
	group.SetLimit(n.tuning.RecoveryWorkerCount)
	for index, state := range states {
		p := n.newPartition(routing.Partition(state.Partition))
		p.resetCopy(replication.State{Promised: ids.Epoch(state.PromisedEpoch)})
		n.addPartition(p)
		if state.HasCopy {
			group.Go(func() error {
				if failures[index] = p.load(state, contents); !errors.Is(failures[index], errDamagedCopy) {
					return failures[index]
				}
				return nil
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for index, p := range n.partitionList {
		if failures[index] != nil {
			n.counters.DamagedCopies++
			n.logger.Warn("discarded copy; the node recovers it from its peers", "partition", p.id, "error", failures[index])
			p.store.Close()
			p.resetCopy(replication.State{Promised: p.copy.GetState().Promised})
		}
	}
	return nil
}

// load rebuilds the copy from its snapshot and log records. It touches nothing that other partitions share.
func (p *partition) load(state *wire.CopyState, contents *logContents) error {
	p.files.snapshot = snapshotFile{name: strings.Clone(state.SnapshotName), position: replication.DecodePosition(state.SnapshotPosition)}
	p.files.replayOffset = wal.Offset(state.ReplayOffset)
	if state.SnapshotName != "" {
		if err := p.loadSnapshot(); err != nil {
			return fmt.Errorf("snapshot %q: %w", state.SnapshotName, err)
		}
	}
	copyState := replication.State{Promised: ids.Epoch(state.PromisedEpoch), HasCopy: true, IsCurrent: state.IsCurrent}
	p.copy = replication.NewCopy(&p.node.replication, p, p.id, copyState, p.files.snapshot.position)
	var replayer applier
	for _, record := range contents.listRecords(p.id, p.files.replayOffset) {
		p.files.pinnedOffset = min(p.files.pinnedOffset, record.offset)
		if err := p.copy.Replay(record.entries); err != nil {
			return fmt.Errorf("log record at offset %d: %w: %w", record.offset, err, errDamagedCopy)
		}
		if err := replayer.applyEntries(p.store, p.copy.Log(), 0, p.copy.CommitIndex(), 0); err != nil {
			return fmt.Errorf("partition %d: %w", p.id, err)
		}
		p.copy.ReleaseLog(p.store.AppliedIndex())
	}
	return nil
}

func (p *partition) loadSnapshot() error {
	file := &p.files.snapshot
	loader := kv.NewLoader(p.hashes, false)
	defer loader.Close()
	err := snapshot.Read(p.node.config.FS, file.name, func(chunk []byte) error {
		file.byteCount += int64(len(chunk))
		return loader.Add(chunk, 0)
	})
	if errors.Is(err, snapshot.ErrCorrupt) {
		return fmt.Errorf("%w: %w", err, errDamagedCopy)
	}
	if err != nil {
		return err
	}
	store, err := finishLoading(loader, file.position)
	if err != nil {
		return err
	}
	p.store.Close()
	p.store = store
	return nil
}

func (n *Node) findOrphans() error {
	names, err := n.config.FS.List()
	if err != nil {
		return fmt.Errorf("list data directory: %w", err)
	}
	n.storage.orphans = slices.DeleteFunc(names, func(name string) bool {
		return !strings.HasPrefix(name, snapshotPrefix) ||
			slices.ContainsFunc(n.partitionList, func(p *partition) bool { return p.files.snapshot.name == name })
	})
	return nil
}
