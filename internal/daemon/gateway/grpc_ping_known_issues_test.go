package gateway

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/testing/xfail"
)

func TestGRPCWriteAfterAShortCutWaitsForItsCancellation(t *testing.T) {
	issue := xfail.Mark(t)
	runAfterSilence(t, func(f *backlogFixture) {
		const silence = 600 * time.Millisecond
		f.silence = silence
		if result := f.startWrite(time.Second); len(result) > 0 && <-result == nil {
			issue.Errorf("a write has started at once after a silence of %v, expected a wait for the backlog", silence)
		}
	})
}

func TestPipelineWriteThatExpiresDuringACutDoesNotStart(t *testing.T) {
	issue := xfail.Mark(t)
	runAfterSilence(t, func(f *backlogFixture) {
		const timeout, cutDuration = time.Second, 3 * time.Second
		f.silence = cutDuration
		result := f.startWrite(timeout)
		f.receiveInput(testPingAnswer) // A Pipeline message has no cancellation that could precede the answer.
		if <-result == nil {
			issue.Errorf("a write with a timeout of %v has started after a cut of %v, expected an error", timeout, cutDuration)
		}
	})
}

func TestGRPCWritesAfterAnIdlePeriodMeetAShortDeadline(t *testing.T) {
	issue := xfail.Mark(t)
	runAfterSilence(t, func(f *backlogFixture) {
		const timeout, roundTrip = 250 * time.Millisecond, 100 * time.Millisecond
		arrivedAt, result := time.Now(), f.startWrite(timeout)
		f.receiveInput(encodeDataFrame(nil, 0)) // The next call of the burst.
		for len(result) == 0 {
			time.Sleep(roundTrip)
			f.receiveInput(testPingAnswer)
		}
		if latency, err := time.Since(arrivedAt)+roundTrip, <-result; err != nil || latency >= timeout {
			issue.Errorf("the caller gets the result %v after %v, expected nil within %v", err, latency, timeout)
		}
	})
}
