package namespace

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/node/kv/mvcc"
	"github.com/epochkv/epochkv/internal/wire"
)

// An owner shares its time between tenants by their numbers of requests, but one request of a namespace can take
// milliseconds. So a limited Handle gives each a weight, and bounds the sum over those in flight.
const (
	// maxWeight bounds each class of a weightLimit, and maxTotalWeight both together.
	maxWeight      = 1024
	maxTotalWeight = maxWeight + 2*bulkWeight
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
	limited.limit = &weightLimit{semaphore.NewWeighted(maxWeight), semaphore.NewWeighted(maxWeight), semaphore.NewWeighted(maxTotalWeight)}
	return &limited
}

// weightLimit has two classes. The delayable calls, which a lease delay holds back, stay in flight until their timeouts,
// so they must leave some weight to the others.
type weightLimit struct{ delayable, others, total *semaphore.Weighted }

func (l *weightLimit) getClass(request *api.Request, call encodable) *semaphore.Weighted {
	if read, isRead := call.(*wire.NamespaceRead); request.StartsTerm || isRead && mvcc.HasQueueScan(read.Transaction) {
		return l.delayable
	}
	return l.others
}

func (l *weightLimit) acquireWeight(ctx context.Context, class *semaphore.Weighted, weight int64) error {
	err := class.Acquire(ctx, weight)
	if err != nil {
		return err
	}
	if err = l.total.Acquire(ctx, weight); err != nil {
		class.Release(weight)
	}
	return err
}

func (l *weightLimit) releaseWeight(class *semaphore.Weighted, weight int64) {
	l.total.Release(weight)
	class.Release(weight)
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
