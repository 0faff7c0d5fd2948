package admission

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

const (
	renewalClass = api.RequestClass_REQUEST_CLASS_RENEWAL
	callClass    = api.RequestClass_REQUEST_CLASS_CALL
)

// runClosedLoop lets clientCount clients keep their windows full at a node that serves 10,000 calls a second, and
// returns the last queue delay. Without a window, each has 10,000 calls outstanding.
func runClosedLoop(ledger *Ledger[int], now *time.Duration, clientCount int) (delay time.Duration) {
	c := ledger.NewController()
	for range 30 {
		outstandingCount := int(ledger.GetWindow(callClass))
		if outstandingCount == 0 {
			outstandingCount = 10_000
		}
		delay = time.Duration(clientCount*outstandingCount) * 100 * time.Microsecond
		c.ObserveDelay(renewalClass, time.Millisecond)
		for range 1000 {
			c.ObserveDelay(callClass, delay)
		}
		*now += controlInterval
		c.Publish()
		ledger.Advance(*now)
	}
	return delay
}

func TestWindowKeepsTheQueueDelayNearItsTarget(t *testing.T) {
	for clientCount, maxDelay := range map[int]time.Duration{1: targetDelay, 20: targetDelay, 2000: time.Second, 20_000: 3 * time.Second} {
		ledger, now := NewLedger[int](Limits{}), time.Duration(0)
		delay := runClosedLoop(ledger, &now, clientCount)
		if delay < targetDelay*9/10 || delay > maxDelay*4/3 || !ledger.IsOverloaded() || ledger.GetWindow(renewalClass) != 0 {
			t.Errorf("%d clients: delay %v and a window of %d for renewals, expected %v to %v and none",
				clientCount, delay, ledger.GetWindow(renewalClass), targetDelay, maxDelay)
		}
		// A starved node can take this long from one round to the next.
		window := ledger.GetWindow(callClass)
		for end := now + time.Second; now < end; now += controlInterval {
			ledger.Advance(now)
		}
		if ledger.GetWindow(callClass) != window {
			t.Errorf("%d clients: the window is %d after 1 s without service, expected %d", clientCount, ledger.GetWindow(callClass), window)
		}
		if runClosedLoop(ledger, &now, 0); ledger.IsOverloaded() {
			t.Errorf("%d clients: the window is %d after 3 s without a queue, expected none", clientCount, ledger.GetWindow(callClass))
		}
	}
}

func TestRequestThatHasQueuedLessThanOthersGetsALargerWindow(t *testing.T) {
	ledger, now := NewLedger[int](Limits{}), time.Duration(0)
	meanDelay := runClosedLoop(ledger, &now, 100_000)
	for delay, expected := range map[time.Duration]uint32{2 * meanDelay: 1, meanDelay: 1, meanDelay * 2 / 9: 4, 0: maxWindowFactor} {
		if window := ledger.GrantWindow(callClass, delay); window != expected {
			t.Errorf("the window is %d after %v, with a mean of %v, expected %d", window, delay, meanDelay, expected)
		}
	}
	if window := ledger.GrantWindow(renewalClass, 0); window != 0 {
		t.Errorf("a class without a queue has a window of %d, expected none", window)
	}
}
