package loadgen

import (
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
