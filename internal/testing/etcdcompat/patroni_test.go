package etcdcompat

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const patroniHost = "127.0.0.2"

// patroniConfig takes the member's name, its REST address, etcd's hosts, PostgreSQL's address and a directory.
const patroniConfig = `
scope: test
name: %[1]s
restapi: {listen: "%[2]s", connect_address: "%[2]s"}
etcd3: {hosts: "%[3]s"}
watchdog: {mode: "off"}
bootstrap:
  dcs: {ttl: 30, loop_wait: 1, retry_timeout: 10}
  initdb: [no-sync, {auth: trust}]
  pg_hba: ["host all,replication all 127.0.0.0/8 trust", "host replication all 127.0.0.0/8 trust"]
postgresql:
  listen: "%[4]s"
  connect_address: "%[4]s"
  data_dir: %[5]s/%[1]s
  pgpass: %[5]s/%[1]s.pgpass
  parameters: {unix_socket_directories: %[5]s, fsync: "off"}
  authentication: {superuser: {username: postgres}, replication: {username: replicator, password: test}}
`

// sendRequest returns the status and the body of a response, or 0 and the error's text.
func sendRequest(client *http.Client, request *http.Request) (int, string) {
	response, err := client.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(body)
}

// getPostgresCredential returns nil unless the test runs as root, which PostgreSQL rejects.
func getPostgresCredential(t *testing.T) *syscall.Credential {
	if os.Geteuid() != 0 {
		return nil
	}
	account, err := user.Lookup("nobody")
	check(t, err)
	id, err := strconv.ParseUint(account.Uid, 10, 32)
	check(t, err)
	return &syscall.Credential{Uid: uint32(id), Gid: uint32(id)}
}

// patroniMember is a Patroni process with its PostgreSQL server.
type patroniMember struct {
	*program
	address string
}

func (c *testCluster) startPatroni(name string) patroniMember {
	directory, err := os.MkdirTemp("", "patroni-") // Another user cannot enter a TempDir.
	check(c.t, err)
	c.t.Cleanup(func() { check(c.t, os.RemoveAll(directory)) })
	newAddress := func() string { return fmt.Sprint(patroniHost, ":", findFreePort(c.t, patroniHost)) }
	address, path := newAddress(), filepath.Join(directory, "patroni.yml")
	hosts := strings.ReplaceAll(strings.Join(c.ListEtcdURLs(), ","), "http://", "")
	check(c.t, os.WriteFile(path, fmt.Appendf(nil, patroniConfig, name, address, hosts, newAddress(), directory), 0o644))
	command, credential := exec.Command("patroni", path), getPostgresCredential(c.t)
	if credential != nil {
		check(c.t, os.Chown(directory, int(credential.Uid), int(credential.Gid)))
	}
	command.Dir, command.Env, command.SysProcAttr = directory, append(os.Environ(), "HOME="+directory), &syscall.SysProcAttr{Credential: credential}
	return patroniMember{c.startProgram(command), address}
}

// waitForResponse repeats a request of the REST API until it succeeds with expected in its body.
func (m patroniMember) waitForResponse(method, path, body, expected string) {
	m.cluster.t.Helper()
	m.cluster.waitUntil(fmt.Sprintf("%q from %s %s", expected, method, path), func() bool {
		m.requireRunning()
		request, err := http.NewRequestWithContext(m.cluster.ctx, method, "http://"+m.address+path, strings.NewReader(body))
		check(m.cluster.t, err)
		status, text := sendRequest(http.DefaultClient, request)
		return status == http.StatusOK && strings.Contains(text, expected)
	})
}

func TestPatroni(t *testing.T) {
	c := startProgramCluster(t)
	primary := c.startPatroni("first")
	primary.waitForResponse("GET", "/primary", "", "")
	replica := c.startPatroni("second")
	replica.waitForResponse("GET", "/replica", "", "")
	etcd := c.connect()
	readLeader := func() string {
		response, err := etcd.Get(c.ctx, "/service/test/leader", clientv3.WithLimit(1))
		check(t, err)
		return fmt.Sprint(response.Kvs)
	}
	leader := readLeader()
	requireText(t, "the leader key", leader, "first")
	c.runFaults(func(fault string) {
		setting := fmt.Sprintf(`"fault": %q`, fault)
		primary.waitForResponse("PATCH", "/config", "{"+setting+"}", setting)
		replica.waitForResponse("GET", "/config", "", setting)
		primary.waitForResponse("GET", "/primary", "", `"timeline": 1`)
		if current := readLeader(); current != leader {
			t.Fatalf("after the %s, the leader key is %s, expected %s", fault, current, leader)
		}
	})
	primary.stop()
	replica.waitForResponse("GET", "/primary", "", `"timeline": 2`)
}
