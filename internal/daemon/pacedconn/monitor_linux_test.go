package pacedconn

import (
	"context"
	"io"
	"sync"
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

func TestBacklogAfterSilenceShowsThePeersClose(t *testing.T) {
	const silence = 50 * time.Millisecond
	queue, _ := newTestQueue()
	accepted, dialed := openConnection(t, startPoller(t, queue, false))
	time.Sleep(2 * silence)
	_, err := dialed.Write([]byte("x"))
	check(t, err)
	_, err = accepted.Read(make([]byte, 2))
	check(t, err)
	// No reader waits, so the backlog is open until the close arrives.
	closed := make(chan time.Time, 1)
	time.AfterFunc(time.Millisecond, func() {
		dialed.Close()
		closed <- time.Now()
	})
	startedAt := time.Now()
	accepted.WaitForBacklog(t.Context(), silence, false)
	if hasHungUp := accepted.HasHungUp(); !hasHungUp && (<-closed).Sub(startedAt) < maxBacklogWait/2 {
		t.Error("HasHungUp is false after WaitForBacklog, expected true")
	}
}

func TestSequentialBacklogNeedsNoReaderUnlessTheWindowIsFull(t *testing.T) {
	const silence = 10 * time.Millisecond
	queue, _ := newTestQueue()
	poller := startPoller(t, queue, false)
	measureWait := func(byteCount int) time.Duration {
		accepted, dialed := openConnection(t, poller)
		time.Sleep(5 * silence)
		go func() { _, _ = dialed.Write(make([]byte, byteCount)) }() // A full window blocks it until the close.
		_, err := accepted.Read(make([]byte, 1))
		check(t, err)
		for deadline := time.Now().Add(time.Minute); byteCount > 1<<20 && hasReceiveSpace(accepted.descriptor) && time.Now().Before(deadline); {
			time.Sleep(time.Millisecond)
		}
		startedAt := time.Now()
		accepted.WaitForBacklog(t.Context(), silence, true)
		return time.Since(startedAt)
	}
	if wait := min(measureWait(1000), measureWait(1000), measureWait(1000)); wait >= maxBacklogWait {
		t.Errorf("the wait with 999 unread bytes is %v, expected less than %v", wait, maxBacklogWait)
	}
	if wait := measureWait(16 << 20); wait < maxBacklogWait {
		t.Errorf("the wait with a full window is %v, expected %v", wait, maxBacklogWait)
	}
}

// roundContext runs onRound in each round trip of WaitForBacklog, which calls Done without its mutex.
type roundContext struct {
	context.Context
	onRound func()
}

func (c roundContext) Done() <-chan struct{} {
	c.onRound()
	return c.Context.Done()
}

func sendAndReadByte(t *testing.T, sender io.Writer, receiver io.Reader) {
	_, err := sender.Write([]byte("x"))
	check(t, err)
	_, err = receiver.Read(make([]byte, 1))
	check(t, err)
}

func TestSilenceDuringAWaitNeedsAnotherWait(t *testing.T) {
	const silence = 10 * time.Millisecond
	queue, _ := newTestQueue()
	accepted, dialed := openConnection(t, startPoller(t, queue, false))
	sendAfterSilence := func() {
		time.Sleep(5 * silence)
		sendAndReadByte(t, dialed, accepted)
	}
	sendAfterSilence()
	accepted.WaitForBacklog(roundContext{t.Context(), sync.OnceFunc(sendAfterSilence)}, silence, true)
	hasWaited := false
	accepted.WaitForBacklog(roundContext{t.Context(), func() { hasWaited = true }}, silence, true)
	if !hasWaited {
		t.Error("WaitForBacklog has returned at once, expected a wait for the backlog of the second silence")
	}
}

func TestSilenceEndsAlthoughEachWaitIsCancelled(t *testing.T) {
	const silence, timeout = 10 * time.Millisecond, 10 * time.Second
	queue, _ := newTestQueue()
	accepted, dialed := openConnection(t, startPoller(t, queue, false))
	time.Sleep(5 * silence)
	sendAndReadByte(t, dialed, accepted)
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	for startedAt, hasWaited := time.Now(), true; hasWaited; time.Sleep(silence) {
		if time.Since(startedAt) > timeout {
			t.Fatalf("WaitForBacklog still waits after %v, expected the silence to have ended", timeout)
		}
		hasWaited = false
		accepted.WaitForBacklog(roundContext{cancelled, func() { hasWaited = true }}, silence, true)
	}
}

func TestSilenceLastsUntilItIsTaken(t *testing.T) {
	queue, _ := newTestQueue()
	accepted, dialed := openConnection(t, startPoller(t, queue, false))
	accepted.mutex.Lock()
	accepted.age.readAt = time.Now().Add(-time.Hour)
	accepted.mutex.Unlock()
	sendAndReadByte(t, dialed, accepted)
	time.Sleep(2 * backlogDuration)
	sendAndReadByte(t, dialed, accepted)
	first, second, third := accepted.TakeSilence(2*time.Hour), accepted.TakeSilence(time.Hour), accepted.TakeSilence(time.Hour)
	if first != 0 || second < time.Hour || third != 0 {
		t.Errorf("TakeSilence returned %v, %v and %v, expected 0, at least 1h and 0", first, second, third)
	}
}

func TestSequentialBacklogShowsACloseOnALongerPath(t *testing.T) {
	const silence, laterRoundTrip = 10 * time.Millisecond, 200 * time.Millisecond
	issue := xfail.MarkIntermittent(t)
	queue, _ := newTestQueue()
	accepted, dialed := openConnection(t, startPoller(t, queue, false))
	time.Sleep(5 * silence)
	sendAndReadByte(t, dialed, accepted)
	defer time.AfterFunc(laterRoundTrip, func() { dialed.Close() }).Stop()
	accepted.WaitForBacklog(t.Context(), silence, true)
	if !accepted.HasHungUp() {
		issue.Errorf("HasHungUp is false, expected WaitForBacklog to see a close %v after the input", laterRoundTrip)
	}
}

func TestRoundTripWithAnOutOfOrderSegmentEndsNoBacklog(t *testing.T) {
	const silence, droppedBytes = 10 * time.Millisecond, 1000
	queue, _ := newTestQueue()
	accepted, dialed := openConnection(t, startPoller(t, queue, false))
	dropLargeSegments := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: droppedBytes, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: droppedBytes},
		{Code: unix.BPF_RET | unix.BPF_K},
	}
	program := &unix.SockFprog{Len: uint16(len(dropLargeSegments)), Filter: &dropLargeSegments[0]}
	if err := unix.SetsockoptSockFprog(accepted.descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, program); err != nil {
		t.Skipf("SO_ATTACH_FILTER failed: %v", err)
	}
	time.Sleep(5 * silence)
	sendAndReadByte(t, dialed, accepted)
	startedAt, roundCount, hasGap := time.Now(), 0, false
	accepted.WaitForBacklog(roundContext{t.Context(), func() {
		if roundCount++; roundCount > 1 {
			return
		}
		for _, byteCount := range []int{droppedBytes, 1} {
			_, err := dialed.Write(make([]byte, byteCount))
			check(t, err)
		}
		time.Sleep(silence)
		hasGap = getTCPInfo(accepted.descriptor).Rcv_ooopack > 0
	}}, silence, true)
	if !hasGap {
		t.Skip("the kernel has reported no out-of-order segment")
	}
	if roundCount < 2 && time.Since(startedAt) < maxBacklogWait {
		t.Errorf("the wait has %d round trips, expected at least 2", roundCount)
	}
}

func TestLargeSequentialBacklogThatHasArrivedCausesNoLongWait(t *testing.T) {
	const silence, backlogBytes = 10 * time.Millisecond, 40 << 10
	issue := xfail.MarkIntermittent(t)
	queue, _ := newTestQueue()
	accepted, dialed := openConnection(t, startPoller(t, queue, false))
	// The kernel doubles the value, which gives its default of 128 KiB.
	check(t, unix.SetsockoptInt(accepted.descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, 64<<10))
	time.Sleep(5 * silence)
	_, err := dialed.Write(make([]byte, 1+backlogBytes))
	check(t, err)
	_, err = accepted.Read(make([]byte, 1))
	check(t, err)
	startedAt := time.Now()
	accepted.WaitForBacklog(t.Context(), silence, true)
	if wait := time.Since(startedAt); wait >= maxBacklogWait {
		issue.Errorf("the wait with %d unread bytes is %v, expected less than %v", getUnreadBytes(accepted.descriptor), wait, maxBacklogWait)
	}
}
