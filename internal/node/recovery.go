package node

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/storage/wal"
	"github.com/epochkv/epochkv/internal/wire"
)

// errDamagedCopy marks damage that costs one copy, which the node then rebuilds from its peers.
var errDamagedCopy = errors.New("copy is damaged")

// errInvalidEntry marks a committed entry that cannot be applied. It costs the copy its log from that entry on.
var errInvalidEntry = errors.New("invalid log entry")

// manifest is the last state of the node and of its copies in the write-ahead log.
type manifest struct {
	// node is nil if the log has no checkpoint, and so describes no copy.
	node     *wire.NodeState
	states   *routing.Table[*wire.CopyState]
	registry *wire.StoredRegistry
}

// recoverCopies opens the log and rebuilds every copy that it describes.
func (n *Node) recoverCopies() error {
	names, err := n.partitions.listSnapshots()
	if err != nil {
		return err
	}
	if err := n.partitions.checkSnapshotFormats(names); err != nil {
		return err
	}
	recovery, err := n.recoverLog()
	if err != nil {
		return fmt.Errorf("open write-ahead log: %w", err)
	}
	log := n.log
	log.open(recovery.Log)
	if damage := log.Damage(); damage != "" {
		n.counters.DamagedLogs++
		n.logger.Warn("write-ahead log is damaged; the node recovers the rest from its peers", "damage", damage)
	}
	if err := log.readDamageFile(); err != nil {
		return err
	}
	if err := n.resources.disk.load(n.environment, recovery.Log); err != nil {
		return err
	}
	contents, err := decodeManifest(recovery.Selected)
	if err != nil {
		return err
	}
	if state := contents.node; state != nil {
		if state.Name != n.config.Name {
			return fmt.Errorf("the data directory belongs to node %q, not to node %q", state.Name, n.config.Name)
		}
		n.clusterID, n.restore, log.loggedIncarnation = state.ClusterId, state.Restore.CloneVT(), state.Incarnation
		n.loadRegistry(contents.registry)
		n.setLayout(routing.Layout(state.RootCount))
		if value, isValid := n.config.Marker.Load(); isValid && value.Incarnation == state.Incarnation && uint64(log.Durable()) >= value.Offset {
			log.provenIncarnation = state.Incarnation
		}
		if err := log.detectMissingRecords(state.Incarnation); err != nil {
			return err
		}
		if err := n.partitions.loadCopies(contents.states.List(), recovery); err != nil {
			return err
		}
	}
	n.partitions.findOrphans(names)
	return nil
}

// recoverLog opens the write-ahead log, with the space of the reserve if the file system is full.
func (n *Node) recoverLog() (*wal.Recovery, error) {
	options := wal.Options{
		SegmentBytes: n.tuning.SegmentBytes, Nonce: n.config.Nonce, OnFailure: n.log.handleFailure, OnDamage: n.log.createDamageFile,
	}
	options.ReadOnlyBelowFormat = uint32(ids.MinClusterVersion) // The node may have to exit instead of registering.
	if n.config.DiskQuotaBytes > 0 {
		options.OnNoSpace = n.noteDiskError
		options.FreeSpace = n.freeReserveForLog
	}
	recovery, err := wal.Recover(n.config.FS, options, isStateRecord)
	if n.canUseReserve(err) && truncateReserve(n.config.FS) == nil {
		return wal.Recover(n.config.FS, options, isStateRecord)
	}
	return recovery, err
}

// isStateRecord reports whether an encoded wire.LogRecord holds anything but entries.
func isStateRecord(data []byte) bool {
	const entriesField = 1
	number, _, length := protowire.ConsumeField(data)
	return number != entriesField || length != len(data)
}

func decodeRecord(encoded wal.Record, record *wire.LogRecord) error {
	if err := record.UnmarshalVTUnsafe(encoded.Data); err != nil {
		return fmt.Errorf("decode log record at offset %d: %w", encoded.Offset, err)
	}
	return nil
}

func decodeManifest(records []wal.Record) (*manifest, error) {
	contents := &manifest{}
	for _, encoded := range records {
		var record wire.LogRecord
		if err := decodeRecord(encoded, &record); err != nil {
			return nil, err
		}
		if record.Registry != nil {
			// Unlike record, it must not refer to the log's buffer.
			var detached wire.LogRecord
			if err := detached.UnmarshalVT(encoded.Data); err != nil {
				return nil, err
			}
			contents.registry = detached.Registry
		}
		if record.Node != nil {
			contents.node = record.Node
			contents.states = routing.NewTable[*wire.CopyState](routing.Layout(record.Node.RootCount))
		}
		if contents.node != nil {
			for _, state := range record.Copies {
				contents.states.Set(routing.Partition(state.Partition), state)
			}
		}
	}
	return contents, nil
}
