package node

import (
	"sync"
	"time"
)

// snapshotStallTimeout is the time in which no write of a snapshot ends, from which the disk is reported as stalled.
// Such a write is larger than one of the log, and shares the disk with others.
const snapshotStallTimeout = 5 * time.Second

// jobMonitor tracks the disk jobs of all snapshots, aborted ones included. It is safe for concurrent use.
type jobMonitor struct {
	mutex    sync.Mutex
	jobCount int
	// advancedAt is the time at which a job last ended, or at which the first one started.
	advancedAt time.Duration
}

func (m *jobMonitor) startJob(now time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.jobCount++; m.jobCount == 1 {
		m.advancedAt = now
	}
}

func (m *jobMonitor) endJob(now time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.jobCount, m.advancedAt = m.jobCount-1, now
}

func (m *jobMonitor) isStalled(now time.Duration) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.jobCount > 0 && now-m.advancedAt >= snapshotStallTimeout
}
