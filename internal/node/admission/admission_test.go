package admission

import (
	"testing"

	"github.com/epochkv/epochkv/api"
)

func TestOnlyRenewalsUseTheLastQuarterOfEachQueue(t *testing.T) {
	for _, test := range []struct {
		pendingCount int
		partition    Partition
		expected     Reason
	}{
		{600, Partition{}, ReasonNodeQueue},
		{0, Partition{UnwrittenBytes: 6000}, ReasonNodeQueue},
		{0, Partition{PendingCount: 300}, ReasonPartitionQueue},
		{0, Partition{UncommittedBytes: 3000}, ReasonPartitionQueue},
	} {
		c := NewLedger[int](Limits{MaxPendingCount: 800, MaxPendingBytes: 8000}).NewController()
		c.PendingCount, test.partition.Budget = test.pendingCount, &WriteBudget{}
		_, put := c.Admit(1, &api.Request{Operation: api.Operation_OPERATION_PUT}, &test.partition)
		_, renewal := c.Admit(1, &api.Request{Operation: api.Operation_OPERATION_LEASE_RENEW}, &test.partition)
		if put != test.expected || renewal != ReasonNone || c.RejectionCounts[test.expected] != 1 {
			t.Errorf("%+v: put %+v, renewal %+v, counts %v", test, put, renewal, c.RejectionCounts)
		}
	}
}

func TestEveryReasonHasALabelAndAMessage(t *testing.T) {
	for reason := ReasonNone + 1; reason < ReasonCount; reason++ {
		if reason.String() == "" || reason.GetMessage() == "" {
			t.Errorf("reason %d has the label %q and the message %q", reason, reason, reason.GetMessage())
		}
	}
}
