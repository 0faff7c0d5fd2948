package pacedconn

import (
	"io"
	"testing"
	"time"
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
	accepted.WaitForBacklog(t.Context(), silence)
	if hasHungUp := accepted.HasHungUp(); !hasHungUp && (<-closed).Sub(startedAt) < maxBacklogWait/2 {
		t.Error("HasHungUp is false after WaitForBacklog, expected true")
	}
}
