package loadgen

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/history"
)

func TestPeriodCoversOnlyItsIntervalsAndCountsFailedWritesAsSlow(t *testing.T) {
	m := newMeasurement(Settings{Interval: time.Second})
	m.Duration = 3 * time.Second
	r := recorder{measurement: m, window: window{end: m.Duration, interval: time.Second}}
	for second, failureCount := range []int{0, 5, 11} {
		for index := range 1000 {
			c := &call{request: Request{Kind: history.KindRenew}}
			c.scheduledAt = time.Duration(second) * time.Second
			var err error
			if index < failureCount {
				err = client.ErrTooManyRequests
			}
			r.addCall(c, c.scheduledAt+time.Millisecond, err, nil)
		}
	}
	for _, test := range []struct {
		start, end, writeP99 time.Duration
		goodput              float64
	}{
		{-time.Second, time.Second, time.Millisecond, 1000},
		{time.Second / 2, 5 * time.Second / 2, time.Millisecond, 995},
		{2 * time.Second, time.Minute, maxLatency, 989},
		{time.Minute, time.Hour, 0, 0},
	} {
		period := m.GetPeriod(m.StartTime.Add(test.start), m.StartTime.Add(test.end))
		if period.WriteP99 != test.writeP99 || period.Goodput != test.goodput {
			t.Errorf("the period is %+v, expected %+v", period, test)
		}
	}
}
