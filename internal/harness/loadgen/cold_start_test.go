package loadgen

import (
	"errors"
	"testing"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/history"
)

func TestColdStartAcquiresEachLeaseOnceUnderLoad(t *testing.T) {
	t.Parallel()
	store := newFakeStore()
	var acquisitionCount, earlyReadCount int
	store.intercept = func(request *Request, record *fakeRecord) (time.Duration, *client.Result, error) {
		if request.Kind == history.KindAcquire {
			acquisitionCount++
			return 200 * time.Millisecond, nil, nil // Several renewals of the lease are due meanwhile.
		}
		if request.Kind == history.KindGet && record.current.Version == 0 {
			earlyReadCount++
		}
		return 0, nil, nil
	}
	config := newTestConfig(store)
	config.StartsCold, config.RecordCount, config.Duration = true, 0, coldStartSpread+300*time.Millisecond
	measurement, report := runWithHistory(t, config, 0)
	if acquisitionCount != config.LeaseCount || earlyReadCount == 0 || measurement.Counts != (Counts{}) || report.Err() != nil {
		t.Errorf("%d acquisitions, %d reads before them, %+v and the check's error %v, expected %d, some, no failure and none",
			acquisitionCount, earlyReadCount, measurement.Counts, report.Err(), config.LeaseCount)
	}
	if wait := measurement.GetPeriod(measurement.StartTime, time.Now()).MaxWriteWait; wait < 200*time.Millisecond {
		t.Errorf("the longest write took %v, expected the acquisitions to be measured", wait)
	}
}

func TestLateAcquisitionIsRenewedAtOnce(t *testing.T) {
	t.Parallel()
	const ttl = 4 * time.Second
	for delay, expectedCount := range map[time.Duration]int{0: 0, ttl * 55 / 100: 100} {
		store, renewalCount := newFakeStore(), 0
		store.intercept = func(request *Request, _ *fakeRecord) (time.Duration, *client.Result, error) {
			if request.Kind == history.KindAcquire {
				return delay, nil, nil
			}
			renewalCount++
			return 0, nil, nil
		}
		config := newTestConfig(store)
		config.Rate, config.ReadShare, config.SchedulerCount, config.TTL = 0.001, 0, 0, ttl // The schedule has no renewal.
		config.StartsCold, config.RecordCount, config.Duration = true, 0, coldStartSpread
		generator, err := Prepare(t.Context(), config)
		if err != nil {
			t.Fatal(err)
		}
		measurement, err := generator.Run(t.Context(), time.Now())
		if err := errors.Join(err, generator.Close()); err != nil || renewalCount != expectedCount || measurement.Counts != (Counts{}) {
			t.Errorf("delay=%v: %d renewals, %+v and the error %v, expected %d, no failure and none", delay, renewalCount, measurement.Counts, err, expectedCount)
		}
	}
}
