package vfs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

const directFlags = unix.O_DIRECT | unix.O_DSYNC

// IsVolatile reports whether path, or else its nearest existing ancestor, is on a file system that is held in memory.
func IsVolatile(path string) bool {
	var status unix.Statfs_t
	for unix.Statfs(path, &status) != nil && path != filepath.Dir(path) {
		path = filepath.Dir(path)
	}
	fileSystemType := uint32(status.Type)
	return fileSystemType == unix.TMPFS_MAGIC || fileSystemType == unix.RAMFS_MAGIC
}

// dropCachedPages evicts the clean pages of the file at path. A page whose write has failed counts as clean, although
// the disk lacks its content.
func dropCachedPages(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return diskFile{file}.callRetrying("fadvise", func(descriptor int) error {
		return unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED)
	})
}

// Sync uses fdatasync, which unlike fsync commits no journal transaction for a changed modification time.
func (f diskFile) Sync() error { return f.callRetrying("fdatasync", unix.Fdatasync) }

func (f diskFile) WriteBack() error {
	return f.callRetrying("sync_file_range", func(descriptor int) error {
		err := unix.SyncFileRange(descriptor, 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
		if errors.Is(err, errors.ErrUnsupported) {
			return nil
		}
		return err
	})
}

// callRetrying repeats a system call on the file's descriptor while it is interrupted.
func (f diskFile) callRetrying(name string, call func(descriptor int) error) error {
	err := call(int(f.Fd()))
	for errors.Is(err, unix.EINTR) {
		err = call(int(f.Fd()))
	}
	if err != nil {
		return &fs.PathError{Op: name, Path: f.Name(), Err: err}
	}
	return nil
}
