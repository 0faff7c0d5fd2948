package gateway

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/daemon/pacedconn"
	"github.com/epochkv/epochkv/internal/limiter"
)

// bufferedConn reads from input, and writes to output.
type bufferedConn struct {
	net.Conn
	input, output bytes.Buffer
}

func (c *bufferedConn) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }
func (c *bufferedConn) Write(data []byte) (int, error)  { return c.output.Write(data) }

func encodeFrame(kind, flags byte) []byte {
	return []byte{2: pingPayloadBytes, 3: kind, 4: flags, frameHeaderBytes + pingPayloadBytes - 1: 0}
}

// backlogFixture is a gRPC connection in a synctest bubble. It is its own pacedconn.Monitor.
type backlogFixture struct {
	pacedconn.Monitor
	t          *testing.T
	socket     bufferedConn
	connection *countedConn
	// isCut makes pings time out in TCP. The mutex of connection guards it.
	isCut bool
	// isBackoffLimited is the last argument of LimitBackoff, under the same mutex.
	isBackoffLimited bool
}

const testRoundTrip = 100 * time.Millisecond

// runAfterSilence runs test on a connection that has been idle for 2 s.
func runAfterSilence(t *testing.T, test func(*backlogFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &backlogFixture{Monitor: pacedconn.FindMonitor(nil), t: t}
		f.connection = newCountedConn(&f.socket, limiter.NewBuffers(0), pacedconn.NewQueue(nil), new(pingerCounts), "")
		f.connection.monitor = f
		f.receiveInput(make([]byte, prefaceBytes))
		time.Sleep(2 * time.Second)
		test(f)
	})
}

func (*backlogFixture) GetRoundTrip() time.Duration { return testRoundTrip }

// PollRetransmissionTimeout reports a timeout once a ping and its tail loss probe have been lost.
func (f *backlogFixture) PollRetransmissionTimeout() bool {
	pings := &f.connection.pings
	return f.isCut && (pings.isRequested || len(pings.unanswered) > 0 && time.Since(pings.unanswered[0].sentAt) >= 2*(assumedTimeout+testRoundTrip))
}

func (f *backlogFixture) setCut(isCut bool) {
	f.connection.mutex.Lock()
	defer f.connection.mutex.Unlock()
	f.isCut = isCut
}

// answerPings answers each ping after testRoundTrip, for duration. It returns the number of answers.
func (f *backlogFixture) answerPings(duration time.Duration) (answerCount int) {
	const step = 10 * time.Millisecond
	for range duration / step {
		time.Sleep(step)
		synctest.Wait()
		f.connection.mutex.Lock()
		unanswered := f.connection.pings.unanswered
		f.connection.mutex.Unlock()
		for _, ping := range unanswered {
			if time.Since(ping.sentAt) >= testRoundTrip {
				f.receiveInput(testPingAnswer)
				answerCount++
			}
		}
	}
	return answerCount
}

func (f *backlogFixture) receiveInput(data []byte) {
	f.socket.input.Write(data)
	if _, err := io.ReadFull(f.connection, make([]byte, len(data))); err != nil {
		f.t.Fatal(err)
	}
	synctest.Wait()
}

func (f *backlogFixture) sendOutput(data []byte) {
	if count, err := f.connection.Write(data); count != len(data) || err != nil {
		f.t.Fatalf("Write returned %d and %v, expected %d and nil", count, err, len(data))
	}
}

// startWrite returns the channel that receives the result of checkWrite.
func (f *backlogFixture) startWrite(timeout time.Duration) chan error {
	result := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
		defer cancel()
		a := newArrival(f, f.connection)
		a.timeout = timeout
		result <- a.checkWrite(ctx, &api.Request{})
	}()
	synctest.Wait()
	return result
}

func (f *backlogFixture) checkWaiting(result chan error, expectedOutput ...[]byte) {
	f.t.Helper()
	if expected := slices.Concat(expectedOutput...); len(result) > 0 || !bytes.Equal(f.socket.output.Bytes(), expected) {
		f.t.Fatalf("%d results and output %x, expected 0 and %x", len(result), f.socket.output.Bytes(), expected)
	}
}

// checkAnswerStartsWrite receives the answer to a ping, and expects a result of nil.
func (f *backlogFixture) checkAnswerStartsWrite(result chan error) {
	f.t.Helper()
	f.receiveInput(testPingAnswer)
	if err := <-result; err != nil {
		f.t.Fatalf("checkWrite returned %v, expected nil", err)
	}
}

var testPing, testPingAnswer = encodeFrame(pingFrame, 0), encodeFrame(pingFrame, ackFlag)

func TestGRPCWriteAfterASilenceNeedsTheAnswerToANewPing(t *testing.T) {
	runAfterSilence(t, func(f *backlogFixture) {
		f.sendOutput(testPing)
		time.Sleep(2 * time.Second)
		first := f.startWrite(time.Hour)
		f.receiveInput(slices.Concat(testPingAnswer, testPing))
		time.Sleep(maxWriteDelay / 2)
		second := f.startWrite(time.Hour)
		f.checkWaiting(first, testPing, testPing)
		if err := <-first; !errors.Is(err, errCallExpired) {
			f.t.Fatalf("checkWrite returned %v without an answer, expected %v", err, errCallExpired)
		}
		f.checkWaiting(second, testPing, testPing)
		f.receiveInput(testPingAnswer) // It is a minute old.
		f.checkWaiting(second, testPing, testPing, testPing)
		f.checkAnswerStartsWrite(second)
	})
}

func TestGRPCBacklogEndsAlthoughNoWriteStillWaits(t *testing.T) {
	runAfterSilence(t, func(f *backlogFixture) {
		firstErr := <-f.startWrite(time.Millisecond)
		f.receiveInput(testPingAnswer)
		if err := <-f.startWrite(time.Millisecond); firstErr == nil || err != nil {
			f.t.Fatalf("checkWrite returned %v before the answer and %v after it, expected an error and nil", firstErr, err)
		}
	})
}

func TestAnswerBehindAFullSocketOrASilenceNeedsASecondPing(t *testing.T) {
	receiveCalls := func(f *backlogFixture) {
		f.receiveInput(bytes.Repeat(encodeDataFrame(make([]byte, 128), 0), minFullSocketBytes/128))
	}
	for index, precedeAnswer := range []func(*backlogFixture){receiveCalls, func(*backlogFixture) { time.Sleep(2 * time.Second) }} {
		runAfterSilence(t, func(f *backlogFixture) {
			result := f.startWrite(time.Minute)
			precedeAnswer(f)
			f.receiveInput(testPingAnswer)
			f.checkWaiting(result, testPing, testPing)
			if index == 0 {
				receiveCalls(f) // Further calls need no third ping.
			}
			f.checkAnswerStartsWrite(result)
		})
	}
}

// startWriteAfterCut starts a write that arrives cutDuration after a completed one.
func (f *backlogFixture) startWriteAfterCut(cutDuration, timeout time.Duration) chan error {
	f.checkAnswerStartsWrite(f.startWrite(time.Minute))
	time.Sleep(cutDuration)
	f.socket.output.Reset()
	return f.startWrite(timeout)
}

func TestGRPCWriteAfterAShortCutWaitsForItsCancellation(t *testing.T) {
	runAfterSilence(t, func(f *backlogFixture) {
		if err := <-f.startWriteAfterCut(600*time.Millisecond, time.Second); err != nil {
			f.t.Fatalf("checkWrite returned %v within the timeout, expected nil", err)
		}
		time.Sleep(400 * time.Millisecond)
		result := f.startWrite(time.Second)
		f.checkWaiting(result, testPing)
		f.receiveInput(testPingAnswer) // The peer has queued it before the timeout.
		f.checkWaiting(result, testPing, testPing)
		f.checkAnswerStartsWrite(result)
	})
}

func TestWriteStartsAlthoughEveryAnswerIsSlow(t *testing.T) {
	runAfterSilence(t, func(f *backlogFixture) {
		time.Sleep(time.Minute)
		result := f.startWrite(10 * time.Second)
		for range 3 {
			time.Sleep(2 * time.Second)
			f.receiveInput(testPingAnswer)
		}
		time.Sleep(2 * time.Second)
		f.checkAnswerStartsWrite(result)
	})
}

func TestGRPCWritesAfterAnIdlePeriodMeetAShortDeadline(t *testing.T) {
	runAfterSilence(t, func(f *backlogFixture) {
		const timeout = testRoundTrip * 5 / 2
		result := f.startWrite(timeout)
		f.receiveInput(encodeDataFrame(nil, 0)) // The next call of the burst.
		if f.answerPings(testRoundTrip); len(result) == 0 || <-result != nil {
			f.t.Fatal("the first write has not started after one round trip")
		}
		for index := range 60 {
			f.answerPings(1310 * time.Millisecond)
			if result := f.startWrite(timeout); len(result) == 0 || <-result != nil {
				f.t.Fatalf("later write %d has not started at once", index)
			}
		}
		f.answerPings(frequentPingDuration + time.Second)
		if pingCount, pingerCount := f.answerPings(2*time.Second), f.connection.schedule.pingers.frequent.Load(); pingCount > 0 || pingerCount != 0 {
			f.t.Fatalf("%d pings and pingerCount %d after frequentPingDuration, expected 0 and 0", pingCount, pingerCount)
		}
	})
}

func TestScheduledPingsAreBounded(t *testing.T) {
	runAfterSilence(t, func(f *backlogFixture) {
		f.connection.schedule.pingers.frequent.Store(maxFrequentPingRate/2 - 1)
		f.openPipeline()
		f.connection.requestFrequentPings(time.Millisecond)
		if count := f.answerPings(10*time.Second + testRoundTrip); count != 20 {
			f.t.Fatalf("%d pings in 10 s, expected the connection's share of 20", count)
		}
		time.Sleep(time.Hour)
		f.receiveInput([]byte{3: resetFrame, frameHeaderBytes - 1: 1})
		if count := f.answerPings(10 * time.Second); count != maxUnansweredPingCount {
			f.t.Fatalf("%d pings without an answer or after the Pipeline's end, expected %d", count, maxUnansweredPingCount)
		}
	})
}

func TestPingIsSentAtTheNextFrameBoundaryOfBusyOutput(t *testing.T) {
	headerBlock := slices.Concat(encodeFrame(headersFrame, 0), encodeFrame(continuationFrame, endHeadersFlag))
	for _, laterFrames := range [][]byte{nil, slices.Concat(encodeFrame(dataFrame, 0), encodeFrame(dataFrame, 0)[:12])} {
		for offset := 1; offset < len(headerBlock); offset++ {
			runAfterSilence(t, func(f *backlogFixture) {
				f.sendOutput(headerBlock[:offset])
				result := f.startWrite(time.Minute)
				f.sendOutput(slices.Concat(headerBlock[offset:], laterFrames))
				f.checkWaiting(result, headerBlock, testPing, laterFrames)
				f.checkAnswerStartsWrite(result)
			})
		}
	}
}

func TestPingStaysPendingWhileEachWriteEndsInsideAFrame(t *testing.T) {
	headerBlock := slices.Concat(encodeFrame(headersFrame, 0), encodeFrame(continuationFrame, endHeadersFlag))
	runAfterSilence(t, func(f *backlogFixture) {
		f.sendOutput(headerBlock[:1])
		result := f.startWrite(time.Minute)
		for offset := 1; offset < len(headerBlock); offset++ {
			f.checkWaiting(result, headerBlock[:offset])
			f.sendOutput(headerBlock[offset : offset+1])
		}
		f.checkWaiting(result, headerBlock, testPing)
		f.checkAnswerStartsWrite(result)
	})
}

func TestWriteStartsIfItsProbeIsFasterThanTheEstimatedRoundTrip(t *testing.T) {
	const timeout = testRoundTrip * 3 / 10
	for answerDelay, expected := range map[time.Duration]error{timeout / 2: nil, timeout * 3 / 4: errCallExpired} {
		runAfterSilence(t, func(f *backlogFixture) {
			result := f.startWrite(timeout)
			time.Sleep(answerDelay)
			f.receiveInput(testPingAnswer)
			if err := <-result; !errors.Is(err, expected) {
				f.t.Fatalf("answerDelay %v: checkWrite returned %v, expected %v", answerDelay, err, expected)
			}
		})
	}
}

func (f *backlogFixture) LimitBackoff(isLimited bool) { f.isBackoffLimited = isLimited }

// checkBackoffLimit sets isCut, and expects the limit to follow it.
func (f *backlogFixture) checkBackoffLimit(isCut bool) {
	f.setCut(isCut)
	time.Sleep(3 * maxPingInterval)
	f.connection.mutex.Lock()
	defer f.connection.mutex.Unlock()
	if f.isBackoffLimited != isCut {
		f.t.Errorf("isBackoffLimited is %v, expected %v", f.isBackoffLimited, isCut)
	}
}

func TestBackoffIsLimitedOnlyWhilePingsTimeOut(t *testing.T) {
	runAfterSilence(t, func(f *backlogFixture) {
		f.openPipeline()
		for _, isCut := range []bool{false, true, false} {
			f.checkBackoffLimit(isCut)
		}
	})
}

func TestBackoffLimitEndsAfterTheLastPipeline(t *testing.T) {
	runAfterSilence(t, func(f *backlogFixture) {
		f.openPipeline()
		f.checkBackoffLimit(true)
		f.receiveInput([]byte{3: resetFrame, frameHeaderBytes - 1: 1})
		expectedBytes := f.socket.output.Len()
		f.checkBackoffLimit(true)
		f.checkBackoffLimit(false)
		synctest.Wait()
		if hasTimer := f.connection.schedule.timer != nil; hasTimer || f.socket.output.Len() != expectedBytes {
			f.t.Errorf("hasTimer is %v after %d bytes of output, expected false and %d", hasTimer, f.socket.output.Len(), expectedBytes)
		}
	})
}
