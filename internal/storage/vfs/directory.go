package vfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"
)

const (
	// LockName is the file that holds a Directory's lock.
	LockName = "LOCK"
	// directorySectorBytes is the largest physical sector of common disks. The log's format depends on it.
	directorySectorBytes = 4096
)

// ErrLocked reports that another process has the data directory open.
var ErrLocked = errors.New("in use by another process")

// Directory is an FS on a directory of the operating system, which it locks exclusively.
type Directory struct {
	path string
	lock *os.File
}

// OpenDirectory creates the directory at path if it is missing, and locks it until Close or the process's exit.
func OpenDirectory(path string) (*Directory, error) {
	if err := createDirectory(filepath.Clean(path)); err != nil {
		return nil, fmt.Errorf("create data directory %q: %w", path, err)
	}
	lock, err := os.OpenFile(filepath.Join(path, LockName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("data directory %q: %w", path, err)
	}
	if err := acquireLock(lock); err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %q: %w", path, err), lock.Close())
	}
	return &Directory{path: path, lock: lock}, nil
}

// createDirectory creates path and its missing ancestors, and makes the name of each durable. It also syncs names that
// exist, because their creator may not have.
func createDirectory(path string) error {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	var status, parentStatus unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return err
	}
	// The kernel resolves "..", so this follows the real ancestors of a symbolic link, up to its file system's root.
	for ; ; status = parentStatus {
		path += "/.."
		err := unix.Stat(path, &parentStatus)
		if err == nil && (parentStatus.Dev != status.Dev || parentStatus.Ino == status.Ino) {
			return nil
		}
		if err == nil {
			err = SyncDirectory(path)
		}
		if errors.Is(err, fs.ErrPermission) {
			return nil // A process that may not read an ancestor cannot sync it.
		}
		if err != nil {
			return err
		}
	}
}

// acquireLock locks the file and stores this process's ID in it, for the error that a second process reports.
func acquireLock(lock *os.File) error {
	err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		holder, readErr := io.ReadAll(lock)
		if processID, parseErr := strconv.Atoi(string(holder)); readErr == nil && parseErr == nil {
			return fmt.Errorf("%w (PID %d)", ErrLocked, processID)
		}
		return ErrLocked
	}
	if err != nil {
		return fmt.Errorf("lock: %w", err)
	}
	if err := lock.Truncate(0); err != nil {
		return err
	}
	_, err = lock.WriteString(strconv.Itoa(os.Getpid()))
	return err
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// Close releases the lock.
func (d *Directory) Close() error {
	return d.lock.Close()
}

func (d *Directory) getPath(name string) string {
	return filepath.Join(d.path, name)
}

func (d *Directory) openFile(name string, flags int) (File, error) {
	file, err := os.OpenFile(d.getPath(name), os.O_RDWR|flags, 0o600)
	if err != nil {
		return nil, err
	}
	return diskFile{file}, nil
}

// Create implements FS.
func (d *Directory) Create(name string) (File, error) {
	return d.openFile(name, os.O_CREATE|os.O_TRUNC)
}

// Open implements FS.
func (d *Directory) Open(name string) (File, error) {
	return d.openFile(name, 0)
}

// OpenDirect implements FS. Where direct I/O is unsupported, it writes through the page cache and syncs.
func (d *Directory) OpenDirect(name string) (File, error) {
	// A file system can also accept directFlags and still read from the page cache.
	if err := dropCachedPages(d.getPath(name)); err != nil {
		return nil, err
	}
	if directFlags != 0 {
		file, err := d.openFile(name, directFlags)
		if !errors.Is(err, unix.EINVAL) {
			return file, err
		}
	}
	file, err := d.Open(name)
	if err != nil {
		return nil, err
	}
	return SyncOnWrite(file), nil
}

// ReadFile implements FS.
func (d *Directory) ReadFile(name string) ([]byte, error) {
	return os.ReadFile(d.getPath(name))
}

// List implements FS. It omits the lock file and subdirectories, such as lost+found.
func (d *Directory) List() ([]string, error) {
	entries, err := os.ReadDir(d.path)
	if err != nil {
		return nil, err
	}
	var names []string
	for _, entry := range entries {
		if !entry.IsDir() && entry.Name() != LockName {
			names = append(names, entry.Name())
		}
	}
	return names, nil
}

// Remove implements FS.
func (d *Directory) Remove(name string) error {
	return os.Remove(d.getPath(name))
}

// Rename implements FS.
func (d *Directory) Rename(from, to string) error {
	return os.Rename(d.getPath(from), d.getPath(to))
}

// SyncDirectory implements FS.
func (d *Directory) SyncDirectory() error {
	return SyncDirectory(d.path)
}

// SectorBytes implements FS.
func (d *Directory) SectorBytes() int {
	return directorySectorBytes
}

type diskFile struct {
	*os.File
}

func (f diskFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
