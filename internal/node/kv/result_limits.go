package kv

import "cmp"

// maxSmallResultBytes is the size up to which a transaction's results are retained whatever the ResultLimits.
const maxSmallResultBytes = 4 << 10

// ResultLimits is a partition's share of its node's memory for the results of transactions. The zero value limits nothing.
type ResultLimits struct {
	// DetailBytes, if not 0, is the OutcomeDetailBytes above which outcomes are evicted early.
	DetailBytes int
	// RejectsLargeKeyedResults rejects a transaction with an idempotency key whose results exceed maxSmallResultBytes.
	RejectsLargeKeyedResults bool
}

func (l ResultLimits) getDetailBytes() int {
	return min(cmp.Or(l.DetailBytes, maxOutcomeDetailBytes), maxOutcomeDetailBytes)
}

// SetResultLimits applies limits to later calls.
func (e *Evaluator) SetResultLimits(limits ResultLimits) { e.resultLimits = limits }
