package admission

import (
	"testing"

	"github.com/epochkv/epochkv/api"
)

func TestLimitsApplyToTheSumOfAllControllers(t *testing.T) {
	const maxBytes = 1 << 20
	for expectedReason, limits := range map[Reason]Limits{
		ReasonConnectionRequests: {Client: ClientLimits{RequestCount: 16}, MaxPendingCount: 1000, MaxPendingBytes: maxBytes},
		ReasonNodeQueue:          {MaxPendingCount: 8, MaxPendingBytes: maxBytes},
	} {
		ledger := NewLedger[int](limits)
		controllers := []Controller[int]{ledger.NewController(), ledger.NewController(), ledger.NewController()}
		request, partition := &api.Request{Operation: api.Operation_OPERATION_PUT}, &Partition{Budget: &WriteBudget{}}
		for index, expected := range append(make([]Reason, 6), expectedReason) {
			c := &controllers[index%len(controllers)]
			ticket, rejection := c.Admit(1, request, partition)
			if rejection != expected {
				t.Fatalf("%+v: request %d has the reason %v, expected %v", limits, index, rejection, expected)
			}
			c.Charge(ticket, partition.Budget, 1, 0, 1)
			c.PublishPending()
		}
	}
}
