package pacedconn

import (
	"context"
	"io"
	"math"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochkv/epochkv/internal/testing/xfail"
)

func TestArrivalTimeAdvancesOnASocketThatIsNeverEmpty(t *testing.T) {
	queue, _ := newTestQueue()
	accepted, dialed := openConnection(t, startPoller(t, queue, false))
	block := make([]byte, 1024)
	writeBlock := func() time.Time {
		_, err := dialed.Write(block)
		check(t, err)
		return time.Now()
	}
	startedAt, writtenAt := time.Now(), writeBlock()
	for accepted.GetArrivalTime().Before(startedAt.Add(2 * backlogDuration)) {
		if time.Since(startedAt) > time.Minute {
			t.Fatalf("the arrival time is %v after the start, expected it to follow the input", accepted.GetArrivalTime().Sub(startedAt))
		}
		time.Sleep(10 * time.Millisecond)
		nextWrittenAt := writeBlock()
		_, err := io.ReadFull(accepted, block)
		check(t, err)
		if excess := accepted.GetArrivalTime().Sub(writtenAt); excess > minPauseDuration {
			t.Fatalf("the arrival time is %v after the write", excess)
		}
		writtenAt = nextWrittenAt
	}
}

func TestHangUpEventOfAnEarlierSocketIsIgnored(t *testing.T) {
	queue, _ := newTestQueue()
	accepted, dialed := openConnection(t, startPoller(t, queue, false))
	if accepted.handleEvents(unix.EPOLLRDHUP, time.Now()) {
		accepted.release()
	}
	if accepted.HasHungUp() {
		t.Error("HasHungUp is true before the peer's close, expected false")
	}
	check(t, dialed.Close())
	if _, err := accepted.Read(make([]byte, 1)); !accepted.HasHungUp() {
		t.Errorf("HasHungUp is false after the read error %v, expected true", err)
	}
}

// isOutputAcknowledged writes byteCount bytes, and waits for the peer's answer.
func isOutputAcknowledged(t *testing.T, accepted *conn, byteCount int) bool {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	startedAt := time.Now()
	check(t, accepted.SetWriteDeadline(startedAt.Add(time.Second)))
	_, _ = accepted.Write(make([]byte, byteCount)) // It times out at a full window.
	accepted.WaitForAcknowledgement(ctx)
	check(t, ctx.Err())
	return !accepted.GetAcknowledgedTime().Before(startedAt)
}

func TestOnlyAnOpenSocketAcknowledgesOutput(t *testing.T) {
	for _, hasRounds := range []bool{false, true} {
		queue, _ := newTestQueue()
		accepted, dialed := openConnection(t, startPoller(t, queue, hasRounds))
		if !isOutputAcknowledged(t, accepted, 1) {
			t.Errorf("hasRounds %t: no acknowledgement before the peer's close, expected one", hasRounds)
		}
		check(t, dialed.Close())
		if isOutputAcknowledged(t, accepted, 1) || !accepted.HasHungUp() {
			t.Errorf("hasRounds %t: an acknowledgement or no hang-up after the peer's close, expected only a hang-up", hasRounds)
		}
	}
}

func TestFullWindowCountsAsAnAcknowledgement(t *testing.T) {
	queue, _ := newTestQueue()
	if accepted, _ := openConnection(t, startPoller(t, queue, false)); !isOutputAcknowledged(t, accepted, 16<<20) {
		t.Error("no acknowledgement from a peer that does not read, expected one")
	}
}

// acceptAfterDelay returns a connection without Multipath TCP that has waited in its listener's queue since dialedAt.
func acceptAfterDelay(t *testing.T, delay time.Duration) (accepted *conn, dialedAt time.Time) {
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	listener, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	check(t, err)
	t.Cleanup(func() { dialed.Close() })
	dialedAt = time.Now()
	time.Sleep(delay)
	queue, _ := newTestQueue()
	connection, err := startPoller(t, queue, false).WrapListener(listener).Accept()
	check(t, err)
	return connection.(*conn), dialedAt
}

func TestHandshakeTimePrecedesTheAccept(t *testing.T) {
	const delay = 400 * time.Millisecond
	accepted, dialedAt := acceptAfterDelay(t, delay)
	if excess := accepted.GetHandshakeTime().Sub(dialedAt); excess > delay/2 {
		t.Errorf("the handshake time is %v after the dial, expected at most %v", excess, delay/2)
	}
}

func TestRoundTripExcludesTheHandshake(t *testing.T) {
	accepted, _ := acceptAfterDelay(t, 0)
	if initial := accepted.GetRoundTrip(); initial != 0 || !isOutputAcknowledged(t, accepted, 1) || accepted.GetRoundTrip() == 0 {
		t.Errorf("GetRoundTrip returned %v before any output and %v after it, expected 0 and more", initial, accepted.GetRoundTrip())
	}
}

func TestRoundTripFollowsALongerPathButNoSingleSample(t *testing.T) {
	for expected, info := range map[time.Duration]*unix.TCPInfo{
		2 * time.Millisecond:   {Bytes_acked: 1, Min_rtt: 2000, Rtt: 127_000, Rttvar: 250_000}, // One sample of 1 s.
		175 * time.Millisecond: {Bytes_acked: 1, Min_rtt: 2000, Rtt: 220_000, Rttvar: 10_000},
	} {
		if actual := estimateRoundTrip(info); actual != expected {
			t.Errorf("Rtt %d, Rttvar %d: the estimate is %v, expected %v", info.Rtt, info.Rttvar, actual, expected)
		}
	}
}

func TestOnlyLostSegmentsCauseARetransmissionTimeout(t *testing.T) {
	accepted, _ := acceptAfterDelay(t, 0)
	if !isOutputAcknowledged(t, accepted, 1) || accepted.PollRetransmissionTimeout() {
		t.Fatal("output that the peer has not read has timed out, expected an acknowledgement")
	}
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	if err := unix.SetsockoptSockFprog(accepted.descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll); err != nil {
		t.Skipf("SO_ATTACH_FILTER failed: %v", err)
	}
	check(t, accepted.SetWriteDeadline(time.Time{}))
	_, err := accepted.Write([]byte{0})
	check(t, err)
	waitForRetransmissionTimeout(t, accepted)
}

func waitForRetransmissionTimeout(t *testing.T, accepted *conn) {
	for startedAt := time.Now(); !accepted.PollRetransmissionTimeout(); time.Sleep(10 * time.Millisecond) {
		if time.Since(startedAt) > 30*time.Second {
			t.Fatal("no timeout after 30s without an acknowledgement, expected one")
		}
	}
}

func TestFailedSendCountsAsARetransmissionTimeout(t *testing.T) {
	for info, expected := range map[unix.TCPInfo]bool{
		{Probes: 1, Notsent_bytes: 17, Snd_wnd: 65535, Snd_mss: 1448}: true,
		{Probes: 2, Notsent_bytes: 17, Snd_mss: 1448}:                 false, // A full window.
		{Probes: 1, Snd_wnd: 65535, Snd_mss: 1448}:                    false, // A keepalive.
	} {
		if isRecovering(&info) != expected {
			t.Errorf("Probes %d, Notsent_bytes %d, Snd_wnd %d: expected isRecovering to return %v", info.Probes, info.Notsent_bytes, info.Snd_wnd, expected)
		}
	}
}

func TestUnacknowledgedOutputTimesOutWithoutARetransmission(t *testing.T) {
	var stall outputStall
	now := time.Now()
	for index, poll := range []struct {
		info     unix.TCPInfo
		expected bool
	}{
		{unix.TCPInfo{Unacked: 1, Last_ack_recv: 5000}, false},
		{unix.TCPInfo{Unacked: 2}, true},
		{unix.TCPInfo{Unacked: 2, Bytes_acked: 17}, false},
		{unix.TCPInfo{Bytes_acked: 51, Last_data_sent: 1000, Last_ack_recv: 1000}, false},
		{unix.TCPInfo{Unacked: 1, Bytes_acked: 51, Last_data_sent: 1000, Last_ack_recv: 2000}, true},
	} {
		now = now.Add(time.Second)
		if stall.pollTimeout(&poll.info, now) != poll.expected {
			t.Errorf("poll %d: expected pollTimeout to return %v", index, poll.expected)
		}
	}
}

func TestKernelLimitsTheBackoffOfALostPing(t *testing.T) {
	issue := xfail.MarkIntermittent(t) // It passes since Linux 6.15.
	accepted, _ := acceptAfterDelay(t, 0)
	accepted.LimitBackoff(true)
	if limitMs, err := unix.GetsockoptInt(accepted.descriptor, unix.IPPROTO_TCP, tcpRTOMaxOption); err != nil {
		issue.Errorf("reading TCP_RTO_MAX_MS has failed with %v, expected a limit", err)
	} else if limitMs != 2000 {
		t.Errorf("TCP_RTO_MAX_MS is %d, expected 2000", limitMs)
	}
}

// acceptWithFailedSend returns a connection whose backoff was limited before a send failed.
func acceptWithFailedSend(t *testing.T) *conn {
	accepted, _ := acceptAfterDelay(t, 0)
	accepted.LimitBackoff(true)
	// No interface has this index, so the socket has no route.
	if err := unix.SetsockoptInt(accepted.descriptor, unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, math.MaxInt32); err != nil {
		t.Skipf("SO_BINDTOIFINDEX failed: %v", err)
	}
	_, err := accepted.Write([]byte{0})
	check(t, err)
	waitForRetransmissionTimeout(t, accepted)
	return accepted
}

func TestLimitBackoffRetriesAFailedSend(t *testing.T) {
	const callCount = 20
	accepted := acceptWithFailedSend(t)
	for range callCount {
		accepted.LimitBackoff(true)
	}
	if attemptCount := getTCPInfo(accepted.descriptor).Data_segs_out; attemptCount <= callCount {
		t.Errorf("%d sends were attempted, expected more than %d", attemptCount, callCount)
	}
}

func TestLimitedBackoffToleratesThreeMinutesOfFailedSends(t *testing.T) {
	accepted := acceptWithFailedSend(t)
	accepted.LimitBackoff(true)
	const maxProbeCount = 15 // The default of tcp_retries2, after which Linux aborts the connection.
	limitMs, err := unix.GetsockoptInt(accepted.descriptor, unix.IPPROTO_TCP, tcpRTOMaxOption)
	if err != nil {
		t.Skipf("reading TCP_RTO_MAX_MS failed: %v", err)
	}
	if abortTimeout := maxProbeCount * time.Duration(limitMs) * time.Millisecond; abortTimeout < 3*time.Minute {
		t.Errorf("%d probes take at most %v, expected at least 3m", maxProbeCount, abortTimeout)
	}
}
