package pacedconn

import (
	"context"
	"io"
	"testing"
	"time"

	"golang.org/x/sys/unix"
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
