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
	accepted.WaitForBacklog(t.Context(), silence, false, nil)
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
		accepted.WaitForBacklog(t.Context(), silence, true, nil)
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
	accepted.WaitForBacklog(roundContext{t.Context(), sync.OnceFunc(sendAfterSilence)}, silence, true, func() bool { return true })
	hasWaited := false
	accepted.WaitForBacklog(roundContext{t.Context(), func() { hasWaited = true }}, silence, true, func() bool { return true })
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
		accepted.WaitForBacklog(roundContext{cancelled, func() { hasWaited = true }}, silence, true, func() bool { return true })
	}
}

func TestInputAfterAnAnsweredProbeIsNoBacklog(t *testing.T) {
	const silence, answerRound = 10 * time.Millisecond, 2
	queue, _ := newTestQueue()
	accepted, dialed := openConnection(t, startPoller(t, queue, false))
	transferCount := 0
	transferByte := func() {
		transferCount++
		sendAndReadByte(t, dialed, accepted)
	}
	time.Sleep(5 * silence)
	transferByte()
	startedAt := time.Now()
	accepted.WaitForBacklog(roundContext{t.Context(), transferByte}, silence, true, func() bool { return transferCount > answerRound })
	if roundCount := transferCount - 1; roundCount != answerRound+1 && time.Since(startedAt) < maxBacklogWait {
		t.Errorf("the wait has %d round trips, expected %d", roundCount, answerRound+1)
	}
}

func TestLongBacklogLastsUntilTheProbeIsAnswered(t *testing.T) {
	const silence = 200 * time.Millisecond
	queue, _ := newTestQueue()
	accepted, dialed := openConnection(t, startPoller(t, queue, false))
	time.Sleep(2 * silence)
	// Half of the input stays unread, so that the first round trip is not idle.
	for startedAt := time.Now(); time.Since(startedAt) < 2*backlogDuration; time.Sleep(10 * time.Millisecond) {
		_, err := dialed.Write([]byte("xx"))
		check(t, err)
		_, err = accepted.Read(make([]byte, 1))
		check(t, err)
	}
	startReader := sync.OnceFunc(func() { go func() { _, _ = io.Copy(io.Discard, accepted) }() }) // The close ends it.
	startedAt, isAnswered := time.Now(), false
	accepted.WaitForBacklog(t.Context(), silence, false, func() bool {
		startReader()
		isAnswered = time.Since(startedAt) > maxBacklogWait+silence
		return isAnswered
	})
	if !isAnswered {
		t.Errorf("the wait has ended after %v, expected it to last until the answer", time.Since(startedAt))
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
	accepted.WaitForBacklog(t.Context(), silence, true, nil)
	if wait := time.Since(startedAt); wait >= maxBacklogWait {
		issue.Errorf("the wait with %d unread bytes is %v, expected less than %v", getUnreadBytes(accepted.descriptor), wait, maxBacklogWait)
	}
}
