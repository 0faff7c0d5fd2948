package e2e

import (
	"bufio"
	"encoding/json"
	"errors"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/epochkv/epochkv/internal/harness/localcluster"
)

// startDev runs the dev command until it is ready. Its temporary directory, if any, is in temporaryParent.
func startDev(t *testing.T, temporaryParent string, flags ...string) (*exec.Cmd, localcluster.Manifest) {
	t.Helper()
	command := exec.CommandContext(newContext(t), os.Args[0], append([]string{"dev", "--base-port=0"}, flags...)...)
	command.Env = append(os.Environ(), "TMPDIR="+temporaryParent, "EPOCHKV_MARKER_DIR="+filepath.Join(temporaryParent, "markers"))
	command.Stderr = t.Output()
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	output, err := command.StdoutPipe()
	check(t, err)
	check(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	if line, err := bufio.NewReader(output).ReadString('\n'); !strings.HasPrefix(line, "ready") {
		t.Fatalf("dev printed %q (error %v), expected ready", line, err)
	}
	paths, err := filepath.Glob(filepath.Join(temporaryParent, "*", localcluster.ManifestFile))
	if len(paths) != 1 {
		t.Fatalf("found the manifests %q (error %v), expected one", paths, err)
	}
	content, err := os.ReadFile(paths[0])
	check(t, err)
	var manifest localcluster.Manifest
	check(t, json.Unmarshal(content, &manifest))
	return command, manifest
}

func isPortFree(address string) bool {
	listener, err := net.Listen("tcp", address)
	return err == nil && listener.Close() == nil
}

func TestDevReusesItsDirectory(t *testing.T) {
	parent := t.TempDir()
	directoryFlag := "--data-dir=" + filepath.Join(parent, "cluster")
	dev, manifest := startDev(t, parent, directoryFlag, "--nodes=4", "--controllers=1")
	endpoints := "--endpoints=" + manifest.Endpoints[0]
	if output, status := runCommand(t, "", endpoints, "put", "key", "kept"); status != 0 {
		t.Fatalf("put: status %d, output %q", status, output)
	}
	expectFailure(t, 1, "address already in use", "", "dev", directoryFlag)
	check(t, dev.Process.Signal(syscall.SIGINT))
	check(t, dev.Wait())

	dev, reused := startDev(t, parent, directoryFlag)
	if len(reused.Processes) != 5 || !slices.Equal(reused.Endpoints, manifest.Endpoints) {
		t.Fatalf("reused cluster %+v, expected 5 processes and the endpoints %q", reused, manifest.Endpoints)
	}
	if output, _ := runCommand(t, "", endpoints, "get", "key"); strings.TrimSpace(output) != "kept" {
		t.Fatalf("get printed %q, expected kept", output)
	}
	if runtime.GOOS == "linux" {
		check(t, dev.Process.Kill())
		for _, process := range reused.Processes {
			waitUntil(t, process.ID+" exited with its parent", func() bool { return isPortFree(process.Address) })
		}
	}
}

func TestDevRemovesItsTemporaryFiles(t *testing.T) {
	dev, manifest := startDev(t, t.TempDir())
	node := manifest.Processes[len(manifest.Processes)-1]
	paths := []string{filepath.Dir(node.DataDirectory), node.Command[slices.Index(node.Command, "--marker-dir")+1]}
	for _, path := range paths {
		_, err := os.Stat(path)
		check(t, err)
	}
	check(t, dev.Process.Signal(syscall.SIGTERM))
	check(t, dev.Wait())
	for _, path := range paths {
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("Stat(%q): error %v, expected %v", path, err, fs.ErrNotExist)
		}
	}
	for _, process := range manifest.Processes {
		if !isPortFree(process.Address) {
			t.Errorf("%s still listens on %s", process.ID, process.Address)
		}
	}
}

func TestDevRejectsImpossibleLayout(t *testing.T) {
	expectFailure(t, 2, "2 nodes", "", "dev", "--nodes=2")
	expectFailure(t, 2, "base port 65530", "", "dev", "--base-port=65530")
}
