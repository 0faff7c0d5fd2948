package e2e

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/cli/clitest"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
	"github.com/epochkv/epochkv/internal/security"
)

const testTimeout = 2 * time.Minute

func TestMain(m *testing.M) { clitest.Main(m) }

// testCluster is a cluster of child processes, with a client. Its methods fail the test on an error.
type testCluster struct {
	*localcluster.Cluster
	t      *testing.T
	ctx    context.Context
	client *client.Client
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startCluster(t *testing.T) *testCluster {
	t.Helper()
	return startClusterWithLayout(t, localcluster.GetDefaultLayout())
}

func startClusterWithLayout(t *testing.T, layout localcluster.Layout) *testCluster {
	t.Helper()
	return startClusterWithConfig(t, localcluster.Config{Layout: layout})
}

// startClusterWithFlags gives flags to each process with role.
func startClusterWithFlags(t *testing.T, config localcluster.Config, role string, flags ...string) *testCluster {
	t.Helper()
	config.Prepare = func(process *localcluster.Process) {
		if process.Role == role {
			process.Command = append(process.Command, flags...)
		}
	}
	return startClusterWithConfig(t, config)
}

func startClusterWithConfig(t *testing.T, config localcluster.Config) *testCluster {
	t.Helper()
	c := &testCluster{t: t, ctx: newContext(t)}
	config.OnExit = func(_ string, err error) {
		// Statuses 1 and 6 are rejections that a test may expect. A panic has status 2, and a data race 66.
		if exit, isExit := errors.AsType[*exec.ExitError](err); isExit && exit.ExitCode() > 1 && exit.ExitCode() != 6 {
			t.Error(err)
		}
	}
	var err error
	c.Cluster, err = localcluster.Start(c.ctx, config)
	check(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			c.printLogs()
		}
		check(t, c.Stop())
	})
	clientConfig := client.Config{Endpoints: c.ListEndpoints()}
	if config.UsesTLS {
		clientConfig.TLS, err = client.LoadTLS(c.GetIdentityDirectory(security.RoleAdmin))
		check(t, err)
	}
	c.client = c.newClient(clientConfig)
	return c
}

func (c *testCluster) printLogs() {
	for _, process := range c.ListProcesses() {
		log, err := os.ReadFile(process.LogFile)
		c.t.Logf("log of %s (read error: %v):\n%s", process.ID, err, log)
	}
}

func (c *testCluster) listIDs() []string {
	var ids []string
	for _, process := range c.ListProcesses() {
		ids = append(ids, process.ID)
	}
	return ids
}

func (c *testCluster) restart(ids ...string) {
	c.t.Helper()
	for _, id := range ids {
		check(c.t, c.Restart(id))
	}
}

func (c *testCluster) getOwner(key string) string {
	c.t.Helper()
	partition, err := c.Admin().LocatePartition(c.ctx, []byte(key))
	check(c.t, err)
	return partition.Owner
}

func (c *testCluster) put(key, value string, options ...client.Option) uint64 {
	c.t.Helper()
	result, err := c.client.Put(c.ctx, key, []byte(value), options...)
	if err != nil {
		c.t.Fatalf("Put(%q): %v", key, err)
	}
	return result.Version
}

func (c *testCluster) expectValue(key, expected string) client.Result {
	c.t.Helper()
	result, err := c.client.Get(c.ctx, key)
	if err != nil || string(result.Value) != expected {
		c.t.Fatalf("Get(%q): value %q, error %v, expected %q", key, result.Value, err, expected)
	}
	return result
}

// runCommand runs the command line in a child process, and returns its combined output and its exit status.
func runCommand(t *testing.T, input string, arguments ...string) (output string, status int) {
	t.Helper()
	command := exec.CommandContext(newContext(t), os.Args[0], arguments...)
	command.Stdin = strings.NewReader(input)
	combined, err := command.CombinedOutput()
	if _, isExit := errors.AsType[*exec.ExitError](err); !isExit {
		check(t, err)
	}
	return string(combined), command.ProcessState.ExitCode()
}

func expectFailure(t *testing.T, expectedStatus int, expectedText, input string, arguments ...string) {
	t.Helper()
	if output, status := runCommand(t, input, arguments...); status != expectedStatus || !strings.Contains(output, expectedText) {
		t.Errorf("%.80q: status %d and output %q, expected %d and %q", arguments, status, output, expectedStatus, expectedText)
	}
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	ctx := newContext(t)
	for !condition() {
		select {
		case <-time.After(10 * time.Millisecond):
		case <-ctx.Done():
			t.Fatalf("timeout before %s", description)
		}
	}
}
