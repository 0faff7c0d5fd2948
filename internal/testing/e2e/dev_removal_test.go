package e2e

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestDevStartsAgainAfterTheRemovalOfANode(t *testing.T) {
	parent := t.TempDir()
	directoryFlag := "--data-dir=" + filepath.Join(parent, "cluster")
	first, manifest := startDev(t, parent, directoryFlag, "--nodes=4", "--controllers=1", "--partitions=1")
	waitUntil(t, "n4 is removed", func() bool {
		_, status := runCommand(t, "", "node", "remove", "n4", "--endpoints="+manifest.Endpoints[0])
		return status == 0
	})
	check(t, first.Process.Signal(syscall.SIGINT))
	check(t, first.Wait())

	second := exec.CommandContext(newContext(t), os.Args[0], "dev", directoryFlag)
	var errorOutput strings.Builder
	second.Env, second.Stderr = first.Env, &errorOutput
	output, err := second.StdoutPipe()
	check(t, err)
	check(t, second.Start())
	line, _ := bufio.NewReader(output).ReadString('\n')
	_ = second.Process.Signal(syscall.SIGINT) // It may have exited.
	if err := second.Wait(); !strings.HasPrefix(line, "ready") {
		t.Errorf("the second start ended with %v: %s", err, &errorOutput)
	}
}
