package controller

import (
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/wire"
)

// In the deposed leader's state, the cancellation names an unknown node and the removal is already complete.
func TestDeposedLeaderAnswersNoAdministrativeCall(t *testing.T) {
	for name, call := range map[string]*wire.AdminRequest{
		"undrain": {DrainNode: &wire.DrainNodeRequest{Name: "n1"}},
		"status":  {GetStatus: &wire.GetStatusRequest{}},
		"remove":  {Group: &wire.GroupRequest{Operation: wire.GroupOperation_GROUP_OPERATION_REMOVE, Name: "c4"}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1, 3)
			c.newMachine = newControlMachine
			c.completeOperation(newBootstrapRequest())
			deposed := c.findLeader()
			c.isolate(deposed)
			c.waitUntil("another leader", func() bool { return c.findLeader() != deposed })
			if !deposed.member.view.isLeader {
				t.Fatalf("%s has stepped down, expected it to consider itself the leader", deposed.Name)
			}
			request := &api.Request{Operation: api.Operation_OPERATION_ADMIN, Value: mustSucceed(call.MarshalVT())}
			if response := deposed.call(nil, request); response.GetStatus() != api.Status_STATUS_REDIRECT {
				t.Errorf("the deposed leader answered %v, expected a redirect", response)
			}
			if response := c.findLeader().call(nil, request); response == nil || response.Status == api.Status_STATUS_REDIRECT {
				t.Errorf("the new leader answered %v, expected a result", response)
			}
		})
	}
}
