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
	silence    time.Duration
}

// runAfterSilence runs test on a connection whose input has just ended a silence of maxUncheckedSilence.
func runAfterSilence(t *testing.T, test func(*backlogFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &backlogFixture{Monitor: pacedconn.FindMonitor(nil), t: t, silence: maxUncheckedSilence}
		f.connection = newCountedConn(&f.socket, limiter.NewBuffers(0), pacedconn.NewQueue(nil), "")
		f.receiveInput(make([]byte, prefaceBytes))
		test(f)
	})
}

func (f *backlogFixture) TakeSilence(minSilence time.Duration) (silence time.Duration) {
	if f.silence >= minSilence {
		silence, f.silence = f.silence, 0
	}
	return silence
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
		result <- arrival{earliestTime: time.Now(), monitor: f, counted: f.connection}.checkWrite(ctx, &api.Request{})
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
		first := f.startWrite(time.Hour)
		f.receiveInput(slices.Concat(testPingAnswer, testPing))
		time.Sleep(maxWriteDelay / 2)
		second := f.startWrite(time.Hour)
		f.checkWaiting(first, testPing, testPing)
		if err := <-first; !errors.Is(err, errCallExpired) {
			f.t.Fatalf("checkWrite returned %v without an answer, expected %v", err, errCallExpired)
		}
		f.checkWaiting(second, testPing, testPing)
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

func TestAnswerBehindOtherCallsOrASilenceNeedsASecondPing(t *testing.T) {
	for _, precedeAnswer := range []func(*backlogFixture){
		func(f *backlogFixture) { f.receiveInput([]byte{3: dataFrame, frameHeaderBytes - 1: 1}) },
		func(f *backlogFixture) { f.silence = maxUncheckedSilence },
	} {
		runAfterSilence(t, func(f *backlogFixture) {
			result := f.startWrite(time.Minute)
			precedeAnswer(f)
			f.receiveInput(testPingAnswer)
			f.checkWaiting(result, testPing, testPing)
			precedeAnswer(f)
			f.checkAnswerStartsWrite(result)
		})
	}
}

func TestBacklogsBeyondTheLimitShareTheLatestPing(t *testing.T) {
	runAfterSilence(t, func(f *backlogFixture) {
		var result chan error
		for range maxBacklogCount + 1 {
			f.silence = maxUncheckedSilence
			result = f.startWrite(time.Minute)
		}
		if count := len(f.connection.pings.backlogs); count != maxBacklogCount {
			f.t.Fatalf("%d backlogs, expected %d", count, maxBacklogCount)
		}
		f.receiveInput(bytes.Repeat(testPingAnswer, maxBacklogCount))
		f.checkWaiting(result, bytes.Repeat(testPing, maxBacklogCount+1))
		f.checkAnswerStartsWrite(result)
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
