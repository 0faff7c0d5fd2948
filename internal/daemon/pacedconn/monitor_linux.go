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
	// acknowledgementDelay is the part of a round-trip sample that a Linux peer can add.
	acknowledgementDelay = 40 * time.Millisecond
	// tcpRTOMaxOption is TCP_RTO_MAX_MS.
	tcpRTOMaxOption = 44
	// stallTimeout, plus two round trips, is the time without an acknowledgement after which output counts as lost.
	stallTimeout = 500 * time.Millisecond
	// WaitForAcknowledgement polls, because epoll reports no acknowledgement. The interval is an eighth of the wait so far.
	minPollInterval, maxPollInterval = 100 * time.Microsecond, 25 * time.Millisecond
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
	// The peer can have received the first SYN-ACK. Its retransmissions follow after 1 s, and the interval doubles.
	retransmissionDuration := time.Second<<min(info.Total_retrans, 8) - time.Second
	c.handshakeAt = c.age.readAt.Add(-time.Duration(info.Rtt)*time.Microsecond - retransmissionDuration)
	c.sentAt, c.acknowledgedAt = c.handshakeAt, c.handshakeAt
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

// GetArrivalTime implements Monitor.
func (c *conn) GetArrivalTime() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.age.readAt.Add(-c.age.delay.value)
}

// GetRoundTrip implements Monitor.
func (c *conn) GetRoundTrip() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return estimateRoundTrip(getTCPInfo(c.descriptor))
}

func estimateRoundTrip(info *unix.TCPInfo) time.Duration {
	if info.Bytes_acked == 0 {
		return 0
	}
	// Min_rtt follows a longer path only after 300 s. One slow sample adds twice as much to Rttvar as to Rtt.
	sustained := (time.Duration(info.Rtt)-time.Duration(info.Rttvar)/2)*time.Microsecond - acknowledgementDelay
	return max(time.Duration(min(info.Min_rtt, info.Rtt))*time.Microsecond, sustained) // Without a sample, only Rtt is 0.
}

// PollRetransmissionTimeout implements Monitor.
func (c *conn) PollRetransmissionTimeout() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	info, previousCount := getTCPInfo(c.descriptor), c.timeoutCount
	c.timeoutCount = info.Total_rto
	return c.stall.pollTimeout(info, time.Now()) || isRecovering(info) || info.Total_rto != previousCount
}

// outputStall replaces TCP's own timeout if the round-trip samples of an earlier cut have raised that to seconds.
type outputStall struct {
	// unacknowledgedSince follows the send of the byte after acknowledgedBytes. It is zero if no output is in flight.
	unacknowledgedSince time.Time
	acknowledgedBytes   uint64
}

func (s *outputStall) pollTimeout(info *unix.TCPInfo, now time.Time) bool {
	if info.Unacked == 0 {
		*s = outputStall{}
		return false
	}
	if s.unacknowledgedSince.IsZero() || s.acknowledgedBytes != info.Bytes_acked {
		*s = outputStall{now.Add(-time.Duration(min(info.Last_data_sent, info.Last_ack_recv)) * time.Millisecond), info.Bytes_acked}
	}
	return now.Sub(s.unacknowledgedSince) > stallTimeout+2*time.Duration(info.Min_rtt)*time.Microsecond
}

func isRecovering(info *unix.TCPInfo) bool {
	// Probes replace retransmissions if the host itself cannot send, as without a route.
	hasSendFailed := info.Probes > 0 && info.Notsent_bytes > 0 && info.Snd_wnd >= info.Snd_mss
	// So they do at a full window. A reachable peer can ignore one of those, while the next is in transit.
	return info.Retransmits > 0 || hasSendFailed || info.Probes > 2
}

// LimitBackoff implements Monitor.
func (c *conn) LimitBackoff(isLimited bool) {
	const (
		defaultLimitMs, shortLimitMs = 120_000, 2000
		// Linux derives the time after which it aborts a connection from the limit. This is that of defaultLimitMs.
		defaultAbortMs = 924_600
	)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return
	}
	limitMs, userTimeoutMs := defaultLimitMs, 0
	if isLimited {
		// Setting TCP_NODELAY again retries a failed send, which does not count as a probe.
		_ = unix.SetsockoptInt(c.descriptor, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1)
		// The limit would apply to probes too, and Linux aborts after 15 of them, whatever TCP_USER_TIMEOUT is.
		if info := getTCPInfo(c.descriptor); info.Unacked > 0 || info.Notsent_bytes == 0 {
			limitMs, userTimeoutMs = shortLimitMs, defaultAbortMs
		}
	}
	_ = unix.SetsockoptInt(c.descriptor, unix.IPPROTO_TCP, tcpRTOMaxOption, limitMs) // It fails before Linux 6.15.
	_ = unix.SetsockoptInt(c.descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, userTimeoutMs)
}

// GetHandshakeTime implements Monitor.
func (c *conn) GetHandshakeTime() time.Time { return c.handshakeAt }

// GetAcknowledgedTime implements Monitor.
func (c *conn) GetAcknowledgedTime() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pollAcknowledgementLocked()
	return c.acknowledgedAt
}

func (c *conn) pollAcknowledgementLocked() {
	var acknowledgedAt time.Time
	switch info := getTCPInfo(c.descriptor); {
	case info.State != unix.BPF_TCP_ESTABLISHED || info.Unacked > 0:
	case info.Notsent_bytes == 0:
		acknowledgedAt = c.sentAt
	case info.Snd_wnd < info.Snd_mss: // The peer has unread input, so it would send only resets after a close.
		acknowledgedAt = time.Now().Add(-time.Duration(info.Last_ack_recv) * time.Millisecond)
	}
	if acknowledgedAt.After(c.acknowledgedAt) {
		c.acknowledgedAt = acknowledgedAt
	}
}

// WaitForAcknowledgement implements Monitor.
func (c *conn) WaitForAcknowledgement(ctx context.Context) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for startedAt := time.Now(); ctx.Err() == nil; c.mutex.Lock() {
		c.sendHeldLocked()
		c.pollAcknowledgementLocked()
		isAcknowledged := len(c.heldOutput) == 0 && !c.acknowledgedAt.Before(c.sentAt)
		if c.pollHangUpLocked() || isAcknowledged {
			return
		}
		c.mutex.Unlock()
		time.Sleep(min(max(time.Since(startedAt)/8, minPollInterval), maxPollInterval))
	}
}

// HasHungUp implements Monitor.
func (c *conn) HasHungUp() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.mayHaveHungUp && c.pollHangUpLocked()
}

func (c *conn) pollHangUpLocked() bool {
	hasHungUp := c.isClosed || getTCPInfo(c.descriptor).State != unix.BPF_TCP_ESTABLISHED
	c.mayHaveHungUp = c.mayHaveHungUp || hasHungUp
	return hasHungUp
}
