package vfs

import (
	"errors"
	"maps"
	"slices"
)

// ErrCrashed is the result of every call on a Memory between a simulated crash and Restart or PowerLoss.
var ErrCrashed = errors.New("simulated crash")

// faultState counts the operations of a Memory: the calls that create, write, truncate, sync, rename or remove.
type faultState struct {
	// remainingOperations counts down to the operation that fails with failure. It is 0 if none is due.
	remainingOperations         int
	failure                     error
	isCrashed                   bool
	isFull                      bool
	capacityBytes, restartCount int
	// noSpaceError replaces ErrNoSpace, unless it is nil.
	noSpaceError error
}

func (s *faultState) beginOperation() error {
	if s.isCrashed {
		return ErrCrashed
	}
	if s.remainingOperations == 0 {
		return nil
	}
	if s.remainingOperations--; s.remainingOperations > 0 {
		return nil
	}
	s.isCrashed = errors.Is(s.failure, ErrCrashed)
	return s.failure
}

// FailAt makes the nth operation from now fail with err, where n counts from 1. An n of 0 cancels the failure.
// A failed write stores a random prefix. If err is ErrCrashed, all later calls fail too.
func (m *Memory) FailAt(n int, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.faults.remainingOperations, m.faults.failure = n, err
}

// IsFailurePending reports whether the operation chosen by FailAt has yet to happen.
func (m *Memory) IsFailurePending() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.faults.remainingOperations > 0
}

// IsCrashed reports whether a crash set by FailAt has happened since the last Restart or PowerLoss.
func (m *Memory) IsCrashed() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.faults.isCrashed
}

// SetFull sets whether writes that extend a file fail with ENOSPC.
func (m *Memory) SetFull(isFull bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.faults.isFull = isFull
}

// SetCapacity makes the writes fail with ENOSPC that extend the files beyond byteCount in total. 0 means no limit.
func (m *Memory) SetCapacity(byteCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.faults.capacityBytes = byteCount
}

// SetNoSpaceError makes the writes that lack space fail with err instead of ENOSPC.
func (m *Memory) SetNoSpaceError(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.faults.noSpaceError = err
}

// UsedBytes returns the size of all files.
func (m *Memory) UsedBytes() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.countUsedBytes()
}

func (m *Memory) countUsedBytes() (byteCount int) {
	for _, node := range m.names {
		byteCount += len(node.data)
	}
	return byteCount
}

func (m *Memory) lacksSpace(growthBytes int) bool {
	return growthBytes > 0 && (m.faults.isFull || m.faults.capacityBytes > 0 && m.countUsedBytes()+growthBytes > m.faults.capacityBytes)
}

// Restart simulates the end of the process: open files become unusable, and unsynced state stays visible.
func (m *Memory) Restart() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.faults.isCrashed = false
	m.faults.restartCount++
}

// PowerLoss is a Restart in which each unsynced change of a name, and each unsynced sector, may be lost independently.
func (m *Memory) PowerLoss() {
	m.Restart()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, change := range m.nameChanges {
		if m.random.IntN(2) == 0 {
			change.apply(m.durableNames)
		}
	}
	m.nameChanges = nil
	for _, name := range slices.Sorted(maps.Keys(m.durableNames)) {
		node := m.durableNames[name]
		node.tear(m.random)
		node.data = slices.Clone(node.durableData)
		// A rename whose predecessor was lost leaves two names for one inode.
		m.durableNames[name] = &inode{data: slices.Clone(node.data), durableData: slices.Clone(node.data)}
	}
	m.names = maps.Clone(m.durableNames)
}

// FlipBit inverts a random bit of the byte at offset in a file. It reports whether that byte exists.
func (m *Memory) FlipBit(name string, offset int) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	node, ok := m.names[name]
	if !ok || offset >= len(node.data) {
		return false
	}
	mask := byte(1) << m.random.IntN(8)
	node.data[offset] ^= mask
	if offset < len(node.durableData) {
		node.durableData[offset] ^= mask
	}
	return true
}
