package vfs

import (
	"cmp"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
)

// inode is the content of a simulated file.
type inode struct {
	// data is what the page cache shows, and durableData is what the disk holds.
	data, durableData []byte
	// dirtySectors holds the indexes of the sectors with unsynced writes, possibly repeated.
	dirtySectors []int
}

func resize(data []byte, size int) []byte {
	if size <= len(data) {
		return data[:size]
	}
	return append(data, make([]byte, size-len(data))...)
}

// getSector returns the part of the sector that lies within data.
func getSector(data []byte, sector int) []byte {
	start := min(sector*memorySectorBytes, len(data))
	return data[start:min(start+memorySectorBytes, len(data))]
}

func (n *inode) markDirty(start, end int) {
	for sector := start / memorySectorBytes; sector*memorySectorBytes < end; sector++ {
		n.dirtySectors = append(n.dirtySectors, sector)
	}
}

func (n *inode) write(data []byte, offset int) {
	if len(data) == 0 {
		return
	}
	end := offset + len(data)
	n.markDirty(min(offset, len(n.data)), end)
	n.data = resize(n.data, max(len(n.data), end))
	copy(n.data[offset:], data)
}

func (n *inode) truncate(size int) {
	n.data = n.data[:min(size, len(n.data))]
}

// writeBack moves the dirty sectors to the disk with writeSector, and marks them clean whatever it does.
func (n *inode) writeBack(size int, writeSector func(durable, cached []byte)) {
	n.durableData = resize(n.durableData, size)
	for _, sector := range n.dirtySectors {
		writeSector(getSector(n.durableData, sector), getSector(n.data, sector))
	}
	n.dirtySectors = n.dirtySectors[:0]
}

func (n *inode) sync() {
	n.writeBack(len(n.data), func(durable, cached []byte) { copy(durable, cached) })
}

// tear is an interrupted sync: each dirty sector ends up old, new or, rarely, corrupt.
func (n *inode) tear(random *rand.Rand) {
	sizes := [...]int{len(n.durableData), len(n.data), len(n.data)}
	if growth := len(n.data) - len(n.durableData); growth > 0 {
		sizes[2] -= random.IntN(growth)
	}
	survivalProbability := [...]float64{0, 0.5, 0.9, 1}[random.IntN(4)]
	n.writeBack(sizes[random.IntN(len(sizes))], func(durable, cached []byte) {
		if random.Float64() < survivalProbability {
			copy(durable, cached)
		} else if random.IntN(8) == 0 {
			for i := range durable {
				durable[i] = byte(random.Uint32())
			}
		}
	})
}

// evictCleanSectors makes data show the disk's content, except for unsynced writes.
func (n *inode) evictCleanSectors() {
	data := resize(slices.Clone(n.durableData), len(n.data))
	for _, sector := range n.dirtySectors {
		copy(getSector(data, sector), getSector(n.data, sector))
	}
	n.data = data
}

type memoryFile struct {
	memory       *Memory
	inode        *inode
	restartCount int
	isClosed     bool
}

// run calls action under the Memory's mutex, if the file is still open in a running process.
func (f *memoryFile) run(action func() error) error {
	f.memory.mutex.Lock()
	defer f.memory.mutex.Unlock()
	if f.memory.faults.isCrashed || f.restartCount != f.memory.faults.restartCount {
		return ErrCrashed
	}
	if f.isClosed {
		return fs.ErrClosed
	}
	return action()
}

func (f *memoryFile) ReadAt(buffer []byte, offset int64) (readBytes int, err error) {
	err = f.run(func() error {
		readBytes = copy(buffer, f.inode.data[min(int(offset), len(f.inode.data)):])
		if readBytes < len(buffer) {
			return io.EOF
		}
		return nil
	})
	return readBytes, err
}

func (f *memoryFile) WriteAt(data []byte, offset int64) (writtenBytes int, err error) {
	err = f.run(func() error {
		err := f.memory.faults.beginOperation()
		if err == nil && f.memory.lacksSpace(int(offset)+len(data)-len(f.inode.data)) {
			data, err = data[:max(0, len(f.inode.data)-int(offset))], cmp.Or[error](f.memory.faults.noSpaceError, ErrNoSpace)
		}
		if err != nil {
			data = data[:f.memory.random.IntN(len(data)+1)]
		}
		f.inode.write(data, int(offset))
		writtenBytes = len(data)
		f.memory.writtenBytes += len(data)
		return err
	})
	return writtenBytes, err
}

func (f *memoryFile) Size() (size int64, err error) {
	err = f.run(func() error {
		size = int64(len(f.inode.data))
		return nil
	})
	return size, err
}

func (f *memoryFile) Truncate(size int64) error {
	return f.run(func() error {
		err := f.memory.faults.beginOperation()
		if err == nil {
			f.inode.truncate(int(size))
		}
		return err
	})
}

func (f *memoryFile) WriteBack() error { return f.run(func() error { return nil }) }

// Sync fails as it does on Linux: the page cache keeps showing writes that will never reach the disk.
func (f *memoryFile) Sync() error {
	return f.run(func() error {
		err := f.memory.faults.beginOperation()
		if err == nil {
			f.inode.sync()
		} else if !f.memory.faults.isCrashed {
			f.inode.tear(f.memory.random)
		}
		return err
	})
}

func (f *memoryFile) Close() error {
	return f.run(func() error {
		f.isClosed = true
		return nil
	})
}
