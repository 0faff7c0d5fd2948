package main

import (
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/audit/trace"
	"github.com/epochkv/epochkv/client"
)

// rights is what docs/operations/security.md grants to an identity.
type rights struct {
	readable, writable          []string
	isAdministrator, mayMonitor bool
}

var (
	allPrefixes = []string{"jobs/", "config/", "jobs-archive/"}
	// denials has a part of each interface's error for a missing right.
	denials = map[string]string{"go": client.ErrPermissionDenied.Error(), "grpc": "PERMISSION_DENIED", "http": "HTTP status 403"}
)

// buildRequests returns requests for keys under prefix, and whether each is permitted.
// Each caller needs its own holder, since an equal acquisition could be a repetition, whose outcome is unknown.
func (r rights) buildRequests(prefix, holder string) map[*trace.Request]bool {
	key, jobKey := prefix+"{tag}", "jobs/{tag}/other"
	mayRead, mayWrite, mayWriteJobs := slices.Contains(r.readable, prefix), slices.Contains(r.writable, prefix), slices.Contains(r.writable, "jobs/")
	putJob := trace.Step{Kind: trace.Put, Key: jobKey}
	return map[*trace.Request]bool{
		{Kind: trace.Get, Key: key}:                                                  mayRead,
		{Kind: trace.List, Key: prefix}:                                              mayRead,
		{Kind: trace.List, Key: strings.TrimSuffix(prefix, "/")}:                     r.isAdministrator,
		{Kind: trace.Put, Key: key}:                                                  mayWrite,
		{Kind: trace.Delete, Key: key}:                                               mayWrite,
		{Kind: trace.Acquire, Key: key + "/lease", Holder: holder, TTL: time.Second}: mayWrite,
		{Kind: trace.Renew, Key: key + "/lease", Token: 1}:                           mayWrite,
		{Kind: trace.Release, Key: key + "/lease", Token: 1}:                         mayWrite,
		{Kind: trace.Revoke, Key: key + "/lease"}:                                    r.isAdministrator,

		{Kind: trace.Transaction, Steps: []trace.Step{putJob, {Kind: trace.Get, Key: key}}}:                               mayWriteJobs && mayRead,
		{Kind: trace.Transaction, Steps: []trace.Step{putJob, {Kind: trace.Put, Key: key}}}:                               mayWriteJobs && mayWrite,
		{Kind: trace.Transaction, Steps: []trace.Step{putJob}, Conditions: []trace.Condition{{Key: key, IsAbsent: true}}}: mayWriteJobs && mayRead,
	}
}

// checkRights requires that the identity issued with flags has exactly the expected rights, through every interface.
func checkRights(t *testing.T, c *cluster, expected rights, flags ...string) (violations error) {
	directory, config := c.issueIdentity(t, flags...)
	for name, executor := range c.openInterfaces(t, config) {
		for _, prefix := range allPrefixes {
			for request, isPermitted := range expected.buildRequests(prefix, fmt.Sprint(name, flags)) {
				if result := executor.Execute(t.Context(), request); result.Outcome.IsFinal() != isPermitted || strings.Contains(result.Error, denials[name]) == isPermitted {
					violations = errors.Join(violations, fmt.Errorf("%v through %s: %+v has result %+v, expected permitted=%t", flags, name, request, result, isPermitted))
				}
			}
			_, _, err := executor.Watch(t.Context(), prefix, true, "")
			if mayRead := slices.Contains(expected.readable, prefix); (err == nil) != mayRead {
				violations = errors.Join(violations, fmt.Errorf("%v through %s: watch of %q, expected permitted=%t", flags, name, prefix, mayRead), err)
			}
		}
	}
	for path, isPermitted := range map[string]bool{"/metrics": expected.mayMonitor, "/": expected.mayMonitor, "/healthz": true, "/readyz": true} {
		if status, err := fetchStatus(t, config, "https://"+c.nodes["n1"].HTTPAddress+path, nil); err != nil || (status == http.StatusForbidden) == isPermitted {
			violations = errors.Join(violations, fmt.Errorf("%v: %s has status %d, expected permitted=%t", flags, path, status, isPermitted), err)
		}
	}
	for _, arguments := range [][]string{{"status"}, {"node", "undrain", "n1"}, {"backup", filepath.Join(directory, "backup")}} {
		err := c.Run(t.Context(), nil, append(arguments, "--tls-dir", directory)...)
		isDenied := isRejection(err, "does not permit") || isRejection(err, "permission denied")
		if (err == nil) != expected.isAdministrator || isDenied == expected.isAdministrator {
			violations = errors.Join(violations, fmt.Errorf("%v: command %v, expected permitted=%t", flags, arguments, expected.isAdministrator), err)
		}
	}
	return violations
}

func TestEachRoleHasExactlyItsRights(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--tls")
	worker := rights{readable: allPrefixes[:2], writable: allPrefixes[:1]}
	requireSuccess(t, errors.Join(
		checkRights(t, c, worker, "--role=client", "--write=jobs/", "--read=config/"),
		checkRights(t, c, rights{mayMonitor: true}, "--role=monitor"),
		checkRights(t, c, rights{allPrefixes, allPrefixes, true, true}, "--role=admin"),
	))
	if checkRights(t, c, worker, "--role=client", "--write=jobs", "--read=config/") == nil {
		t.Error("negative control: checkRights accepts an identity with a shorter prefix")
	}
}

func TestIdempotencyKeysBelongToTheNameInTheCertificate(t *testing.T) {
	c := startCluster(t, "--tls")
	request := &trace.Request{Kind: trace.Put, Key: "key", IfAbsent: true, IdempotencyKey: "shared"}
	for _, test := range []struct {
		tenant   string
		expected trace.Outcome
	}{{"first", trace.OK}, {"second", trace.ConditionFailed}, {"first", trace.OK}} {
		_, config := c.issueIdentity(t, "--role=client", "--write=", "--name", test.tenant)
		for name, executor := range c.openInterfaces(t, config) {
			if result := executor.Execute(t.Context(), request); result.Outcome != test.expected {
				t.Errorf("tenant %s through %s: result %+v, expected %s", test.tenant, name, result, test.expected)
			}
		}
	}
}

func TestRequestIDsBelongToTheNameInTheCertificate(t *testing.T) {
	t.Parallel()
	c, key := startCluster(t, "--tls", "--partitions=1"), []byte("key")
	partition, replicas := c.locateKey(t, "key")
	dialTenant := func(tenant, node string) *nativeConnection {
		_, config := c.issueIdentity(t, "--role=client", "--write=", "--name", tenant)
		return c.dialPartition(t, node, config)
	}
	for index, nodes := range [][2]string{{partition.Owner, replicas[0]}, {replicas[0], partition.Owner}} {
		first, renewed, second := dialTenant("first", nodes[0]), dialTenant("first", nodes[1]), dialTenant("second", nodes[0])
		seenVersion := first.requireStatus(api.Status_STATUS_OK, &api.Request{Operation: api.Operation_OPERATION_PROBE}).CommitVersion
		buildRequest := func(operation api.Operation, sequence uint64) *api.Request {
			// Both tenants send one Scope, which the node must ignore.
			return &api.Request{Operation: operation, Key: key, ClientId: uint64(index + 1), Sequence: sequence, SeenVersion: seenVersion, IsRetry: true, Scope: 1}
		}
		written := first.requireStatus(api.Status_STATUS_OK, buildRequest(api.Operation_OPERATION_PUT, 1))
		second.requireStatus(api.Status_STATUS_NEVER_APPLIED, buildRequest(api.Operation_OPERATION_RESOLVE, 1))
		if resolved := renewed.requireStatus(api.Status_STATUS_OK, buildRequest(api.Operation_OPERATION_RESOLVE, 1)); resolved.Version != written.Version {
			t.Errorf("RESOLVE through %s: version %d, expected %d", nodes[1], resolved.Version, written.Version)
		}
		second.requireStatus(api.Status_STATUS_NEVER_APPLIED, buildRequest(api.Operation_OPERATION_RESOLVE, 2))
		first.requireStatus(api.Status_STATUS_OK, buildRequest(api.Operation_OPERATION_PUT, 2))
		second.requireStatus(api.Status_STATUS_NEVER_APPLIED, buildRequest(api.Operation_OPERATION_PUT, 2))
	}
}

func TestResolveAndRaiseVersionNeedTheirRights(t *testing.T) {
	t.Parallel()
	const denied = api.Status_STATUS_PERMISSION_DENIED
	c := startCluster(t, "--tls", "--partitions=1")
	for flags, expected := range map[string]struct{ resolve, raiseVersion api.Status }{
		"--role=admin":                               {api.Status_STATUS_NEVER_APPLIED, api.Status_STATUS_OK},
		"--role=client --write=":                     {api.Status_STATUS_NEVER_APPLIED, denied},
		"--role=client --write=jobs/ --read=config/": {api.Status_STATUS_NEVER_APPLIED, denied},
		"--role=client --write=jobs/":                {denied, denied},
		"--role=client --read=":                      {denied, denied},
	} {
		t.Run(flags, func(t *testing.T) {
			_, config := c.issueIdentity(t, strings.Fields(flags)...)
			for node := range c.nodes {
				connection := c.dialPartition(t, node, config)
				connection.requireStatus(expected.resolve, &api.Request{Operation: api.Operation_OPERATION_RESOLVE, Key: []byte("config/key"), IdempotencyKey: []byte("unused")})
				connection.requireStatus(expected.raiseVersion, &api.Request{Operation: api.Operation_OPERATION_RAISE_VERSION, AfterVersion: 1, LeaseDelayMs: new(uint64)})
			}
		})
	}
}

func TestBrowserRequestFromAnotherOriginIsRejected(t *testing.T) {
	url := "http://" + startCluster(t).nodes["n1"].HTTPAddress + "/v1/kv/key"
	for _, test := range []struct {
		header   http.Header
		expected int
	}{
		{http.Header{"Host": {"localhost"}, "Sec-Fetch-Site": {"same-origin"}}, http.StatusNotFound},
		{http.Header{"Sec-Fetch-Site": {"cross-site"}}, http.StatusForbidden},
		{http.Header{"Origin": {"http://other.invalid"}}, http.StatusForbidden},
		{http.Header{"Host": {"other.invalid"}}, http.StatusForbidden},
	} {
		if status, err := fetchStatus(t, nil, url, test.header); status != test.expected {
			t.Errorf("header %v: status %d, error %v, expected %d", test.header, status, err, test.expected)
		}
	}
}
