package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/storage/vfs"
)

const (
	reserveFileName          = "reserve"
	temporaryReserveFileName = reserveFileName + ".tmp"
	// reserveStepBytes is the size of one write. A commit can queue behind one in the disk.
	reserveStepBytes = 256 << 10
)

// reserveSteps holds buffers. A new one for each step would cause a garbage collection every few seconds.
var reserveSteps = sync.Pool{New: func() any { return new([reserveStepBytes]byte) }}

// diskReserve is a file of random bytes, which a node truncates when its file system is full: the log can shrink only after
// a snapshot has been written. An empty file tells the next start that the file system was full.
type diskReserve struct {
	// byteCount is the file's size after the submitted jobs. Only one extension is in flight at a time.
	byteCount   int64
	isExtending bool
	// targetBytes is the size at which the present extension ends.
	targetBytes int64
	retryAt     time.Duration
}

// load reads the file's size, and reports whether it is empty. It blocks.
func (r *diskReserve) load(directory vfs.FS) (isEmpty bool, err error) {
	file, err := directory.Open(reserveFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err == nil {
		r.byteCount, err = file.Size()
		isEmpty = r.byteCount == 0
		// Releases up to 0.4.0 wrote zeros. Such a file is written again, as is an unreadable one.
		var start [8]byte
		if _, _ = file.ReadAt(start[:], 0); start == [8]byte{} {
			r.byteCount = 0
		}
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		return false, fmt.Errorf("read the size of %s: %w", reserveFileName, err)
	}
	return isEmpty, nil
}

func (e *environment) canUseReserve(err error) bool {
	return e.config.DiskQuotaBytes > 0 && vfs.IsNoSpace(err)
}

// truncateReserve blocks.
func truncateReserve(directory vfs.FS) error {
	file, err := directory.Create(reserveFileName)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (r *diskReserve) release(e *environment) {
	r.retryAt = e.host.Now() + housekeepingInterval
	r.submitTruncation(e, 0, func() error { return truncateReserve(e.config.FS) })
}

// shrink frees the space beyond byteCount, which is above 0.
func (r *diskReserve) shrink(e *environment, byteCount int64) {
	if r.targetBytes = 0; byteCount < r.byteCount {
		r.submitTruncation(e, byteCount, func() error { return vfs.TruncateGradually(e.config.FS, reserveFileName, byteCount) })
	}
}

func (r *diskReserve) submitTruncation(e *environment, byteCount int64, truncate func() error) {
	r.byteCount, r.targetBytes = byteCount, 0
	e.host.SubmitJob(host.QueueFiles, truncate, func(err error) {
		if err != nil {
			e.logger.Warn("cannot truncate file", "file", reserveFileName, "error", err)
		}
	})
}

// extend takes a step toward targetBytes, and reports whether the file has that size.
func (r *diskReserve) extend(e *environment, targetBytes int64) (isWhole bool) {
	r.targetBytes = targetBytes
	if r.isExtending || r.byteCount >= targetBytes || e.host.Now() < r.retryAt {
		return !r.isExtending && r.byteCount >= targetBytes
	}
	offset, byteCount := r.byteCount, min(reserveStepBytes, e.tuning.SegmentBytes)
	r.byteCount, r.isExtending = offset+byteCount, true
	e.host.SubmitJob(host.QueueFiles, func() error { return writeReserve(e.config.FS, offset, byteCount) }, func(err error) {
		r.isExtending = false
		if err == nil {
			r.extend(e, r.targetBytes)
			return
		}
		r.byteCount, r.retryAt = min(r.byteCount, offset), e.host.Now()+housekeepingInterval
		if errors.Is(err, fs.ErrNotExist) {
			r.byteCount = 0
		}
		e.noteDiskError(err)
	})
	return false
}

// writeReserve creates the file under another name, since after a crash an empty one would stand for a full file system.
func writeReserve(directory vfs.FS, offset, byteCount int64) error {
	if offset > 0 {
		return writeRandomBytes(directory.Open, reserveFileName, offset, byteCount)
	}
	if err := writeRandomBytes(directory.Create, temporaryReserveFileName, 0, byteCount); err != nil {
		return errors.Join(err, vfs.RemoveIfExists(directory, temporaryReserveFileName))
	}
	return directory.Rename(temporaryReserveFileName, reserveFileName)
}

// writeRandomBytes writes data that a file system can neither compress nor share between blocks.
func writeRandomBytes(open func(name string) (vfs.File, error), name string, offset, byteCount int64) error {
	file, err := open(name)
	if err != nil {
		return err
	}
	step := reserveSteps.Get().(*[reserveStepBytes]byte)
	defer reserveSteps.Put(step)
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], uint64(offset))
	_, _ = rand.NewChaCha8(seed).Read(step[:byteCount]) // It never fails.
	_, err = vfs.SyncOnWrite(file).WriteAt(step[:byteCount], offset)
	return errors.Join(err, file.Close())
}
