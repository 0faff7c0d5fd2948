package gateway

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// encodeDataFrame returns a DATA frame of stream 1.
func encodeDataFrame(payload []byte, padBytes byte) []byte {
	var flags byte
	if padBytes > 0 {
		flags, payload = paddedFlag, slices.Concat([]byte{padBytes}, payload, make([]byte, padBytes))
	}
	return append([]byte{2: byte(len(payload)), 3: dataFrame, 4: flags, frameHeaderBytes - 1: 1}, payload...)
}

func (f *backlogFixture) openPipeline() *countedStream {
	f.receiveInput([]byte{3: headersFrame, 4: endHeadersFlag, frameHeaderBytes - 1: 1})
	stream := f.connection.adoptStream(false, func() {})
	stream.recordMessageArrivals()
	return stream
}

func (f *backlogFixture) checkArrivalTimes(payloadBytes, readBytes int, padBytes byte) {
	stream := f.openPipeline()
	const messageCount = 4
	message, startedAt := []byte{0, 0, 0, 0, 3, 'a', 'b', 'c'}, time.Now()
	for payload := range slices.Chunk(bytes.Repeat(message, messageCount), payloadBytes) {
		for data := range slices.Chunk(slices.Concat(encodeDataFrame(payload, padBytes), testPing), readBytes) {
			f.receiveInput(data)
		}
		time.Sleep(time.Second)
	}
	for index := range messageCount {
		expected := startedAt.Add(time.Duration(index*len(message)/payloadBytes) * time.Second)
		if actual, err := stream.takeArrival(); err != nil || !actual.earliestTime.Equal(expected) {
			f.t.Fatalf("payloadBytes %d, readBytes %d, padBytes %d: message %d has time %v and error %v, expected %v",
				payloadBytes, readBytes, padBytes, index, actual.earliestTime, err, expected)
		}
	}
	if _, err := stream.takeArrival(); !errors.Is(err, errCallerGone) {
		f.t.Fatalf("takeArrival returned %v after the last message, expected %v", err, errCallerGone)
	}
}

func TestMessageHasTheArrivalTimeOfItsFirstByteInAnyFraming(t *testing.T) {
	for payloadBytes := 1; payloadBytes <= 32; payloadBytes++ {
		for _, readBytes := range []int{1, 7, 100} {
			for _, padBytes := range []byte{0, 6} {
				runAfterSilence(t, func(f *backlogFixture) { f.checkArrivalTimes(payloadBytes, readBytes, padBytes) })
			}
		}
	}
}

// receiveRenewal returns the result of checkWrite for a renewal with a value that arrives now.
func (f *backlogFixture) receiveRenewal(stream *countedStream, timeout time.Duration) error {
	f.receiveInput(encodeDataFrame(make([]byte, messagePrefixBytes), 0))
	group, err := stream.takeArrival()
	if err != nil {
		f.t.Fatal(err)
	}
	a, request := newArrival(f, f.connection), &api.Request{Operation: api.Operation_OPERATION_LEASE_RENEW, HasValue: true}
	stream.setCallArrival(&a, group, timeout, true)
	return a.checkWrite(f.t.Context(), request)
}

func TestPipelineWriteThatExpiresDuringACutDoesNotStart(t *testing.T) {
	const timeout = time.Second
	for earlierTimeout, cutDuration := range map[time.Duration]time.Duration{15 * time.Second: 2 * timeout, timeout: timeout} {
		for idleDuration := time.Second; idleDuration < 3*time.Second; idleDuration += 70 * time.Millisecond {
			runAfterSilence(t, func(f *backlogFixture) {
				stream := f.openPipeline()
				f.answerPings(2 * maxPingInterval)
				earlierErr := f.receiveRenewal(stream, earlierTimeout)
				f.answerPings(idleDuration)
				f.setCut(true)
				time.Sleep(cutDuration)
				arrivedAt := time.Now()
				if err := f.receiveRenewal(stream, timeout); earlierErr != nil || !errors.Is(err, errCallExpired) || time.Since(arrivedAt) > 0 {
					f.t.Fatalf("idleDuration %v, cutDuration %v: the results are %v, and %v after %v, expected nil, and %v at once",
						idleDuration, cutDuration, earlierErr, err, time.Since(arrivedAt), errCallExpired)
				}
			})
		}
	}
}

func TestPipelineWriteExpiresInACutThatBlocksThePing(t *testing.T) {
	runAfterSilence(t, func(f *backlogFixture) {
		stream, frame := f.openPipeline(), encodeFrame(dataFrame, 0)
		f.answerPings(maxPingInterval * 3 / 2)
		f.setCut(true)
		f.sendOutput(frame[:1])
		time.Sleep(10 * time.Second)
		f.setCut(false)
		f.sendOutput(frame[1:])
		time.AfterFunc(testRoundTrip, func() { f.connection.scanInput(testPingAnswer) })
		expiredErr := f.receiveRenewal(stream, 5*time.Second)
		f.answerPings(2 * testRoundTrip)
		if err := f.receiveRenewal(stream, 5*time.Second); !errors.Is(expiredErr, errCallExpired) || err != nil {
			f.t.Fatalf("checkWrite returned %v before the ping's answer and %v after it, expected %v and nil", expiredErr, err, errCallExpired)
		}
	})
}

func TestPipelineWriteOfABlockingClientStarts(t *testing.T) {
	runAfterSilence(t, func(f *backlogFixture) {
		const pingCount = 4
		stream := f.openPipeline()
		time.Sleep(pingCount*maxPingInterval + testRoundTrip)
		time.AfterFunc(time.Millisecond, func() { f.connection.scanInput(bytes.Repeat(testPingAnswer, pingCount)) })
		if err := f.receiveRenewal(stream, time.Second); err != nil {
			f.t.Fatalf("checkWrite returned %v, expected nil", err)
		}
	})
}

func TestPipelinePingsShareOneRate(t *testing.T) {
	runAfterSilence(t, func(f *backlogFixture) {
		const otherCount = 10*maxPipelinePingRate - 1
		pingerCount := &f.connection.schedule.pingers.pipeline
		pingerCount.Store(otherCount)
		f.openPipeline()
		f.connection.limitPipelinePingInterval(answerMargin)
		pingCount := f.answerPings(time.Minute + time.Second)
		f.receiveInput([]byte{3: resetFrame, frameHeaderBytes - 1: 1})
		if pingCount != 6 || pingerCount.Load() != otherCount {
			f.t.Fatalf("%d pings in a minute and pingerCount %d after the reset, expected 6 and %d", pingCount, pingerCount.Load(), otherCount)
		}
	})
}

func TestPipelineWriteOnAnIdleStreamStartsWithAnyTimeout(t *testing.T) {
	for idleDuration := 2 * time.Second; idleDuration < 4*time.Second; idleDuration += 30 * time.Millisecond {
		runAfterSilence(t, func(f *backlogFixture) {
			stream := f.openPipeline()
			f.answerPings(idleDuration)
			if err := f.receiveRenewal(stream, time.Millisecond); err != nil {
				f.t.Fatalf("idleDuration %v: checkWrite returned %v, expected nil", idleDuration, err)
			}
		})
	}
}

func TestPipelineWriteWaitsForAtMostItsTimeout(t *testing.T) {
	runAfterSilence(t, func(f *backlogFixture) {
		arrivedAt := time.Now()
		if err := f.receiveRenewal(f.openPipeline(), time.Second); !errors.Is(err, errCallExpired) || time.Since(arrivedAt) > time.Second {
			f.t.Fatalf("checkWrite returned %v after %v, expected %v within 1s", err, time.Since(arrivedAt), errCallExpired)
		}
	})
}
