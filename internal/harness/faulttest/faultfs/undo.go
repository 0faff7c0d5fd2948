package faultfs

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/epochkv/epochkv/internal/storage/vfs"
)

// undoLog holds the changes that a power loss may undo. A nil undoLog makes the changes and records nothing.
type undoLog struct {
	mutex sync.Mutex
	files map[string]*fileUndo
	// names holds a function that reverts each unsynced change of a name, oldest first.
	names []func(vfs.FS) error
}

// fileUndo holds one file's unsynced writes. A nil fileUndo records nothing.
type fileUndo struct {
	mutex  sync.Mutex
	writes []overwrite
}

// overwrite is the content that a write replaced, with zeros beyond the file's size at the time.
type overwrite struct {
	data         []byte
	offset, size int64
}

func (l *undoLog) getFile(name string) *fileUndo {
	if l == nil {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.files[name] == nil {
		l.files[name] = &fileUndo{}
	}
	return l.files[name]
}

func (l *undoLog) addCreation(name string) {
	if l == nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.files, name)
	l.names = append(l.names, func(directory vfs.FS) error { return vfs.RemoveIfExists(directory, name) })
}

func (l *undoLog) remove(directory vfs.FS, name string) error {
	if l == nil {
		return directory.Remove(name)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	content, err := directory.ReadFile(name)
	if err != nil {
		return err
	}
	delete(l.files, name)
	l.names = append(l.names, func(directory vfs.FS) error { return writeFile(directory, name, content) })
	return directory.Remove(name)
}

func (l *undoLog) rename(directory vfs.FS, from, to string) error {
	if l == nil {
		return directory.Rename(from, to)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	replaced, readErr := directory.ReadFile(to)
	if err := directory.Rename(from, to); err != nil {
		return err
	}
	l.files[to] = l.files[from]
	delete(l.files, from)
	l.names = append(l.names, func(directory vfs.FS) error {
		err := directory.Rename(to, from)
		if err == nil && readErr == nil {
			err = writeFile(directory, to, replaced)
		}
		return err
	})
	return nil
}

func (l *undoLog) syncNames(directory vfs.FS) error {
	if l != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.names = nil
	}
	return directory.SyncDirectory()
}

// undo reverts a random subset of the writes and a random suffix of the changes of names, and returns their number.
func (l *undoLog) undo(directory vfs.FS, random *rand.Rand) (undoneCount int, _ error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for name, pending := range l.files {
		if pending == nil || len(pending.writes) == 0 {
			continue
		}
		target, err := directory.Open(name)
		if err != nil {
			return 0, err
		}
		count, err := pending.undo(target, random)
		if err = errors.Join(err, target.Close()); err != nil {
			return 0, err
		}
		undoneCount += count
	}
	for _, revert := range slices.Backward(l.names[random.IntN(len(l.names)+1):]) {
		if err := revert(directory); err != nil {
			return 0, err
		}
		undoneCount++
	}
	return undoneCount, nil
}

func writeFile(directory vfs.FS, name string, content []byte) error {
	target, err := directory.Create(name)
	if err != nil {
		return err
	}
	_, err = target.WriteAt(content, 0)
	return errors.Join(err, target.Close())
}

func (u *fileUndo) addWrite(target vfs.File, byteCount int, offset int64) error {
	if u == nil {
		return nil
	}
	size, err := target.Size()
	if err != nil {
		return err
	}
	data := make([]byte, byteCount)
	if _, err := target.ReadAt(data, offset); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.writes = append(u.writes, overwrite{data, offset, size})
	return nil
}

func (u *fileUndo) clear() {
	if u != nil {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		u.writes = nil
	}
}

// undo reverts the last write and a random half of the others. It may also revert the file's growth.
func (u *fileUndo) undo(target vfs.File, random *rand.Rand) (undoneCount int, _ error) {
	for index, write := range slices.Backward(u.writes) {
		if index == len(u.writes)-1 || random.IntN(2) == 0 {
			if _, err := target.WriteAt(write.data, write.offset); err != nil {
				return 0, err
			}
			undoneCount++
		}
	}
	if random.IntN(2) == 0 {
		return undoneCount, target.Truncate(u.writes[0].size)
	}
	return undoneCount, nil
}
