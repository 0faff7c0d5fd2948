package namespace

import (
	"golang.org/x/sync/semaphore"

	"github.com/epochkv/epochkv/internal/wire"
)

// An owner shares its time between tenants by their numbers of requests, but one request of a namespace can take
// milliseconds. So a limited Handle gives each a weight, and bounds the sum over those in flight.
const (
	maxWeight = 1024
	// operationWeight is that of one key, and bulkWeight that of a call whose number of keys is unknown.
	operationWeight = 1
	bulkWeight      = maxWeight / 8
	// bytesPerWeight counts the size of the request.
	bytesPerWeight = 4 << 10
	// maxLightResultBytes bounds the result of a read below bulkWeight.
	maxLightResultBytes = 64 << 10
)

// WithLimit returns a Handle whose calls wait, in order, while those in flight could keep the owner busy for long.
func (h *Handle) WithLimit() *Handle {
	limited := *h
	limited.limit = semaphore.NewWeighted(maxWeight)
	return &limited
}

func getRangeWeight(keys *wire.KeyRange) int {
	if len(keys.GetEnd()) > 0 {
		return bulkWeight
	}
	return operationWeight
}

// getTransactionWeight counts a transaction with several ranges once, because they share one budget in the owner.
func getTransactionWeight(transaction *wire.NamespaceTransaction) (weight int) {
	for _, comparison := range transaction.GetComparisons() {
		weight += getRangeWeight(comparison.Keys)
	}
	branchWeight := 0
	for _, branch := range [...][]*wire.NamespaceOperation{transaction.GetSuccess(), transaction.GetFailure()} {
		sum := 0
		for _, operation := range branch {
			sum += max(getRangeWeight(operation.Scan.GetKeys()), getRangeWeight(operation.Deletion.GetKeys()), getTransactionWeight(operation.Transaction))
		}
		branchWeight = max(branchWeight, sum)
	}
	return min(weight+branchWeight, bulkWeight)
}

func getWeight(call encodable, callBytes int) int64 {
	weight := 2 * operationWeight
	switch call := call.(type) {
	case *wire.NamespaceWrite:
		weight = max(weight, getTransactionWeight(call.Transaction))
	case *wire.NamespaceRead:
		if weight = max(weight, getTransactionWeight(call.Transaction)); call.WithLeaseKeys || call.FirstLease != nil ||
			call.Transaction != nil && call.MaxResultBytes == 0 {
			weight = bulkWeight
		}
	case *wire.NamespaceWatch:
		weight = bulkWeight
	}
	return int64(min(weight+callBytes/bytesPerWeight, maxWeight))
}
