package main

import (
	"context"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"
)

func (c *cluster) requireExitStatus(t *testing.T, expected int, arguments ...string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, c.Binary, append([]string{"--endpoints", strings.Join(c.Endpoints, ",")}, arguments...)...)
	if output, err := command.CombinedOutput(); command.ProcessState.ExitCode() != expected {
		t.Errorf("%v: output %q, error %v, expected exit status %d", arguments, output, err, expected)
	}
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

func TestUnsafeAdministrationIsRefused(t *testing.T) {
	c := startCluster(t)
	c.requireRefusal(t, "2 nodes would remain", "node", "drain", "n1")
	c.requireRefusal(t, "2 nodes would remain", "node", "remove", "n1")
	c.requireRefusal(t, "is not lost", "node", "remove", "n1", "--lost")
	c.requireRefusal(t, "is not lost", "controller", "remove", "c2", "--lost")
	requireSuccess(t, c.Run(t.Context(), nil, "controller", "remove", "c3"))
	c.requireRefusal(t, "the minimum is 2", "controller", "remove", "c2")
}

func TestMisconfiguredNodeHasItsExitStatus(t *testing.T) {
	c, other := startCluster(t, "--nodes=4"), startCluster(t)
	getArguments := func(flags ...string) []string { return slices.Concat(c.nodes["n4"].Command[1:], flags) }
	c.requireExitStatus(t, 1, getArguments()...)
	stopServer(t, c.nodes["n4"])
	c.requireExitStatus(t, 2, getArguments("--tls-dir", t.TempDir())...)
	c.requireExitStatus(t, 6, getArguments("--id=n5")...)
	c.requireExitStatus(t, 6, "node", "--id=n4", "--listen", c.nodes["n4"].Address, "--data-dir", c.nodes["n4"].DataDirectory, "--controllers", other.controllers[0].Address)
	waitUntilSuccess(t, func() error { return c.Run(t.Context(), nil, "node", "remove", "n4", "--lost") })
	c.requireExitStatus(t, 6, getArguments()...)
}
