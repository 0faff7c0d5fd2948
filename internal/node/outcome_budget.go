package node

import "github.com/epochkv/epochkv/internal/node/kv"

// journal/outcome-budget.md has the reasons for these values.
const (
	// outcomeBudgetBytes is the memory for stored outcomes that counts toward no quota. The results of transactions may
	// take half of it, so that they never displace the small outcomes of deletes, which must make room.
	outcomeBudgetBytes = 128 << 20
	resultBudgetBytes  = outcomeBudgetBytes / 2
	// minDetailBytes always remains for the responses of request IDs.
	minDetailBytes = 16 << 20
	// Those may also take this part of the unused memory quota. A replica cannot evict them, and so needs the rest if
	// several owners use their part.
	unusedQuotaDivisor = 8
)

// getExemptBytes returns the part of the records' memory that the budget for outcomes covers.
func getExemptBytes(keyed kv.KeyedOutcomeSizes) int64 {
	return min(keyed.SmallBytes, outcomeBudgetBytes-resultBudgetBytes) + min(keyed.ResultBytes, resultBudgetBytes)
}

// getResultLimits divides what usage leaves of the budget for outcomes.
func (s *partitionSet) getResultLimits(usage storageUsage) kv.ResultLimits {
	s.detailSizes = s.detailSizes[:0]
	for _, p := range s.partitionList {
		s.detailSizes = append(s.detailSizes, p.store.GetDetailSizes())
	}
	keyed, quotaBytes := usage.keyedOutcomes, s.config.MemoryQuotaBytes
	exemptBytes := getExemptBytes(keyed)
	unusedBytes := max(quotaBytes-max(usage.recordMemoryBytes-exemptBytes, 0), 0)
	detailBytes := max(resultBudgetBytes-keyed.ResultBytes, minDetailBytes) + unusedBytes/unusedQuotaDivisor
	return kv.ResultLimits{
		Details: kv.GetDetailLimit(s.detailSizes, int(detailBytes)),
		// No call removes such results, so they must leave half of the quota for data.
		RejectsLargeKeyedResults: 2*getQuotaUsage(keyed.SmallBytes+keyed.ResultBytes-exemptBytes, quotaBytes) > 1,
	}
}
