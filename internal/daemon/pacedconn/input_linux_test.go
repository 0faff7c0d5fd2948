package pacedconn

import (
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
