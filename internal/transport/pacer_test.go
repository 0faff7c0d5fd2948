package transport

import (
	"bytes"
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

type fixedPath struct {
	state       pathState
	sampleCount int
}

func (p *fixedPath) measurePath() pathState {
	p.sampleCount++
	return p.state
}

const testSegmentBytes = 1448

func TestPacerBatchesOnlyWhilePacketsQueue(t *testing.T) {
	const frameCount = 1000
	for name, test := range map[string]struct {
		path                                    pathState
		frameGap                                time.Duration
		expectedWriteCount, expectedSampleCount int
	}{
		"no queue":                {pathState{time.Millisecond, 50, testSegmentBytes}, time.Millisecond, frameCount, 20},
		"delayed acknowledgement": {pathState{40 * time.Millisecond, 1, testSegmentBytes}, time.Millisecond, frameCount, 20},
		"rare frames":             {pathState{time.Second, 5, testSegmentBytes}, maxWriteInterval, frameCount, 0},
		"short queue":             {pathState{58 * time.Millisecond, 3, testSegmentBytes}, time.Millisecond / 2, 22, 22},
		"long queue":              {pathState{3 * time.Second, 30, testSegmentBytes}, time.Millisecond / 2, 11, 15},
	} {
		var pacer Pacer
		path, now, writeCount := &fixedPath{state: test.path}, time.Now(), 0
		for range frameCount {
			now = now.Add(test.frameGap)
			byteCount, _ := pacer.scheduleWrite(now, 1, 0, path)
			writeCount += byteCount
		}
		if writeCount != test.expectedWriteCount || path.sampleCount != test.expectedSampleCount {
			t.Errorf("%s: %d writes and %d samples, expected %d and %d", name, writeCount, path.sampleCount, test.expectedWriteCount, test.expectedSampleCount)
		}
	}
}

func TestOneSampleAtMostDoublesTheIntervalAndOnlyTimeLowersIt(t *testing.T) {
	var pacer Pacer
	for index, step := range []struct{ unacknowledgedCount, ageMilliseconds, expectedMilliseconds int }{
		{1, 50, 0}, {2, 50, 1}, {2, 1, 2}, {2, 2, 4}, {2, 4, 8}, {2, 8, 16}, {2, 16, 30}, {2, 30, 30}, {1, 30, 27}, {0, 100, 18}, {0, 300, 0},
	} {
		pacer.adjustInterval(pathState{60 * time.Millisecond, step.unacknowledgedCount, 0}, time.Duration(step.ageMilliseconds)*time.Millisecond)
		if expected := time.Duration(step.expectedMilliseconds) * time.Millisecond; pacer.writeInterval != expected {
			t.Fatalf("sample %d: interval %v, expected %v", index, pacer.writeInterval, expected)
		}
	}
}

func TestPacerReleasesOnlyFullPacketsEarly(t *testing.T) {
	const payloadBytes = testSegmentBytes - recordOverheadBytes
	now := time.Now()
	for queuedBytes, expected := range map[int]int{
		payloadBytes - 1: 0, payloadBytes: payloadBytes, 2000: payloadBytes, 3000: payloadBytes + testSegmentBytes, maxPacedBytes: maxPacedBytes,
	} {
		pacer := Pacer{writtenAt: now, sampledAt: now, writeInterval: time.Millisecond, segmentBytes: testSegmentBytes}
		if byteCount, _ := pacer.scheduleWrite(now, queuedBytes, recordOverheadBytes, nil); byteCount != expected {
			t.Errorf("%d of %d bytes are due, expected %d", byteCount, queuedBytes, expected)
		}
	}
}

func TestOutboxWritesAFullPacketAtOnceAndTheRestAfterTheInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval = 10 * time.Millisecond
		local, remote := net.Pipe()
		start := time.Now()
		outbox := &Outbox{Pacer: &Pacer{writtenAt: start, sampledAt: start, writeInterval: interval, segmentBytes: testSegmentBytes}}
		outbox.Attach(NewServerConn(local, nil))
		sent := bytes.Repeat([]byte("0123456"), 300)
		for frames := range slices.Chunk(sent, 700) {
			if outbox.AddFrames(frames) {
				outbox.Transmit()
			}
		}
		outbox.Finish()
		for _, expected := range []struct {
			data  []byte
			delay time.Duration
		}{{sent[:testSegmentBytes], 0}, {sent[testSegmentBytes:], interval}, {nil, interval}} {
			received := make([]byte, len(sent))
			byteCount, err := remote.Read(received)
			if !bytes.Equal(received[:byteCount], expected.data) || time.Since(start) != expected.delay || errors.Is(err, io.EOF) != (byteCount == 0) {
				t.Errorf("%d bytes and error %v after %v, expected %d after %v", byteCount, err, time.Since(start), len(expected.data), expected.delay)
			}
		}
	})
}
