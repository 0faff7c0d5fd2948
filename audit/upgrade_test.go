package main

import (
	"bytes"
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

// releaseCommits holds the releases from which a cluster can be upgraded, by their highest cluster version.
var releaseCommits = map[int]string{
	1: "c0cf13ac2f9d17d7762d6a78d57e8dd94305088d", // 0.1.0
	2: "af0bca72448f4b273a76ecdcae65be66c8e2662c", // 0.2.0
}

const currentClusterVersion = 3

func runProgram(t *testing.T, program string, arguments ...string) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), program, arguments...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s %q: %v\n%s", program, arguments, err, output)
	}
}

// programs holds the paths of one version's binaries. Its audit program contains that version's Go client.
type programs struct {
	epochkv, audit string
	clusterVersion int
}

func buildRelease(t *testing.T, clusterVersion int) programs {
	releaseCommit := releaseCommits[clusterVersion]
	if exec.Command("git", "cat-file", "-e", releaseCommit).Run() != nil && os.Getenv("CI") == "" {
		t.Skipf("needs a clone that has commit %s", releaseCommit)
	}
	source, output := t.TempDir(), t.TempDir()
	archive := filepath.Join(output, "source.tar")
	runProgram(t, "git", "-C", "..", "archive", "--output", archive, releaseCommit)
	runProgram(t, "tar", "-xf", archive, "-C", source)
	// -trimpath lets a later run use the build cache from another temporary directory.
	runProgram(t, "go", "build", "-C", source, "-trimpath", "-pgo=off", "-o", output, "./cmd/epochkv", "./audit")
	return programs{filepath.Join(output, "epochkv"), filepath.Join(output, "audit"), clusterVersion}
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

// restartServer follows docs/operations/upgrades.md to run server with binary.
func (r *rollout) restartServer(t *testing.T, server *process, binary string) {
	time.Sleep(500 * time.Millisecond) // Each combination of versions serves requests.
	requireSuccess(t, r.runCurrentCommand(t, nil, "safe-to-stop", "--wait", server.ID))
	fmt.Fprintf(&r.faultLog, "%[1]d begin\n%[1]d onset restart:%[2]s\n", time.Now().UnixNano(), server.ID)
	stopServer(t, *server)
	command := exec.CommandContext(t.Context(), binary, server.Command[1:]...)
	startProcess(t, command)
	server.PID = command.Process.Pid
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
	recorder := exec.CommandContext(t.Context(), clients.audit,
		"record", tracePath, "--epochkv", clients.epochkv, "--workers=6", "--interval=10ms", "--operator")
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

// rulesAfterRelease are the checker's rules that hold only from cluster version 2 on.
var rulesAfterRelease = []string{"handoff-version", "repeated-validity"}

func (r *rollout) checkTrace(t *testing.T, recorded *trace.Trace, ignoredRules ...string) {
	episodes, err := trace.ReadEpisodes(&r.faultLog, recorded.Header.Start)
	requireSuccess(t, err)
	for _, violation := range checker.Check(recorded, episodes).Violations {
		if !slices.Contains(ignoredRules, violation.Rule) {
			t.Errorf("%s: %s", violation.Rule, violation.Detail)
		}
	}
	t.Logf("%d operations during %d restarts", len(recorded.Operations), len(episodes))
}

var runsUpgradeTest = flag.Bool("upgrade", false, "also run the upgrade test, whose builds of the releases take minutes on 2 cores")

func TestRollingUpgradeAndDowngradeFailNoRequest(t *testing.T) {
	if !*runsUpgradeTest {
		t.Skip("needs -upgrade")
	}
	t.Setenv("EPOCHKV_UNSAFE_VOLATILE_STORAGE", "true") // The release's "dev" does not pass that flag.
	current := programs{os.Getenv("EPOCHKV"), filepath.Join(t.TempDir(), "audit"), currentClusterVersion}
	runProgram(t, "go", "build", "-o", current.audit, ".")
	for _, clusterVersion := range slices.Sorted(maps.Keys(releaseCommits)) {
		t.Run(fmt.Sprint("from version ", clusterVersion), func(t *testing.T) {
			release := buildRelease(t, clusterVersion)
			t.Run("released clients", func(t *testing.T) { testRollingUpgrade(t, release, current, release) })
			t.Run("current clients", func(t *testing.T) { testRollingUpgrade(t, release, current, current) })
			if clusterVersion == 1 {
				t.Run("awaited restore", func(t *testing.T) { testAwaitedRestoreIsRejected(t, release) })
				t.Run("backup of fences", func(t *testing.T) { testBackupOmitsNoFence(t, release, current) })
			}
			t.Run("snapshots", func(t *testing.T) { testSnapshotsBetweenVersions(t, release, current) })
		})
	}
}

// testAwaitedRestoreIsRejected repeats a cluster's bootstrap with a flag that release would ignore.
func testAwaitedRestoreIsRejected(t *testing.T, release programs) {
	r := &rollout{cluster: startCustomCluster(t, release.epochkv, nil)}
	requireSuccess(t, r.runCurrentCommand(t, nil, "bootstrap", "--partitions=4"))
	err := r.runCurrentCommand(t, nil, "bootstrap", "--partitions=4", "--await-restore")
	if err == nil || !strings.Contains(err.Error(), "too old for --await-restore") {
		t.Errorf("bootstrap --await-restore: error %v, expected a rejection", err)
	}
}

// testBackupOmitsNoFence runs the backup command of a release that knows no fences.
func testBackupOmitsNoFence(t *testing.T, release, current programs) {
	r := &rollout{cluster: startCustomCluster(t, current.epochkv, nil)}
	releasedCommand, path := r.Command, filepath.Join(t.TempDir(), "backup")
	releasedCommand.Binary = release.epochkv
	requireSuccess(t, releasedCommand.Run(t.Context(), nil, "backup", path))
	requireSuccess(t, r.runCurrentCommand(t, nil, "txn", "if-fence", "output", "job", "7", "put", "output", "value"))
	if err := releasedCommand.Run(t.Context(), nil, "backup", path); err == nil || !strings.Contains(err.Error(), "fences") {
		t.Errorf("backup: error %v, expected a rejection that names the fences", err)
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
	r := &rollout{cluster: startCustomCluster(t, release.epochkv, nil, "--nodes=5", "--racks=5", "--partitions=1")}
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
	r.restartServer(t, &receivers[0], current.epochkv)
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

// testRollingUpgrade upgrades all servers but one, rolls them back, and then upgrades all.
func testRollingUpgrade(t *testing.T, release, current, clients programs) {
	r := &rollout{cluster: startCustomCluster(t, release.epochkv, nil, "--nodes=4")}
	servers := slices.AppendSeq(slices.Clone(r.controllers), maps.Values(r.nodes))
	lastIndex := len(servers) - 1
	recorded := r.recordClients(t, clients, func() {
		for index := range lastIndex {
			r.restartServer(t, &servers[index], current.epochkv)
		}
		requireSuccess(t, r.checkClusterVersion(t, release.clusterVersion))
		for index := range slices.Backward(servers[:lastIndex]) {
			r.restartServer(t, &servers[index], release.epochkv)
		}
		for index := range servers {
			r.restartServer(t, &servers[index], current.epochkv)
		}
		waitUntilSuccess(t, func() error { return r.checkClusterVersion(t, current.clusterVersion) })
	})
	if release.clusterVersion == 1 {
		r.checkTrace(t, recorded, rulesAfterRelease...)
	} else {
		r.checkTrace(t, recorded)
	}
	recorded = r.recordClients(t, clients, func() {
		for index := range servers { // Each reads files that hold both formats.
			r.restartServer(t, &servers[index], current.epochkv)
		}
	})
	r.checkTrace(t, recorded)

	for _, server := range []process{servers[0], servers[lastIndex]} {
		stopServer(t, server)
		output, err := exec.CommandContext(t.Context(), release.epochkv, server.Command[1:]...).CombinedOutput()
		if err == nil || !bytes.Contains(output, fmt.Append(nil, "version ", current.clusterVersion)) {
			t.Errorf("%s with the release's binary: error %v and output %q, expected an exit that names version %d",
				server.ID, err, output, current.clusterVersion)
		}
	}
}
