package pacedconn

import (
	"time"

	"golang.org/x/sys/unix"
)

// inputAge bounds the age of a socket's input from the times at which the socket did not yet have it.
// The kernel's receive timestamps cannot do that: TCP merges segments, and keeps the time of the last one.
type inputAge struct {
	// unreadSince precedes the arrival of all unread input.
	unreadSince time.Time
	// If markedBytes is not 0, the input after that many unread bytes has arrived after markedAt.
	markedBytes int
	markedAt    time.Time
	// readAt is the time of the last read that returned input, or that of the handshake.
	readAt time.Time
	delay  recentMaximum
}

// recordHandshake initializes the times of a socket that can have waited in its listener's queue.
func (c *conn) recordHandshake() {
	now, info := time.Now(), getTCPInfo(c.descriptor)
	// Until a socket has sent data, the kernel counts this time from the handshake.
	c.age.readAt = now.Add(-time.Duration(info.Last_data_sent) * time.Millisecond)
	c.age.unreadSince = c.age.readAt
	c.age.markUnread(c.descriptor, now)
}

// recordAbsence notes that all unread input has arrived after emptyAt.
func (a *inputAge) recordAbsence(emptyAt time.Time) {
	if a.markedBytes == 0 && emptyAt.After(a.unreadSince) {
		a.unreadSince = emptyAt
	}
}

// markUnread lets unreadSince advance on a socket that is never empty. startedAt precedes the call.
func (a *inputAge) markUnread(descriptor int, startedAt time.Time) {
	byteCount, err := unix.IoctlGetInt(descriptor, unix.SIOCINQ)
	if err == nil {
		a.markedBytes, a.markedAt = byteCount, startedAt
		a.recordAbsence(startedAt)
	}
}

// recordRead follows a read of byteCount bytes that began after startedAt. isEmpty is set if it has left no input.
func (a *inputAge) recordRead(descriptor, byteCount int, isEmpty bool, startedAt time.Time) {
	if byteCount > 0 {
		now := time.Now()
		a.delay.addValue(now.Sub(a.unreadSince), now)
		a.readAt = now
	}
	switch {
	case isEmpty:
		a.markedBytes = 0
		a.recordAbsence(startedAt)
	case byteCount < a.markedBytes:
		a.markedBytes -= byteCount
	default:
		a.markedBytes = 0
		a.recordAbsence(a.markedAt)
		a.markUnread(descriptor, startedAt)
	}
}

// getTCPInfo returns zeros for a closed socket.
func getTCPInfo(descriptor int) *unix.TCPInfo {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return &unix.TCPInfo{}
	}
	return info
}

// GetArrivalTime implements Input.
func (c *conn) GetArrivalTime() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.age.readAt.Add(-c.age.delay.value)
}

// HasHungUp implements Input.
func (c *conn) HasHungUp() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.mayHaveHungUp && (c.isClosed || getTCPInfo(c.descriptor).State != unix.BPF_TCP_ESTABLISHED)
}
