package main

import (
	"context"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"
)

// requireExitStatus returns the output of the command with arguments.
func (c *cluster) requireExitStatus(t *testing.T, expected int, arguments ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, c.Binary, append([]string{"--endpoints", strings.Join(c.Endpoints, ",")}, arguments...)...)
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != expected {
		t.Errorf("%v: output %q, error %v, expected exit status %d", arguments, output, err, expected)
	}
	return string(output)
}

func TestClientCommandsHaveTheirExitStatuses(t *testing.T) {
	c := startCluster(t)
	c.requireExitStatus(t, 0, "lease", "acquire", "held", "--holder=first", "--ttl=1h")
	c.requireExitStatus(t, 3, "lease", "acquire", "held", "--holder=second")
	c.requireExitStatus(t, 3, "lease", "renew", "held", "--token=999999")
	c.requireExitStatus(t, 3, "put", "held", "value")
	c.requireExitStatus(t, 3, "txn", "if-version", "{t}/a", "1", "put", "{t}/b", "value")
	c.requireExitStatus(t, 4, "get", "{t}/b")
	c.requireExitStatus(t, 2, "get")
	c.requireExitStatus(t, 3, "lock", "held", "--try", "--", "true")
	c.requireExitStatus(t, 7, "lock", "free", "--", "sh", "-c", `[ "$EPOCHKV_TOKEN" -gt 0 ] && exit 7`)
	c.requireExitStatus(t, 128+9, "lock", "free", "--try", "--", "sh", "-c", "kill -KILL $$")
	c.requireExitStatus(t, 127, "lock", "free", "--try", "--", "./absent")
	c.requireExitStatus(t, 4, "lease", "get", "free")
}

func TestUnsafeAdministrationIsRejected(t *testing.T) {
	c := startCluster(t)
	c.requireRejection(t, "2 nodes would remain", "node", "drain", "n1")
	c.requireRejection(t, "2 nodes would remain", "node", "remove", "n1")
	c.requireRejection(t, "is not lost", "node", "remove", "n1", "--lost")
	c.requireRejection(t, "is not lost", "controller", "remove", "c2", "--lost")
	requireSuccess(t, c.Run(t.Context(), nil, "controller", "remove", "c3"))
	c.requireRejection(t, "the minimum is 2", "controller", "remove", "c2")
}

func TestMisconfiguredNodeHasItsExitStatus(t *testing.T) {
	c, other := startCluster(t, "--nodes=4"), startCluster(t)
	getArguments := func(flags ...string) []string { return slices.Concat(c.nodes["n4"].Command[1:], flags) }
	c.requireExitStatus(t, 1, getArguments()...)
	stopServer(t, c.nodes["n4"])
	c.requireExitStatus(t, 2, getArguments("--tls-dir", t.TempDir())...)
	c.requireExitStatus(t, 6, getArguments("--id=n5")...)
	// A sole address may be an outdated name, which a restart can repair.
	// At its registered address, the node could first get a hint from its own cluster's leader, and rejoin that cluster.
	first, second := other.controllers[0].Address, other.controllers[1].Address
	for controllers, status := range map[string]int{first: 1, first + "," + second: 6} {
		output := c.requireExitStatus(t, status, "node", "--id=n4", "--listen=127.0.0.1:0",
			"--data-dir", c.nodes["n4"].DataDirectory, "--controllers", controllers)
		if expected := "the data directory belongs to cluster"; !strings.Contains(output, expected) {
			t.Errorf("--controllers %s: output %q, expected %q", controllers, output, expected)
		}
	}
	waitUntilSuccess(t, func() error { return c.Run(t.Context(), nil, "node", "remove", "n4", "--lost") })
	c.requireExitStatus(t, 6, getArguments()...)
}

func TestMisconfiguredControllerHasItsExitStatus(t *testing.T) {
	t.Parallel()
	c, other := startCluster(t), startCluster(t)
	member := c.controllers[2]
	requireExit := func(status int, reason string, flags ...string) {
		t.Helper()
		if output := c.requireExitStatus(t, status, slices.Concat(member.Command[1:], flags)...); !strings.Contains(output, reason) {
			t.Errorf("%v: output %q, expected %q", flags, output, reason)
		}
	}
	requireExit(1, "in use")
	stopServer(t, member)
	stopServer(t, other.nodes["n1"])
	requireExit(2, "ca.crt", "--tls-dir", t.TempDir())
	requireExit(6, "belongs to controller", "--id=c4", "--peers=c4="+member.Address)
	requireExit(6, "belongs to node", "--data-dir", other.nodes["n1"].DataDirectory)
	requireExit(6, "its address in cluster", "--listen", member.HTTPAddress, "--http-listen=", "--peers=c3="+member.HTTPAddress)
	requireExit(6, "but its peers belong to cluster", "--peers=c1="+other.controllers[0].Address+",c2="+other.controllers[1].Address+",c3="+member.Address)
	waitUntilSuccess(t, func() error { return c.Run(t.Context(), nil, "controller", "remove", "c3", "--lost") })
	requireExit(6, "was removed from cluster")
}
