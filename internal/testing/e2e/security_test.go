package e2e

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/admin"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
	"github.com/epochkv/epochkv/internal/harness/permits"
	"github.com/epochkv/epochkv/internal/security"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

// startSecureCluster starts a cluster with TLS, whose nodes get nodeFlags. Its client is an administrator.
func startSecureCluster(t *testing.T, nodeFlags ...string) *testCluster {
	t.Helper()
	config := localcluster.Config{Layout: localcluster.GetDefaultLayout()}
	config.UsesTLS = true
	return startClusterWithFlags(t, config, localcluster.RoleNode, nodeFlags...)
}

// tenant holds one identity's means to reach a cluster on each interface.
type tenant struct {
	cluster   *testCluster
	directory string
	tlsConfig *tls.Config
	client    *client.Client
}

// issue creates an identity with the command line's flags.
func (c *testCluster) issue(name string, flags ...string) tenant {
	c.t.Helper()
	// In the cluster's file system, the files can be renamed over a member's.
	parent, err := os.MkdirTemp(c.Directory(), "identity-")
	check(c.t, err)
	directory := filepath.Join(parent, name)
	if output, status := runCommand(c.t, "", append([]string{"certs", "issue", directory, "--ca-dir", c.GetAuthorityDirectory()}, flags...)...); status != 0 {
		c.t.Fatalf("certs issue %q: status %d, output %q", flags, status, output)
	}
	tlsConfig, err := client.LoadTLS(directory)
	check(c.t, err)
	return c.newTenant(directory, tlsConfig)
}

func (c *testCluster) newTenant(directory string, tlsConfig *tls.Config) tenant {
	return tenant{c, directory, tlsConfig, c.newClient(client.Config{Endpoints: c.ListEndpoints(), TLS: tlsConfig})}
}

func (c *testCluster) newClient(config client.Config) *client.Client {
	created, err := client.New(config)
	check(c.t, err)
	c.t.Cleanup(func() { created.Close() })
	return created
}

// getArguments returns a command line with the tenant's identity. Its timeout outlasts the test's.
func (u tenant) getArguments(line string) []string {
	return append(strings.Fields(line), "--endpoints", strings.Join(u.cluster.ListEndpoints(), ","), "--tls-dir="+u.directory, "--timeout=1h")
}

// callHTTP returns the status and the body, or the error, of a request to the process id.
func (u tenant) callHTTP(id, method, path, body string) string {
	scheme := "https://"
	if u.tlsConfig == nil {
		scheme = "http://"
	}
	request, err := http.NewRequestWithContext(u.cluster.ctx, method, scheme+u.cluster.GetProcess(id).HTTPAddress+path, strings.NewReader(body))
	check(u.cluster.t, err)
	response, err := permits.Transport{Transport: &http.Transport{TLSClientConfig: u.tlsConfig, DisableKeepAlives: true}}.RoundTrip(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	check(u.cluster.t, err)
	return response.Status + " " + string(content)
}

func (u tenant) newStoreClient() api.StoreClient {
	connection, err := grpc.NewClient("passthrough:///"+u.cluster.GetProcess("n1").HTTPAddress,
		grpc.WithTransportCredentials(credentials.NewTLS(u.tlsConfig)), grpc.WithUnaryInterceptor(permits.InterceptUnary))
	check(u.cluster.t, err)
	u.cluster.t.Cleanup(func() { connection.Close() })
	return api.NewStoreClient(connection)
}

func expectText(t *testing.T, description, actual, expected string) {
	t.Helper()
	if !strings.Contains(actual, expected) {
		t.Errorf("%s: %.300q, expected %q", description, actual, expected)
	}
}

// expectDenial requires a rejection that precedes the end of the test's context, and that is no unknown outcome.
func expectDenial(t *testing.T, description string, err error, expectedText string) {
	t.Helper()
	isDenied := errors.Is(err, client.ErrPermissionDenied) || status.Code(err) == codes.PermissionDenied
	if rejected, isRejected := errors.AsType[*admin.RejectedError](err); isRejected {
		isDenied = rejected.Status == api.Status_STATUS_PERMISSION_DENIED
	}
	if !isDenied || errors.Is(err, client.ErrUnknown) || errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("%s: error %v, expected a denial with %q", description, err, expectedText)
	}
}

func getError[Result any](_ Result, err error) error { return err }

// issueInvalid returns an administrator who trusts the cluster, with a certificate that LoadTLS need not accept.
func (c *testCluster) issueInvalid(authority *security.Authority, validity time.Duration) tenant {
	directory, trusted := c.t.TempDir(), c.GetIdentityDirectory(security.RoleAdmin)
	check(c.t, authority.Issue(directory, security.Identity{Name: "invalid", Role: security.RoleAdmin}, nil, validity))
	roots, err := os.ReadFile(filepath.Join(trusted, security.AuthorityFile))
	check(c.t, err)
	check(c.t, os.WriteFile(filepath.Join(directory, security.AuthorityFile), roots, 0o600))
	pair, err := tls.LoadX509KeyPair(filepath.Join(directory, security.CertificateFile), filepath.Join(directory, security.KeyFile))
	check(c.t, err)
	tlsConfig, err := client.LoadTLS(trusted)
	check(c.t, err)
	tlsConfig.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil }
	return c.newTenant(directory, tlsConfig)
}

func TestInvalidCertificatesAreRejectedOnEachInterface(t *testing.T) {
	c := startSecureCluster(t)
	own, err := security.LoadAuthority(c.GetAuthorityDirectory())
	check(t, err)
	foreign, err := security.CreateAuthority(t.TempDir(), time.Hour)
	check(t, err)
	missing := c.issueInvalid(own, time.Hour)
	missing.tlsConfig.GetClientCertificate = nil
	for _, test := range []struct {
		user                          tenant
		native, commandLine, overHTTP string
	}{
		{c.newTenant("", nil), "requires TLS", "requires TLS", "400 Bad Request this port requires HTTPS"},
		{c.newTenant("", missing.tlsConfig), "certificate required", "requires TLS", "certificate required"},
		{c.issueInvalid(own, -time.Minute), "expired certificate", "expired at", "expired certificate"},
		{c.issueInvalid(foreign, time.Hour), "unknown certificate authority", "unknown certificate authority", "unknown certificate authority"},
	} {
		user := test.user
		expectDenial(t, "Put", getError(user.client.Put(c.ctx, "key", nil)), test.native)
		expectDenial(t, "List", getError(user.client.List(c.ctx, "", client.ListOptions{})), test.native)
		expectDenial(t, "Watch", getError(user.client.Watch(c.ctx, "key", client.WatchOptions{})), test.native)
		expectDenial(t, "Lock", getError(user.client.Lock(c.ctx, "key", client.LeaseOptions{})), test.native)
		controller := admin.New(admin.Config{Controllers: []string{c.GetProcess("c1").Address}, TLS: user.tlsConfig})
		expectDenial(t, "GetStatus", getError(controller.GetStatus(c.ctx)), test.native)
		expectFailure(t, 1, test.commandLine, "", user.getArguments("put key value")...)
		expectFailure(t, 1, test.commandLine, "", user.getArguments("node list")...)
		expectText(t, "HTTP on a node", user.callHTTP("n1", "PUT", "/v1/kv/key", ""), test.overHTTP)
		expectText(t, "HTTP on a controller", user.callHTTP("c1", "GET", "/metrics", ""), test.overHTTP)
		if _, err := user.newStoreClient().Put(c.ctx, &api.PutRequest{Key: "key"}); status.Code(err) != codes.Unavailable {
			t.Errorf("gRPC, where the native protocol reports %q: error %v, expected a failed connection", test.native, err)
		}
	}
	if _, err := c.client.Get(c.ctx, "key"); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("Get after the rejected writes: error %v, expected %v", err, client.ErrNotFound)
	}
}

func TestClientRejectsAServerThatItCannotVerify(t *testing.T) {
	secure, plain := startSecureCluster(t), startCluster(t)
	user := secure.issue("alice", "--role=admin")
	expectDenial(t, "plaintext server", getError(plain.newTenant("", user.tlsConfig).client.Get(plain.ctx, "key")), "does not use TLS")

	// The reloaded certificate names another address.
	misnamed := secure.issue("member", "--role=member", "--hosts=127.0.0.2")
	for _, name := range []string{security.KeyFile, security.CertificateFile} {
		check(t, os.Rename(filepath.Join(misnamed.directory, name), filepath.Join(secure.GetIdentityDirectory(security.RoleMember), name)))
	}
	waitUntil(t, "the servers have reloaded", func() bool {
		_, err := secure.newTenant("", user.tlsConfig).client.Get(secure.ctx, "key")
		return errors.Is(err, client.ErrPermissionDenied) && strings.Contains(err.Error(), "valid for 127.0.0.2, not 127.0.0.1")
	})
	expectFailure(t, 2, "a server needs role member", "",
		"node", "--id=n9", "--data-dir", t.TempDir(), "--controllers", secure.GetProcess("c1").Address, "--tls-dir", user.directory)
}

func TestRolesAndPrefixesAreEnforcedOnEachInterface(t *testing.T) {
	c := startSecureCluster(t)
	user, monitor := c.issue("a", "--role=client", "--write=a/", "--read=shared/"), c.issue("prometheus", "--role=monitor")
	c.put("shared/key", "value")

	t.Run("native", func(t *testing.T) {
		relayed := c.newClient(client.Config{Endpoints: c.ListEndpoints(), TLS: user.tlsConfig, SingleConnection: true})
		for _, store := range []*client.Client{user.client, relayed} {
			check(t, getError(store.Commit(c.ctx, client.NewTransaction().IfAbsent("shared/{t}").Put("a/{t}", nil))))
			check(t, getError(store.List(c.ctx, "shared/", client.ListOptions{})))
			expectDenial(t, "Get", getError(store.Get(c.ctx, "b/key")), "may not read")
			expectDenial(t, "Put", getError(store.Put(c.ctx, "shared/key", nil)), "may not write")
			expectDenial(t, "List", getError(store.List(c.ctx, "a", client.ListOptions{})), "may not read")
			expectDenial(t, "Watch", getError(store.Watch(c.ctx, "", client.WatchOptions{Prefix: true})), "may not read")
			expectDenial(t, "Watch of a key", getError(store.Watch(c.ctx, "b/key", client.WatchOptions{})), "may not read")
			expectDenial(t, "Lock", getError(store.Lock(c.ctx, "shared/lock", client.LeaseOptions{})), "may not write")
			expectDenial(t, "condition", getError(store.Commit(c.ctx, client.NewTransaction().IfAbsent("b/{t}").Put("a/{t}", nil))), "may not read")
			expectDenial(t, "operation", getError(store.Commit(c.ctx, client.NewTransaction().Put("a/{t}", nil).Get("b/{t}"))), "may not read")
			expectDenial(t, "RevokeLease", getError(store.RevokeLease(c.ctx, "a/key")), "role client")
			raise := &api.Request{Operation: api.Operation_OPERATION_RAISE_VERSION, Partition: 16, LeaseDelayMs: new(uint64(0))}
			expectDenial(t, "RAISE_VERSION", getError(store.Do(c.ctx, raise)), "role client")
		}
		expectDenial(t, "a monitor's Get", getError(monitor.client.Get(c.ctx, "a/key")), "role monitor")
	})

	t.Run("member messages", func(t *testing.T) {
		for _, id := range []string{"n1", "c1"} {
			address := c.GetProcess(id).Address
			expectDenial(t, "GetStatus", getError(admin.New(admin.Config{Endpoints: []string{address}, TLS: user.tlsConfig}).GetStatus(c.ctx)), "role client")
			connection, err := transport.Dialer{TLS: user.tlsConfig, MemberName: "n2"}.Dial(c.ctx, address)
			check(t, err)
			payload, err := frame.NewReader(connection, api.MaxClientFrameBytes).ReadFrame()
			check(t, errors.Join(err, connection.Close()))
			expectText(t, "Hello to "+id, string(payload), `does not permit messages as member "n2"`)
		}
	})

	t.Run("command line", func(t *testing.T) {
		expectFailure(t, 0, "value", "", user.getArguments("get shared/key")...)
		for line, expected := range map[string]string{
			"get b/key": "may not read", "delete shared/key": "may not write", "list b/": "may not read", "watch b/ --prefix": "may not read",
			"lease acquire b/key --holder a": "may not write", "partition list": "role client", "node drain n1": "role client",
			"backup " + filepath.Join(t.TempDir(), "backup"): "client",
		} {
			expectFailure(t, 1, expected, "", user.getArguments(line)...)
		}
		expectFailure(t, 1, "may not write", "put b/key value\n", user.getArguments("txn")...)
	})

	t.Run("HTTP", func(t *testing.T) {
		expectText(t, "permitted GET", user.callHTTP("n1", "GET", "/v1/kv/shared/key", ""), "200 OK value")
		for _, line := range []string{
			"GET /v1/kv/b/key ", "PUT /v1/kv/shared/key ", "GET /v1/list?prefix=a ", "GET /v1/watch?key=b/key ", "GET /v1/election/observe?key=b/key ",
			`POST /v1/txn {"operations":[{"put":{"key":"a/{t}"}},{"get":{"key":"b/{t}"}}]}`, `POST /v1/lock {"key":"b/key","holder":"a"}`,
			`POST /v1/lease/revoke {"key":"a/key"}`, "GET /metrics ", "GET / ",
		} {
			parts := strings.Split(line, " ")
			expectText(t, line, user.callHTTP("n1", parts[0], parts[1], parts[2]), "403 Forbidden")
		}
		expectText(t, "a monitor's GET", monitor.callHTTP("n1", "GET", "/v1/kv/a/key", ""), "403 Forbidden")
		for _, id := range []string{"n1", "c1"} {
			expectText(t, "a client's probe", user.callHTTP(id, "GET", "/healthz", ""), "200 OK")
			expectText(t, "a client's metrics", user.callHTTP(id, "GET", "/metrics", ""), "403 Forbidden")
			expectText(t, "a monitor's metrics", monitor.callHTTP(id, "GET", "/metrics", ""), "200 OK")
		}
	})

	t.Run("gRPC", func(t *testing.T) {
		store := user.newStoreClient()
		check(t, getError(store.Put(c.ctx, &api.PutRequest{Key: "a/key"})))
		expectDenial(t, "Put", getError(store.Put(c.ctx, &api.PutRequest{Key: "shared/key"})), "may not write")
		expectDenial(t, "List", getError(store.List(c.ctx, &api.ListRequest{})), "may not read")
		expectDenial(t, "RevokeLease", getError(store.RevokeLease(c.ctx, &api.RevokeLeaseRequest{Key: "a/key"})), "role client")
		probe := &api.CommitRequest{Conditions: []*api.CommitRequest_Condition{{Key: "b/key", Absent: true}}}
		expectDenial(t, "Commit", getError(store.Commit(c.ctx, probe)), "may not read")
		stream, err := store.Watch(c.ctx, &api.WatchRequest{Key: "b/", Prefix: true})
		check(t, err)
		expectDenial(t, "Watch", getError(stream.Recv()), "may not read")
		batch, err := store.BatchGet(c.ctx, &api.BatchGetRequest{Requests: []*api.GetRequest{{Key: "a/key"}, {Key: "b/key"}}})
		if err != nil || batch.Results[0].Error != nil || batch.Results[1].Error.GetReason() != api.Failure_PERMISSION_DENIED {
			t.Errorf("BatchGet: %v, error %v, expected a denial of only the second key", batch, err)
		}
	})
}

// Keys with one {tag} share their partition's outcomes, whoever owns them.
func TestOutcomesAreSeparateForEachIdentity(t *testing.T) {
	c := startSecureCluster(t)
	a, b := c.issue("a", "--role=client", "--write=a/"), c.issue("b", "--role=client", "--write=b/")
	c.put("a/{t}", "secret")
	newCommit := func(idempotencyKey string) *api.Request {
		return &api.Request{Operation: api.Operation_OPERATION_TRANSACTION, IdempotencyKey: []byte(idempotencyKey), Transaction: &api.Transaction{
			Operations: []*api.TransactionOperation{
				{Operation: api.Operation_OPERATION_GET, Key: []byte("a/{t}")}, {Operation: api.Operation_OPERATION_PUT, Key: []byte("a/{t}/out")},
			},
		}}
	}
	withID := newCommit("")
	first, err := a.client.Do(c.ctx, withID)
	check(t, err)
	once, err := a.client.Do(c.ctx, newCommit("once"))
	check(t, err)

	ownScope := &api.Request{Operation: api.Operation_OPERATION_PROBE}
	check(t, security.NewCaller(security.Identity{Name: "a", Role: security.RoleAdmin}).Authorize(ownScope))
	// Two of the three nodes relay.
	for index, endpoint := range c.ListEndpoints() {
		connect := func(user tenant) *client.Client {
			return c.newClient(client.Config{Endpoints: []string{endpoint}, TLS: user.tlsConfig, SingleConnection: true})
		}
		write := client.WriteID{Key: "a/{t}", ClusterID: withID.ClusterId, ClientID: withID.ClientId, Sequence: withID.Sequence, SeenVersion: withID.SeenVersion}
		if result, err := connect(a).Resolve(c.ctx, write); err != nil || result.Version != first.Version {
			t.Errorf("a's Resolve through %s: version %d, error %v, expected %d", endpoint, result.Version, err, first.Version)
		}
		write.Key = "b/{t}"
		for _, request := range []*api.Request{
			write.NewResolveRequest(), {Operation: api.Operation_OPERATION_RESOLVE, Key: []byte("b/{t}"), IdempotencyKey: []byte("once")},
		} {
			request.Scope = ownScope.Scope
			if response, err := connect(b).Do(c.ctx, request); response.GetStatus() != api.Status_STATUS_NEVER_APPLIED {
				t.Errorf("b's RESOLVE through %s: response %v, error %v, expected STATUS_NEVER_APPLIED", endpoint, response, err)
			}
		}
		id := c.listIDs()[3+index]
		body := `{"idempotency_key":"once","operations":[{"get":{"key":"a/{t}"}},{"put":{"key":"a/{t}/out"}}]}`
		expectText(t, "a's repetition over HTTP", a.callHTTP(id, "POST", "/v1/txn", body), fmt.Sprintf(`{"version":"%d"`, once.Version))
		expectText(t, "b's own key over HTTP", b.callHTTP(id, "POST", "/v1/put", `{"key":"b/{t}","idempotency_key":"twice"}`), "200 OK")
	}
	check(t, getError(a.client.Do(c.ctx, newCommit("twice"))))
}

func TestGRPCConnectionEndsWithItsCertificateAndResumesWithTheRenewedOne(t *testing.T) {
	c := startSecureCluster(t)
	renewed, user := c.issue("a", "--role=admin"), c.issue("a", "--role=admin", "--valid-for=6s")
	store := user.newStoreClient()
	stream, err := store.Watch(c.ctx, &api.WatchRequest{Key: "key"})
	check(t, err)
	check(t, getError(stream.Recv()))
	for _, name := range []string{security.KeyFile, security.CertificateFile} {
		check(t, os.Rename(filepath.Join(renewed.directory, name), filepath.Join(user.directory, name)))
	}
	if response, err := stream.Recv(); status.Code(err) != codes.Unavailable {
		t.Fatalf("watch after the certificate's expiry: response %v, error %v, expected a closed connection", response, err)
	}
	check(t, getError(store.Put(c.ctx, &api.PutRequest{Key: "key"}, grpc.WaitForReady(true))))
}
