package loadgen

import (
	"testing"
	"time"
)

func TestStealTimeOrLagMakesARunInvalid(t *testing.T) {
	for _, test := range []struct {
		stealPercent float64
		lag          time.Duration
		isValid      bool
	}{{0.9, 1900 * time.Microsecond, true}, {1, 0, false}, {0, 2 * time.Millisecond, false}} {
		m := newMeasurement(NewSettings(ProfileFleet, 100))
		m.StealPercent = test.stealPercent
		if m.Lag.record(test.lag); m.Summarize().IsValid != test.isValid {
			t.Errorf("the summary is %+v, expected %+v", m.Summarize(), test)
		}
	}
}
