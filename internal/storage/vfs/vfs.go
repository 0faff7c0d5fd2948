// Package vfs is the interface through which all data directories are accessed.
// Directory implements it on the operating system's files, and Memory simulates it with faults.
package vfs

import (
	"errors"
	"io"
	"io/fs"
	"unsafe"
)

// FS is one directory of files with flat names. It is safe for concurrent use.
// A change of names is durable only after SyncDirectory. A missing file yields an error that matches fs.ErrNotExist.
type FS interface {
	// Create opens an empty file for reading and writing. It discards the content of an existing file.
	Create(name string) (File, error)
	// Open opens an existing file for reading and writing.
	Open(name string) (File, error)
	// OpenDirect is like Open, but reads bypass the page cache and each write is durable when it returns.
	// Offsets and lengths must be multiples of SectorBytes, and buffers must come from AllocateAligned.
	OpenDirect(name string) (File, error)
	// ReadFile returns the content of a file.
	ReadFile(name string) ([]byte, error)
	// List returns the names of all files, sorted.
	List() ([]string, error)
	// Remove deletes a file.
	Remove(name string) error
	// Rename atomically moves a file, and replaces any file named to.
	Rename(from, to string) error
	// SyncDirectory makes all earlier creations, removals and renames durable.
	SyncDirectory() error
	// SectorBytes returns the unit of damage: a power loss can corrupt every sector that has an unsynced write.
	SectorBytes() int
}

// File is an open file. Its content and size are durable only after Sync.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Size returns the file's length in bytes.
	Size() (int64, error)
	// Truncate shortens the file to size bytes.
	Truncate(size int64) error
	// WriteBack waits for the previous WriteBack, and starts to pass the writes since then to the disk, so that
	// a later Sync has little to do. It makes nothing durable.
	// After a failure, the writes may be lost even if a later Sync succeeds.
	WriteBack() error
	// Sync makes earlier writes durable. After a failure they may be lost even if a later Sync succeeds.
	Sync() error
}

// SyncOnWrite returns a File that calls file.Sync after each write.
func SyncOnWrite(file File) File {
	return syncingFile{file}
}

type syncingFile struct {
	File
}

func (f syncingFile) WriteAt(data []byte, offset int64) (int, error) {
	writtenBytes, err := f.File.WriteAt(data, offset)
	if err != nil {
		return writtenBytes, err
	}
	return writtenBytes, f.Sync()
}

// AllocateAligned returns size zero bytes, with capacity size, whose address is a multiple of alignment.
func AllocateAligned(size, alignment int) []byte {
	buffer := make([]byte, size+alignment)
	address := uintptr(unsafe.Pointer(unsafe.SliceData(buffer)))
	start := alignment - int(address%uintptr(alignment))
	return buffer[start : start+size : start+size]
}

// removalStepBytes is the space that RemoveGradually frees at once.
const removalStepBytes = 512 << 10

// RemoveGradually is like FS.Remove, but frees a large file in steps, between which the disk serves other requests.
// A file system that discards freed blocks would otherwise delay the log's writes. A crash can leave the file truncated.
func RemoveGradually(directory FS, name string) error {
	return errors.Join(TruncateGradually(directory, name, removalStepBytes), directory.Remove(name))
}

// TruncateGradually shortens a file that exceeds maxBytes to that size, in the steps of RemoveGradually.
func TruncateGradually(directory FS, name string, maxBytes int64) error {
	file, err := directory.Open(name)
	if err != nil {
		return err
	}
	size, err := file.Size()
	for ; err == nil && size > maxBytes; size -= removalStepBytes {
		err = file.Truncate(max(size-removalStepBytes, maxBytes))
	}
	return errors.Join(err, file.Close())
}

// RemoveIfExists is like FS.Remove, but a missing file is no error.
func RemoveIfExists(directory FS, name string) error {
	if err := directory.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
