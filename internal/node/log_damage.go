package node

import (
	"errors"
	"fmt"
	"slices"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/storage/vfs"
)

// damageFileName names an empty file that exists from the detection of lost log records until a checkpoint has marked
// the copies as partial. Recovery destroys the evidence, and the node can stop again before it has registered.
const damageFileName = "log-damaged"

// createDamageFile blocks.
func (l *nodeLog) createDamageFile() error {
	l.hasLostRecords = true
	file, err := l.config.FS.Create(damageFileName)
	if err == nil {
		err = errors.Join(file.Close(), l.config.FS.SyncDirectory())
	}
	if err != nil {
		return fmt.Errorf("create %s: %w", damageFileName, err)
	}
	return nil
}

// readDamageFile sets hasLostRecords if the file exists. It blocks.
func (l *nodeLog) readDamageFile() error {
	names, err := l.config.FS.List()
	if err != nil {
		return fmt.Errorf("list data directory: %w", err)
	}
	l.hasLostRecords = slices.Contains(names, damageFileName)
	return nil
}

// detectMissingRecords creates the file if the marker shows that incarnation had made more durable than the log holds.
// Without the marker, damage to the last frame looks like a torn write. It blocks.
func (l *nodeLog) detectMissingRecords(incarnation uint64) error {
	if value, isValid := l.config.Marker.Load(); isValid && value.Incarnation == incarnation && uint64(l.Durable()) < value.Offset {
		return l.createDamageFile()
	}
	return nil
}

// removeDamageFile follows the first record of this process, which is a checkpoint. No record counts as durable
// until the file is gone: the next start would otherwise mark a copy as partial that has been acknowledged as current.
func (l *nodeLog) removeDamageFile() {
	if l.isRemovingDamageFile {
		return
	}
	l.isRemovingDamageFile = true
	removeFile := func() error {
		return errors.Join(vfs.RemoveIfExists(l.config.FS, damageFileName), l.config.FS.SyncDirectory())
	}
	l.host.SubmitJob(host.QueueFiles, removeFile, func(err error) {
		if err != nil {
			l.handleFailure(fmt.Errorf("remove %s: %w", damageFileName, err))
			return
		}
		l.hasLostRecords = false
		l.publishDurableOffset()
	})
}
