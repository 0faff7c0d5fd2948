package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/epochkv/epochkv/internal/admin"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
	"github.com/epochkv/epochkv/internal/security"
	"github.com/epochkv/epochkv/internal/wire"
)

func (c *testCluster) describeRegistry(names ...string) (description string) {
	nodes, err := c.Admin().ListNodes(c.ctx)
	check(c.t, err)
	for _, name := range names {
		for _, node := range nodes {
			if node.Name == name {
				description += fmt.Sprintf("%s: %s, draining %t, rack %q\n", name, node.State, node.IsDraining, node.Rack)
			}
		}
	}
	return description
}

// Every process stops, so the new controller has only what the nodes have logged.
func TestControllerIsRecoveredFromTheNodesDisks(t *testing.T) {
	c := startClusterWithConfig(t, localcluster.Config{
		Layout: localcluster.Layout{ControllerCount: 3, NodeCount: 5, RackCount: 5, PartitionCount: 2, UsesTLS: true},
	})
	authority, err := security.LoadAuthority(c.GetAuthorityDirectory())
	check(t, err)
	monitor := security.Identity{Name: "monitor", Role: security.RoleMonitor}
	check(t, authority.Issue(c.GetIdentityDirectory(monitor.Role), monitor, nil, security.DefaultAuthorityValidity))
	runRecover := func(role security.Role, flags ...string) (output string, status int) {
		return runCommand(t, "", append([]string{
			"controller", "recover", "--controllers", c.GetProcess("c2").Address,
			"--tls-dir", c.GetIdentityDirectory(role), "--timeout", "1m",
		}, flags...)...)
	}
	if output, status := runRecover(security.RoleAdmin); status != 1 || !strings.Contains(output, "nothing to recover") {
		t.Fatalf("status %d and output %q with a working controller, expected a rejection", status, output)
	}
	version := c.put("key", "value")
	c.Kill("n5")
	waitUntil(t, "n5 is declared lost", func() bool {
		_, err := c.Admin().RemoveNode(c.ctx, &wire.RemoveNodeRequest{Name: "n5", IsLost: true}, admin.Wait{})
		return err == nil
	})
	_, err = c.Admin().DrainNode(c.ctx, "n4", admin.Wait{})
	check(t, err)
	expected := c.describeRegistry("n1", "n4") + "n5: lost, draining false, rack \"\"\n"
	check(t, c.Admin().WaitUntilSafeToStop(c.ctx, []string{"n1"}, admin.Wait{}))

	c.Kill("c1", "c2", "c3", "n1", "n2", "n3", "n4")
	for _, id := range []string{"c1", "c2", "c3"} {
		check(t, os.RemoveAll(c.GetProcess(id).DataDirectory))
	}
	c.restart("c1", "c2", "c3", "n1", "n2", "n3", "n4")
	waitUntil(t, "c2 answers", func() bool { return c.getGroupStatus("c2") != nil })
	if output, status := runRecover(security.RoleMonitor); status != 1 || !strings.Contains(output, "role admin does") {
		t.Fatalf("status %d and output %q for a monitor's certificate, expected a denial", status, output)
	}
	// The members confirm the loss for longer than this timeout, and only while the command runs.
	if output, status := runRecover(security.RoleAdmin, "--timeout", "500ms"); status != 5 || !strings.Contains(output, "repeat the command") {
		t.Fatalf("status %d and output %q after a timeout, expected the advice to repeat the command", status, output)
	}
	for range 2 {
		if output, status := runRecover(security.RoleAdmin); status != 0 {
			t.Fatalf("status %d and output %q, expected a recovery", status, output)
		}
	}
	if result := c.expectValue("key", "value"); result.Version != version {
		t.Errorf("version %d, expected %d", result.Version, version)
	}
	waitUntil(t, "the registry is\n"+expected, func() bool { return c.describeRegistry("n1", "n4", "n5") == expected })
}
