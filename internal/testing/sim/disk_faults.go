package sim

import (
	"errors"
	"syscall"
	"time"

	"github.com/epochkv/epochkv/internal/storage/vfs"
)

func isInjected(err error) bool {
	return errors.Is(err, syscall.EIO) || vfs.IsNoSpace(err)
}

// crashAtDiskOperation ends the process in its nth disk operation from now.
func (m *machine) crashAtDiskOperation(n int, cutsPower bool) {
	m.simulation.log("%s will crash at disk operation %d, power loss: %t", m.name, n, cutsPower)
	m.crashCutsPower = cutsPower
	m.disk.FailAt(n, vfs.ErrCrashed)
}

func (m *machine) failDiskOperation(n int) {
	m.simulation.log("%s will fail disk operation %d", m.name, n)
	m.hasDiskFault = true
	m.disk.FailAt(n, syscall.EIO)
}

func (m *machine) fillDisk(duration time.Duration) {
	m.simulation.log("%s has a full disk for %v", m.name, duration)
	m.hasDiskFault, m.fullUntil = true, m.simulation.now+duration
}

func (m *machine) stallDisk(duration time.Duration) {
	m.simulation.log("%s has a stalled disk for %v", m.name, duration)
	m.stalledUntil = m.simulation.now + duration
}

func (m *machine) slowDisk(latency, duration time.Duration) {
	m.simulation.log("%s has a disk latency of %v for %v", m.name, latency, duration)
	m.slowLatency, m.slowUntil = latency, m.simulation.now+duration
}

func (m *machine) getTransferTime(byteCount int) time.Duration {
	if m.diskBytesPerSecond == 0 || m.simulation.isHealed {
		return 0
	}
	return time.Duration(byteCount) * time.Second / time.Duration(m.diskBytesPerSecond)
}

// replaceDisk restarts the machine with disk. The marker survives, as it does when only the volume is swapped.
func (m *machine) replaceDisk(disk *vfs.Memory, downtime time.Duration) {
	m.kill(downtime)
	m.simulation.log("%s gets another disk", m.name)
	m.disk = disk
	m.simulation.observer.forgetStoredCopies(m)
}

func (m *machine) takeBackup() {
	m.backup, m.backupMarker = m.disk.Clone(), m.marker
}

// restoreBackup restarts the machine with an earlier image of its disk, or with the present one if there is none.
// A node's marker can go back too, if a later incarnation has registered since: the controller then exposes it.
func (m *machine) restoreBackup(downtime time.Duration) {
	if m.backup == nil {
		m.takeBackup()
	}
	m.replaceDisk(m.backup.Clone(), downtime)
	present, _ := m.marker.Load()
	if old, _ := m.backupMarker.Load(); !m.isController && old.Incarnation < present.Incarnation {
		m.marker = m.backupMarker
	}
}

// flipBits restarts the machine with bitCount flipped bits, each in a byte that is not 0 if it finds one.
func (m *machine) flipBits(bitCount int, downtime time.Duration) {
	s := m.simulation
	m.kill(downtime)
	names, _ := m.disk.List()
	for ; bitCount > 0 && len(names) > 0; bitCount-- {
		name := pick(s.random, names...)
		content, _ := m.disk.ReadFile(name)
		offset := s.random.IntN(len(content) + 1)
		for attempt := 0; attempt < 20 && (offset == len(content) || content[offset] == 0); attempt++ {
			offset = s.random.IntN(len(content) + 1)
		}
		m.flipBit(name, offset)
	}
}

func (m *machine) flipBit(name string, offset int) {
	m.simulation.log("%s has a flipped bit in %s at %d", m.name, name, offset)
	m.disk.FlipBit(name, offset)
	m.simulation.observer.forgetStoredCopies(m)
}
