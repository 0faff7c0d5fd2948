package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/audit/checker"
	"github.com/epochkv/epochkv/audit/trace"
)

// releaseCommits holds the releases by their highest cluster version.
var releaseCommits = map[int]string{
	1: "c0cf13ac2f9d17d7762d6a78d57e8dd94305088d", // 0.1.0
	2: "af0bca72448f4b273a76ecdcae65be66c8e2662c", // 0.2.0
	3: "53f6f53382fee468d9009d075c8fca22dba53a7d", // 0.3.0
	4: "403bccfe56ee7cd94ed840dba5d9ef7b405eeabf", // 0.4.0
}

const (
	// previousClusterVersion is that of the only release from which a rolling upgrade starts.
	previousClusterVersion = 4
	currentClusterVersion  = 5
)

func runProgram(t *testing.T, program string, arguments ...string) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), program, arguments...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s %q: %v\n%s", program, arguments, err, output)
	}
}

// programs is one release: its source, and the directory of its binaries.
type programs struct {
	source, output string
	clusterVersion int
}

func (p programs) getPath(name string) string { return filepath.Join(p.output, name) }

// build compiles packages. -trimpath lets a later run use the build cache from another temporary directory.
func (p programs) build(t *testing.T, packages ...string) {
	runProgram(t, "go", append([]string{"build", "-C", p.source, "-trimpath", "-pgo=off", "-o", p.output}, packages...)...)
}

const mainJobDirectory = "testdata/mainjob"

// buildRelease builds the server of a release.
func buildRelease(t *testing.T, clusterVersion int) programs {
	releaseCommit := releaseCommits[clusterVersion]
	if exec.Command("git", "cat-file", "-e", releaseCommit).Run() != nil && os.Getenv("CI") == "" {
		t.Skipf("needs a clone that has commit %s", releaseCommit)
	}
	release := programs{t.TempDir(), t.TempDir(), clusterVersion}
	archive := release.getPath("source.tar")
	runProgram(t, "git", "-C", "..", "archive", "--output", archive, releaseCommit)
	runProgram(t, "tar", "-xf", archive, "-C", release.source)
	release.build(t, "./cmd/epochkv")
	return release
}

// rollout replaces the servers of a cluster in turn, and logs each restart for the checker.
type rollout struct {
	*cluster
	faultLog bytes.Buffer
}

// runCurrentCommand is Run with the current binary, and a timeout of a minute.
func (r *rollout) runCurrentCommand(t *testing.T, output any, arguments ...string) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	command := r.Command
	command.Binary = os.Getenv("EPOCHKV")
	return command.Run(ctx, output, arguments...)
}

func startServer(t *testing.T, server *process, binary string) {
	command := exec.CommandContext(t.Context(), binary, server.Command[1:]...)
	startProcess(t, command)
	server.PID = command.Process.Pid
}

// listServers returns the controller members, and then the nodes.
func (r *rollout) listServers() []process {
	return slices.AppendSeq(slices.Clone(r.controllers), maps.Values(r.nodes))
}

// restartServer follows docs/operations/upgrades.md to run server with binary.
func (r *rollout) restartServer(t *testing.T, server *process, binary string) {
	time.Sleep(500 * time.Millisecond) // Each combination of versions serves requests.
	requireSuccess(t, r.runCurrentCommand(t, nil, "safe-to-stop", "--wait", server.ID))
	fmt.Fprintf(&r.faultLog, "%[1]d begin\n%[1]d onset restart:%[2]s\n", time.Now().UnixNano(), server.ID)
	stopServer(t, *server)
	startServer(t, server, binary)
	waitUntilSuccess(t, func() error {
		if status, err := fetchStatus(t, nil, "http://"+server.HTTPAddress+"/readyz", nil); status != http.StatusOK {
			return errors.Join(fmt.Errorf("/readyz of %s: status %d, expected 200", server.ID, status), err)
		}
		return nil
	})
	r.waitUntilHealthy(t)
	fmt.Fprintf(&r.faultLog, "%[1]d recovery restart:%[2]s\n%[1]d end\n", time.Now().UnixNano(), server.ID)
}

func (r *rollout) checkClusterVersion(t *testing.T, expected int) error {
	var status struct {
		ClusterVersion int `json:"cluster_version"`
	}
	if err := r.runCurrentCommand(t, &status, "status"); err != nil || status.ClusterVersion == expected {
		return err
	}
	return fmt.Errorf("cluster_version %d, expected %d", status.ClusterVersion, expected)
}

// recordClients runs the recorder of clients until action returns, and returns its trace.
func (r *rollout) recordClients(t *testing.T, clients programs, action func()) *trace.Trace {
	tracePath := filepath.Join(t.TempDir(), "trace")
	recorder := exec.CommandContext(t.Context(), clients.getPath("audit"),
		"record", tracePath, "--epochkv", clients.getPath("epochkv"), "--workers=6", "--interval=10ms", "--operator")
	for _, node := range r.nodes {
		recorder.Args = append(recorder.Args, "--nodes", node.ID+"="+node.Address+"="+node.HTTPAddress)
	}
	for _, member := range r.controllers {
		recorder.Args = append(recorder.Args, "--controllers", member.Address)
	}
	recorder.Stderr = os.Stderr
	requireSuccess(t, recorder.Start())
	action()
	requireSuccess(t, errors.Join(recorder.Process.Signal(os.Interrupt), recorder.Wait()))
	content, err := os.ReadFile(tracePath)
	requireSuccess(t, err)
	recorded, err := trace.Read(bytes.NewReader(content))
	requireSuccess(t, err)
	return recorded
}

func (r *rollout) checkTrace(t *testing.T, recorded *trace.Trace) {
	episodes, err := trace.ReadEpisodes(&r.faultLog, recorded.Header.Start)
	requireSuccess(t, err)
	for _, violation := range checker.Check(recorded, episodes).Violations {
		t.Errorf("%s: %s", violation.Rule, violation.Detail)
	}
	t.Logf("%d operations during %d restarts", len(recorded.Operations), len(episodes))
}

var runsUpgradeTest = flag.Bool("upgrade", false, "also run the upgrade test, whose builds of the releases take minutes on 2 cores")

func TestRollingUpgradeAndDowngradeFailNoRequest(t *testing.T) {
	if !*runsUpgradeTest {
		t.Skip("needs -upgrade")
	}
	t.Setenv("EPOCHKV_UNSAFE_VOLATILE_STORAGE", "true") // An earlier "dev" does not pass that flag.
	previous, current := buildRelease(t, previousClusterVersion), programs{"..", t.TempDir(), currentClusterVersion}
	requireSuccess(t, os.Symlink(os.Getenv("EPOCHKV"), current.getPath("epochkv")))
	// The previous recorder has its own native client, of protocol version 2, for its requests under old epochs.
	runProgram(t, "sed", "-i", "s/ProtocolVersion: 2/ProtocolVersion: 3/", filepath.Join(previous.source, "audit", "access", "native.go"))
	for _, release := range []programs{previous, current} {
		release.build(t, "./audit", "./audit/"+mainJobDirectory)
	}
	t.Run("main job", func(t *testing.T) { testMainJob(t, previous, current) })
	t.Run("recorded clients", func(t *testing.T) { testRecordedClients(t, previous, current) })
	t.Run("snapshots", func(t *testing.T) { testSnapshotsBetweenVersions(t, previous, current) })
	next := previous
	for clusterVersion := previousClusterVersion - 1; clusterVersion >= 1; clusterVersion-- {
		old := buildRelease(t, clusterVersion)
		t.Run(fmt.Sprint("migration from version ", clusterVersion), func(t *testing.T) { testMigration(t, old, next, current) })
		if clusterVersion == previousClusterVersion-1 {
			t.Run("through the previous release", func(t *testing.T) { testUpgradeThroughPreviousRelease(t, old, previous, current) })
		}
		next = old
	}
}

func requireInstalledSnapshot(t *testing.T, node process) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+node.HTTPAddress+"/metrics", nil)
	requireSuccess(t, err)
	waitUntilSuccess(t, func() error {
		response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
		requireSuccess(t, err)
		defer response.Body.Close()
		metrics, err := io.ReadAll(response.Body)
		if !regexp.MustCompile(`\nepochkv_snapshots_installed_total [1-9]`).Match(metrics) {
			return errors.Join(fmt.Errorf("node %s has installed no snapshot", node.ID), err)
		}
		return nil
	})
}

// testSnapshotsBetweenVersions moves a partition of many chunks from a released node to a current one, and on to a
// released one. Each receiver then serves all values.
func testSnapshotsBetweenVersions(t *testing.T, release, current programs) {
	const keyCount = 256
	r := &rollout{cluster: startCustomCluster(t, release.getPath("epochkv"), nil, "--nodes=5", "--racks=5", "--partitions=1")}
	store := r.openClient(t, nil)
	buildValue := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, 32<<10) }
	for index := range keyCount {
		_, err := store.Put(t.Context(), strconv.Itoa(index), buildValue(index))
		requireSuccess(t, err)
	}
	partition, _ := r.locateKey(t, "0")
	receivers := slices.DeleteFunc(slices.Collect(maps.Values(r.nodes)), func(node process) bool {
		return slices.Contains(partition.Members, node.ID)
	})
	r.restartServer(t, &receivers[0], current.getPath("epochkv"))
	for _, receiver := range receivers {
		requireSuccess(t, r.runCurrentCommand(t, nil, "partition", "move", partition.ID, "--to", receiver.ID))
		requireInstalledSnapshot(t, receiver)
		for index := range keyCount {
			if read, err := store.Get(t.Context(), strconv.Itoa(index)); !bytes.Equal(read.Value, buildValue(index)) {
				t.Fatalf("key %d on %s: %d bytes and error %v, expected the written value", index, receiver.ID, len(read.Value), err)
			}
		}
	}
}

// upgradeWithRollback upgrades all servers but one, rolls them back, and then upgrades all.
func (r *rollout) upgradeWithRollback(t *testing.T, servers []process, previous, current programs) {
	allButLast := servers[:len(servers)-1]
	r.restartServers(t, allButLast, current)
	requireSuccess(t, r.checkClusterVersion(t, previous.clusterVersion))
	for index := range slices.Backward(allButLast) {
		r.restartServer(t, &servers[index], previous.getPath("epochkv"))
	}
	r.restartServers(t, servers, current)
	waitUntilSuccess(t, func() error { return r.checkClusterVersion(t, current.clusterVersion) })
}

func (r *rollout) restartServers(t *testing.T, servers []process, release programs) {
	for index := range servers {
		r.restartServer(t, &servers[index], release.getPath("epochkv"))
	}
}

// startMainJob starts a program of mainJobDirectory. The returned function ends it, and requires that no call has failed.
func startMainJob(t *testing.T, command *exec.Cmd) (finish func()) {
	var output bytes.Buffer
	command.Stdout, command.Stderr = &output, &output
	input, err := command.StdinPipe()
	requireSuccess(t, errors.Join(err, command.Start()))
	return func() {
		input.Close()
		err := command.Wait()
		renewalCount, _ := strconv.Atoi(strings.TrimSpace(output.String()))
		if t.Logf("%v: %d renewals and reads", command, renewalCount); err != nil || renewalCount == 0 {
			t.Errorf("%v: error %v and output %s", command, err, &output)
		}
	}
}

// newPythonCommand returns the interpreter with the Python package of release.
func newPythonCommand(t *testing.T, release programs, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), cmp.Or(os.Getenv("PYTHON"), "python3"), arguments...)
	command.Env = append(os.Environ(), "PYTHONPATH="+filepath.Join(release.source, "python", "src"))
	return command
}

// testMainJob upgrades with default flags, under the previous Go and Python clients and the current Go client.
func testMainJob(t *testing.T, previous, current programs) {
	r := &rollout{cluster: startCustomCluster(t, previous.getPath("epochkv"), nil, "--nodes=4")}
	defer startMainJob(t, newPythonCommand(t, previous, filepath.Join(mainJobDirectory, "main.py"), strings.Join(r.Endpoints, ",")))()
	for _, release := range []programs{previous, current} {
		defer startMainJob(t, exec.CommandContext(t.Context(), release.getPath("mainjob"), strings.Join(r.Endpoints, ",")))()
	}
	servers := r.listServers()
	r.upgradeWithRollback(t, servers, previous, current)
	r.restartServers(t, servers, current) // Each reads files that hold both formats.
}

// testRecordedClients upgrades under every interface of the previous release.
func testRecordedClients(t *testing.T, previous, current programs) {
	r := &rollout{cluster: startCustomCluster(t, previous.getPath("epochkv"), nil, "--nodes=4")}
	servers := r.listServers()
	r.checkTrace(t, r.recordClients(t, previous, func() { r.upgradeWithRollback(t, servers, previous, current) }))
	for _, clients := range []programs{previous, current} {
		r.checkTrace(t, r.recordClients(t, clients, func() { r.restartServers(t, servers, current) }))
	}
	for _, server := range []process{servers[0], servers[len(servers)-1]} {
		stopServer(t, server)
		// A rejection of the log precedes any write, and has exit status 6, at which systemd does not restart the server.
		requireServerExit(t, server, previous, fmt.Sprint("log has a newer format: version ", current.clusterVersion))
	}
}

// requireServerExit runs server with the binary of release, and requires that it ends for good with reason.
func requireServerExit(t *testing.T, server process, release programs, reason string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	command := exec.CommandContext(ctx, release.getPath("epochkv"), server.Command[1:]...)
	output, _ := command.CombinedOutput()
	if exitCode := command.ProcessState.ExitCode(); exitCode <= 0 || !bytes.Contains(output, []byte(reason)) {
		t.Errorf("%s with the binary of version %d: exit code %d and output %s, expected an exit with %q",
			server.ID, release.clusterVersion, exitCode, output, reason)
	}
}
