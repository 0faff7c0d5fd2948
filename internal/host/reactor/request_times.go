package reactor

import (
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
)

// The size of a request does not show the work of some operations: a count of 20 bytes can take milliseconds. The strands
// measure those, and the dispatchers add their mean time to their cost. So a flood of them waits in the queue, where
// renewals and other tenants pass it, and not in the strands. See journal/bugs/slow-requests-delay-other-tenants.md.
const (
	// unitDuration is the time that costs one unit of package requestqueue.
	unitDuration = 4 * time.Microsecond
	// freeUnitCount leaves the cost of small transactions and reads as it is.
	freeUnitCount = 2
	// maxTimeCost leaves each event loop 16 requests in the strands, which can then run in parallel.
	maxTimeCost = maxDispatchedCost / 16
	// timeSampleCount is the inverse of a sample's weight in a mean.
	timeSampleCount = 16
)

// timedOperation is an index of requestTimes, or 0 for an operation whose time is not measured.
type timedOperation uint8

var timedOperations = [...]timedOperation{
	api.Operation_OPERATION_LIST: 1, api.Operation_OPERATION_WATCH: 2, api.Operation_OPERATION_STREAM: 3, api.Operation_OPERATION_TRANSACTION: 4,
	api.Operation_OPERATION_NAMESPACE_READ: 5, api.Operation_OPERATION_NAMESPACE_WRITE: 6, api.Operation_OPERATION_NAMESPACE_WATCH: 7,
}

func findTimedOperation(payload []byte) timedOperation {
	if operation := host.PeekOperation(payload); int(operation) < len(timedOperations) {
		return timedOperations[operation]
	}
	return 0
}

// requestTimes holds the mean time of each timedOperation. It is safe for concurrent use, but can lose a sample.
type requestTimes [8]atomic.Int64

// addSample bounds elapsed, since a pause of the thread would otherwise raise the mean for hundreds of requests.
func (r *requestTimes) addSample(operation timedOperation, elapsed time.Duration) {
	mean := r[operation].Load()
	r[operation].Store(mean + (int64(min(elapsed, 2*maxTimeCost*unitDuration))-mean)/timeSampleCount)
}

func (r *requestTimes) getCost(operation timedOperation) int {
	if operation == 0 {
		return 0
	}
	return int(min(max(r[operation].Load()/int64(unitDuration)-freeUnitCount, 0), maxTimeCost))
}
