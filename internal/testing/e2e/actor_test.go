package e2e

import (
	"os"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
)

func TestHistoryAndLogNameTheAdministrator(t *testing.T) {
	c := startSecureCluster(t)
	operator := c.issue("alpha", "--role=admin")
	for key, revoke := range map[string]func(){
		"native": func() {
			forged := &api.Request{Operation: api.Operation_OPERATION_LEASE_REVOKE, Key: []byte("native"), Actor: "other"}
			check(t, getError(operator.client.Do(c.ctx, forged)))
		},
		"http": func() {
			expectText(t, "revoke", operator.callHTTP("n2", "POST", "/v1/lease/revoke", `{"key": "http"}`), "200 OK")
		},
		"bulk": func() {
			store := operator.newStoreClient()
			permit, err := store.GetPermit(c.ctx, &api.PermitRequest{Key: "bulk", Prefix: true})
			check(t, err)
			check(t, getError(store.RevokeLeases(c.ctx, &api.RevokeLeasesRequest{Prefix: "bulk", Holder: "bulk", Permit: permit.Permit})))
		},
	} {
		check(t, getError(operator.client.AcquireLease(c.ctx, key, key, time.Hour, nil)))
		revoke()
		expectFailure(t, 0, "revoked by alpha", "", operator.getArguments("lease history "+key)...)
	}
	check(t, getError(operator.client.Commit(c.ctx, client.NewTransaction().IfFence("output", "job", 1))))
	expectFailure(t, 0, "version", "", operator.getArguments("fence reset output")...)
	expectFailure(t, 0, "", "", operator.getArguments("partition split 16")...)

	var logs string
	for _, id := range []string{"n1", "n2", "n3", "c1", "c2", "c3"} {
		content, err := os.ReadFile(c.GetProcess(id).LogFile)
		check(t, err)
		logs += string(content)
	}
	expectText(t, "the logs", logs, "key=output actor=alpha")
	expectText(t, "the logs", logs, `actor=alpha request=split_partition:{partition:16}`)
}
