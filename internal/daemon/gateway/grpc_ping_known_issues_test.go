package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochkv/epochkv/internal/testing/xfail"
)

func TestWriteThatIsCancelledInAShortCutDoesNotStart(t *testing.T) {
	issue := xfail.Mark(t)
	runAfterSilence(t, func(f *backlogFixture) {
		if <-f.startWriteAfterCut(maxUnseenCancellationAge, time.Minute) == nil {
			issue.Errorf("a write has started after a cut of %v, expected a wait for its cancellation", maxUnseenCancellationAge)
		}
	})
}

func TestWriteOfAPipelineThatOpensDuringACutDoesNotStart(t *testing.T) {
	issue := xfail.Mark(t)
	runAfterSilence(t, func(f *backlogFixture) {
		time.AfterFunc(testRoundTrip, func() { f.connection.scanInput(testPingAnswer) })
		if f.receiveRenewal(f.openPipeline(), time.Second) == nil {
			issue.Errorf("a write with a timeout of 1s has started after a cut of 2s, expected an error")
		}
	})
}

func TestPipelineWriteThatExpiresInAShortCutDoesNotStart(t *testing.T) {
	issue := xfail.Mark(t)
	runAfterSilence(t, func(f *backlogFixture) {
		const timeout = 300 * time.Millisecond
		stream := f.openPipeline()
		f.connection.limitPipelinePingInterval(timeout / 4)
		f.answerPings(time.Second)
		f.setCut(true)
		time.Sleep(timeout)
		if f.receiveRenewal(stream, timeout) == nil {
			issue.Errorf("a write has started after a cut as long as its timeout of %v, expected an error", timeout)
		}
	})
}

func TestFirstWriteAfterAnIdlePeriodNeedsOneRoundTrip(t *testing.T) {
	issue := xfail.Mark(t)
	runAfterSilence(t, func(f *backlogFixture) {
		if err := <-f.startWrite(testRoundTrip * 3 / 2); err != nil {
			issue.Errorf("checkWrite returned %v, expected nil without the answer to a ping", err)
		}
	})
}

func TestProbeWaitKeepsTheOrderOfCloseLockCalls(t *testing.T) {
	issue := xfail.Mark(t)
	synctest.Test(t, func(t *testing.T) {
		var order lockOrder
		enqueued, answeredAt := make(chan int), time.Now().Add(testRoundTrip)
		for index, ownerDelay := range []time.Duration{3 * time.Millisecond, 0} {
			go func() {
				remove, _ := order.prepareInOrder(t.Context(), lockOrderKey{}, func(context.Context) error {
					time.Sleep(time.Until(answeredAt))
					return nil
				})
				defer remove()
				time.Sleep(ownerDelay)
				enqueued <- index
			}()
			time.Sleep(4 * time.Millisecond)
		}
		if first, second := <-enqueued, <-enqueued; first > second {
			issue.Errorf("a delay of 3ms has reordered calls that arrived 4ms apart, expected their arrival order")
		}
	})
}
