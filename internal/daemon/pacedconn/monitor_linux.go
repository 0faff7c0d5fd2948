package pacedconn

import (
	"context"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// backlogDuration is the time for which a delay also applies to later input. That input can have
	// waited at the sender, behind a full window or a lost segment.
	backlogDuration = 250 * time.Millisecond
	// maxBacklogRoundCount bounds the round trips of WaitForBacklog. TCP's slow start doubles its window in each.
	maxBacklogRoundCount = 16
	// maxBacklogWait bounds WaitForBacklog on a connection whose reader is never idle.
	maxBacklogWait  = time.Second
	roundTripMargin = 2 * time.Millisecond
)

// recentMaximum is the longest duration that was added in the last backlogDuration.
type recentMaximum struct {
	value   time.Duration
	addedAt time.Time
}

func (m *recentMaximum) getValue(now time.Time) time.Duration {
	if now.Sub(m.addedAt) > backlogDuration {
		return 0
	}
	return m.value
}

func (m *recentMaximum) addValue(value time.Duration, now time.Time) {
	if value >= m.getValue(now) {
		*m = recentMaximum{value, now}
	}
}

// inputAge bounds the age of a socket's input from the times at which the socket did not yet have it.
// The kernel's receive timestamps cannot do that: TCP merges segments, and keeps the time of the last one.
type inputAge struct {
	// unreadSince precedes the arrival of all unread input.
	unreadSince time.Time
	// If markedBytes is not 0, the input after that many unread bytes has arrived after markedAt.
	markedBytes int
	markedAt    time.Time
	// readAt is the time of the last read that returned input, or that of the handshake.
	readAt    time.Time
	readCount int
	delay     recentMaximum
	// silence is the longest time between two reads since WaitForBacklog or TakeSilence has last reset it.
	silence time.Duration
	// silenceCount counts the silences of at least minSilence, which is that of the latest wait.
	silenceCount int
	minSilence   time.Duration
	// hasBackgroundWait is set while the goroutine of continueWaitLocked runs.
	hasBackgroundWait bool
}

// startAccepted initializes a for a socket that can have waited in its listener's queue.
func (a *inputAge) startAccepted(descriptor int) {
	now := time.Now()
	// Until a socket has sent data, the kernel counts this time from the handshake.
	a.readAt = now.Add(-time.Duration(getTCPInfo(descriptor).Last_data_sent) * time.Millisecond)
	a.unreadSince = a.readAt
	a.markUnread(descriptor, now)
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
		// Only the wall clock counts a suspend.
		silence := max(now.Sub(a.readAt), now.Round(0).Sub(a.readAt))
		a.silence = max(a.silence, silence)
		if silence >= a.minSilence {
			a.silenceCount++
		}
		a.readAt = now
		a.readCount++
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

// getUnreadBytes returns 0 for a closed socket.
func getUnreadBytes(descriptor int) int {
	byteCount, _ := unix.IoctlGetInt(descriptor, unix.SIOCINQ)
	return byteCount
}

// hasReceiveSpace reports whether the unread input is too small to fill the window, behind which a close could wait.
// The kernel can reserve half of the buffer for its own overhead.
func hasReceiveSpace(descriptor int) bool {
	bufferBytes, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF)
	return err == nil && getUnreadBytes(descriptor) < bufferBytes/4
}

// GetArrivalTime implements Monitor.
func (c *conn) GetArrivalTime() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.age.readAt.Add(-c.age.delay.value)
}

// HasHungUp implements Monitor.
func (c *conn) HasHungUp() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.hasHungUp
}

// TakeSilence implements Monitor.
func (c *conn) TakeSilence(minSilence time.Duration) (silence time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.age.silence >= minSilence {
		silence, c.age.silence = c.age.silence, 0
	}
	return silence
}

// WaitForBacklog implements Monitor.
func (c *conn) WaitForBacklog(ctx context.Context, minSilence time.Duration, isSequential bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.age.silence < minSilence {
		return
	}
	c.age.minSilence = minSilence
	c.waitForBacklogLocked(ctx, c.age.silenceCount, isSequential)
}

// waitForBacklogLocked waits for the backlogs of the first silenceCount silences. It releases the mutex during each round trip.
func (c *conn) waitForBacklogLocked(ctx context.Context, silenceCount int, isSequential bool) {
	roundTrip := time.Duration(getTCPInfo(c.descriptor).Min_rtt) * time.Microsecond
	for startedAt, roundCount := time.Now(), 0; ; {
		readCount, unreadBytes := c.age.readCount, getUnreadBytes(c.descriptor)
		// With F-RTO, the peer follows its first retransmission with new segments, which are not yet readable.
		outOfOrderCount := getTCPInfo(c.descriptor).Rcv_ooopack
		// The peer sends no more until it has the acknowledgement, which the kernel would delay.
		_ = unix.SetsockoptInt(c.descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1) // It fails if the socket is closed.
		c.mutex.Unlock()
		select {
		case <-time.After(min(roundTrip+roundTrip/4, maxBacklogWait) + roundTripMargin):
		case <-ctx.Done():
		}
		c.mutex.Lock()
		if ctx.Err() != nil {
			c.continueWaitLocked(ctx, silenceCount, isSequential)
			return
		}
		isIdle := !c.pollInputLocked() && c.isReaderWaiting || isSequential && hasReceiveSpace(c.descriptor)
		isQuiet := isIdle && c.age.readCount == readCount && getUnreadBytes(c.descriptor) == unreadBytes &&
			getTCPInfo(c.descriptor).Rcv_ooopack == outOfOrderCount
		isOverdue := time.Since(startedAt) >= maxBacklogWait
		if isIdle {
			roundCount++
		}
		if c.hasHungUp || isQuiet || isOverdue || roundCount == maxBacklogRoundCount {
			if c.age.silenceCount == silenceCount { // A later silence needs its own wait.
				c.age.silence = 0
			}
			return
		}
	}
}

// continueWaitLocked runs a wait beyond the end of ctx. If every timeout is shorter than a wait, nothing else ends the silence.
func (c *conn) continueWaitLocked(ctx context.Context, silenceCount int, isSequential bool) {
	if c.age.hasBackgroundWait {
		return
	}
	c.age.hasBackgroundWait = true
	go func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.waitForBacklogLocked(context.WithoutCancel(ctx), silenceCount, isSequential)
		c.age.hasBackgroundWait = false
	}()
}

// pollInputLocked reports whether the socket has input, and updates hasHungUp without waiting for the Poller.
func (c *conn) pollInputLocked() bool {
	sockets := []unix.PollFd{{Fd: int32(c.descriptor), Events: unix.POLLIN | unix.POLLRDHUP}}
	_, err := unix.Poll(sockets, 0)
	c.hasHungUp = c.hasHungUp || c.isClosed || sockets[0].Revents&(unix.POLLRDHUP|unix.POLLHUP|unix.POLLERR) != 0
	return err != nil || sockets[0].Revents != 0
}
