package kv

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

func TestSteadyExpiriesStarveNoLeaseAndBuildNoBacklog(t *testing.T) {
	const roundTrip, leasesPerRoundTrip = 10 * time.Millisecond, 100
	for _, batchBytes := range []int{512, 16} {
		owner := newTestOwner(t)
		for round := range 500 {
			for index := range leasesPerRoundTrip {
				owner.call(&api.Request{Operation: opAcquire, Key: fmt.Append(nil, round, "/", index), TtlMs: 100}, statusOK)
			}
			if round == 20 {
				owner.acquire(opAcquire, "abandoned")
			}
			owner.now += roundTrip
			if entry := owner.evaluator.NextMaintenanceEntry(owner.now, batchBytes); entry != nil {
				owner.log = append(owner.log, bytes.Clone(entry))
			}
			owner.commit()
			if count := owner.store.RecordCount(); count > 100*leasesPerRoundTrip {
				t.Fatalf("%d leases exist after %v, expected at most those of one second", count, owner.now)
			}
		}
		owner.get("abandoned", statusNotFound)
	}
}
