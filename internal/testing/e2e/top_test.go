package e2e

import (
	"regexp"
	"strings"
	"testing"
)

func TestTopNamesCertificatesAndNeedsAnAdministrator(t *testing.T) {
	cluster := startSecureCluster(t)
	worker := cluster.issue("worker", "--role", "client", "--write", "jobs/", "--read", "config/")
	for range 30 {
		expectText(t, "read", worker.callHTTP("n1", "GET", "/v1/kv/config/hot", ""), "404")
	}
	expectText(t, "acquisition", worker.callHTTP("n1", "POST", "/v1/lease/acquire", `{"key":"jobs/1","holder":"w1"}`), "200")
	output, status := runCommand(t, "", cluster.issue("operator", "--role", "admin").getArguments("top --limit 1")...)
	expected := regexp.MustCompile(`KEY\n.* config/hot\n\n.*CLIENT\n.* worker 127\.[.\d]+\n\n.*HOLDER\n.* w1\n`)
	if status != 0 || !expected.MatchString(output) {
		t.Errorf("top: status %d, output %q, expected a match of %q", status, output, expected)
	}
	for _, caller := range []tenant{worker, cluster.issue("viewer", "--role", "monitor")} {
		output, _ = runCommand(t, "", caller.getArguments("top")...)
		expectText(t, "top", output, "permission denied")
	}
}

func TestLeaseAndFenceCallsNeedTheRightsToTheirKeys(t *testing.T) {
	worker := startSecureCluster(t).issue("worker", "--role", "client", "--write", "jobs/", "--read", "config/")
	_, permitField, _ := strings.Cut(worker.callHTTP("n1", "GET", "/v1/permit?prefix=true&key=jobs/", ""), "{")
	for _, test := range []struct{ path, body, status string }{
		{"lease/history", `{"key":"config/a"}`, "200"},
		{"lease/history", `{"key":"other"}`, "403"},
		{"lease/get", `{"key":"other"}`, "403"},
		{"lease/list", `{"prefix":"config/"}`, "200"},
		{"lease/list", `{}`, "403"},
		{"lease/revoke-holder", `{"prefix":"jobs/","holder":"a"}`, "403"},
		{"permit", `{"key":"other"}`, "403"},
		{"permit", `{"key":"config/","prefix":true}`, "403"},
		{"delete-prefix", `{"prefix":"jobs/",` + permitField, "200"},
		{"delete-prefix", `{"prefix":"jobs"}`, "403"},
		{"delete-prefix", `{"prefix":"config/"}`, "403"},
		{"txn", `{"conditions":[{"key":"jobs/a","fence":{"lease_key":"leader","token":1}}]}`, "200"},
		{"txn", `{"conditions":[{"key":"config/a","fence":{"lease_key":"leader","token":1}}]}`, "403"},
		{"fence/reset", `{"key":"jobs/a"}`, "200"},
		{"fence/reset", `{"key":"config/a"}`, "403"},
	} {
		expectText(t, test.path+" "+test.body, worker.callHTTP("n1", "POST", "/v1/"+test.path, test.body), test.status+" ")
	}
}
