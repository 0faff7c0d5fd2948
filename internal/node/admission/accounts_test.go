package admission

import (
	"strings"
	"testing"

	"github.com/epochkv/epochkv/api"
)

func TestAccountsBoundConnectionsAndIdentities(t *testing.T) {
	set := NewLedger[uint64](Limits{ClientLimits{RequestCount: 16, Bytes: 1600, WaitingCount: 16}, 1 << 20, 1 << 20}).NewController()
	set.PendingCount = 6
	get, watch := &api.Request{Operation: api.Operation_OPERATION_GET}, &api.Request{Operation: api.Operation_OPERATION_WATCH, WaitMs: 1}
	renew := &api.Request{Operation: api.Operation_OPERATION_LEASE_RENEW}
	largeRenew := &api.Request{Operation: api.Operation_OPERATION_LEASE_RENEW, Value: make([]byte, api.MaxRenewalValueBytes+1)}
	expect := func(connection, scope uint64, request *api.Request, expected string) {
		t.Helper()
		request.Scope = scope
		_, rejection := set.Admit(connection, request, &Partition{Budget: &WriteBudget{}})
		actual := rejection.GetMessage()
		if !strings.HasSuffix(actual, expected) || expected == "" && actual != "" {
			t.Errorf("%v on connection %d in scope %d: rejection %q, expected %q", request.Operation, connection, scope, actual, expected)
		}
	}
	set.getAccount(1, 7).add(usageChange{requestCount: 6})
	expect(1, 7, get, "share of --max-client-requests")
	expect(1, 7, largeRenew, "share of --max-client-requests")
	expect(1, 7, renew, "")
	expect(2, 7, get, "")

	set.getAccount(2, 7).add(usageChange{requestCount: 6})
	set.RemoveIdleAccounts(accountRetention)
	expect(3, 7, get, "identity has reached --max-client-requests")
	expect(1, 9, get, "")

	set.getAccount(4, 0).add(usageChange{byteCount: 800})
	set.getAccount(5, 0).add(usageChange{waitingCount: 8})
	expect(4, 0, renew, "share of --max-client-bytes")
	expect(5, 0, watch, "share of --max-client-waiting")
	expect(5, 0, &api.Request{Operation: api.Operation_OPERATION_STREAM, Stream: &api.StreamChange{Watches: []*api.StreamWatch{{}}}},
		"share of --max-client-waiting")
	expect(5, 0, &api.Request{Operation: api.Operation_OPERATION_STREAM, Stream: &api.StreamChange{RemovedIds: []uint64{1}}}, "")
	expect(5, 0, &api.Request{Operation: api.Operation_OPERATION_LEASE_HISTORY}, "share of --max-client-waiting")
	expect(5, 0, get, "")

	if set.RemoveIdleAccounts(2 * accountRetention); len(set.accounts) != 4 || len(set.identities) != 1 {
		t.Errorf("%d accounts and %d identities remain, expected 4 and 1", len(set.accounts), len(set.identities))
	}
}
