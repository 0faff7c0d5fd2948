// Package faultfs wraps a real directory, and injects disk faults into it without privileges.
package faultfs

import (
	"sync"
	"syscall"
	"time"

	"github.com/epochkv/epochkv/internal/storage/vfs"
)

// Faults is the state of a disk. The zero value is a working disk.
type Faults struct {
	// IsStalled blocks every sync, and every write to a file that syncs by itself.
	IsStalled bool
	// FailsSyncs makes those operations fail with EIO.
	FailsSyncs bool
	// IsFull makes every write that extends a file fail with ENOSPC.
	IsFull bool
	// BytesPerSecond, if not 0, limits the writes to each file that syncs by itself, which the log's are.
	BytesPerSecond int
	// BufferedBytesPerSecond, if not 0, limits the sum of the writes to all other files.
	BufferedBytesPerSecond int
}

// FS implements vfs.FS.
type FS struct {
	vfs.FS
	// power is held for reading by every change of the disk, and for writing from a power loss on.
	power sync.RWMutex
	// bufferedWrites is held during each delay for Faults.BufferedBytesPerSecond.
	bufferedWrites sync.Mutex

	mutex  sync.Mutex
	faults Faults
	// changed is signalled at each change of faults.
	changed  *sync.Cond
	hitCount int
	// unsynced is nil unless the FS supports CutPower.
	unsynced *undoLog
	// trigger is the armed power loss, or nil.
	trigger *trigger
}

// New wraps directory. CutPower needs tracksUnsynced, which costs a read before each write.
func New(directory vfs.FS, tracksUnsynced bool) *FS {
	f := &FS{FS: directory}
	f.changed = sync.NewCond(&f.mutex)
	if tracksUnsynced {
		f.unsynced = &undoLog{files: map[string]*fileUndo{}}
	}
	return f
}

// SetFaults replaces the disk's faults.
func (f *FS) SetFaults(faults Faults) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.faults = faults
	f.changed.Broadcast()
}

// GetHitCount returns the number of operations that were stalled or failed.
func (f *FS) GetHitCount() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.hitCount
}

// injectSyncFault runs before an operation that makes data durable.
func (f *FS) injectSyncFault() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.faults.IsStalled || f.faults.FailsSyncs {
		f.hitCount++
	}
	for f.faults.IsStalled {
		f.changed.Wait()
	}
	if f.faults.FailsSyncs {
		return syscall.EIO
	}
	return nil
}

func (f *FS) getFaults() Faults {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.faults
}

// change runs an operation that modifies the disk, unless the power is off. It then blocks for ever.
func (f *FS) change(operation func() error) error {
	f.power.RLock()
	defer f.power.RUnlock()
	return operation()
}

// Create implements vfs.FS.
func (f *FS) Create(name string) (created vfs.File, err error) {
	err = f.change(func() (err error) {
		if created, err = f.FS.Create(name); err == nil {
			f.unsynced.addCreation(name)
			created = &file{File: created, fs: f, name: name, undo: f.unsynced.getFile(name)}
		}
		return err
	})
	return created, err
}

// Open implements vfs.FS.
func (f *FS) Open(name string) (vfs.File, error) {
	opened, err := f.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return &file{File: opened, fs: f, name: name, undo: f.unsynced.getFile(name)}, nil
}

// OpenDirect implements vfs.FS.
func (f *FS) OpenDirect(name string) (vfs.File, error) {
	opened, err := f.FS.OpenDirect(name)
	if err != nil {
		return nil, err
	}
	return &file{File: opened, fs: f, name: name, isDirect: true}, nil
}

// Remove implements vfs.FS.
func (f *FS) Remove(name string) error {
	defer f.checkTrigger(OperationUnlink, name)
	return f.change(func() error { return f.unsynced.remove(f.FS, name) })
}

// Rename implements vfs.FS.
func (f *FS) Rename(from, to string) error {
	defer f.checkTrigger(OperationUnlink, from)
	return f.change(func() error { return f.unsynced.rename(f.FS, from, to) })
}

// SyncDirectory implements vfs.FS.
func (f *FS) SyncDirectory() error {
	if err := f.injectSyncFault(); err != nil {
		return err
	}
	return f.change(func() error { return f.unsynced.syncNames(f.FS) })
}

type file struct {
	vfs.File
	fs       *FS
	name     string
	isDirect bool
	// undo is nil if the file's writes are not tracked.
	undo *fileUndo
}

func (f *file) WriteAt(data []byte, offset int64) (writtenBytes int, err error) {
	if err := f.injectWriteFault(len(data), offset); err != nil {
		return 0, err
	}
	armed := f.fs.takeTrigger(OperationWrite, f.name)
	if armed != nil {
		defer armed.fire()
		if f.isDirect {
			data, offset = armed.tearWrite(data, offset, f.fs.SectorBytes())
		}
	}
	err = f.fs.change(func() (err error) {
		if err = f.undo.addWrite(f.File, len(data), offset); err == nil {
			writtenBytes, err = f.File.WriteAt(data, offset)
		}
		return err
	})
	return writtenBytes, err
}

func (f *file) injectWriteFault(byteCount int, offset int64) error {
	faults := f.fs.getFaults()
	if faults.IsFull {
		if size, err := f.Size(); err == nil && offset+int64(byteCount) > size {
			f.fs.mutex.Lock()
			defer f.fs.mutex.Unlock()
			f.fs.hitCount++
			return syscall.ENOSPC
		}
	}
	if !f.isDirect {
		f.fs.bufferedWrites.Lock()
		defer f.fs.bufferedWrites.Unlock()
		delayWrite(byteCount, faults.BufferedBytesPerSecond)
		return nil
	}
	delayWrite(byteCount, faults.BytesPerSecond)
	return f.fs.injectSyncFault()
}

func delayWrite(byteCount, bytesPerSecond int) {
	if bytesPerSecond > 0 {
		time.Sleep(time.Duration(byteCount) * time.Second / time.Duration(bytesPerSecond))
	}
}

func (f *file) Truncate(size int64) error {
	return f.fs.change(func() error { return f.File.Truncate(size) })
}

func (f *file) Sync() error {
	if err := f.fs.injectSyncFault(); err != nil {
		return err
	}
	return f.fs.change(func() error {
		f.undo.clear()
		return f.File.Sync()
	})
}
