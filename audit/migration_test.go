package main

import (
	"bytes"
	"hash/crc32"
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
)

func hashFiles(t *testing.T, directory string) map[string]uint32 {
	entries, err := os.ReadDir(directory)
	requireSuccess(t, err)
	hashes := map[string]uint32{}
	for _, entry := range entries {
		content, err := os.ReadFile(filepath.Join(directory, entry.Name()))
		requireSuccess(t, err)
		hashes[entry.Name()] = crc32.ChecksumIEEE(content)
	}
	delete(hashes, "LOCK") // It holds the ID of the last process.
	return hashes
}

// requireRollingUpgradeFails runs the current binary for a controller member and for a node, and then release again.
func (r *rollout) requireRollingUpgradeFails(t *testing.T, servers []process, release, current programs) {
	for _, server := range []*process{&servers[0], &servers[len(servers)-1]} {
		stopServer(t, *server)
		before := hashFiles(t, server.DataDirectory)
		requireServerExit(t, *server, current, "stop every node and controller member")
		if after := hashFiles(t, server.DataDirectory); !maps.Equal(after, before) {
			t.Errorf("%s has the files %v after the rejected upgrade, expected %v", server.ID, after, before)
		}
		startServer(t, server, release.getPath("epochkv"))
		r.waitUntilHealthy(t)
	}
}

// testMigration upgrades a cluster of old, a release before the previous one. That needs a stop of all processes.
// next is the release after old.
func testMigration(t *testing.T, old, next, current programs) {
	const keyCount = 20
	r := &rollout{cluster: startCustomCluster(t, old.getPath("epochkv"), nil)}
	for index := range keyCount {
		requireSuccess(t, r.Run(t.Context(), nil, "put", strconv.Itoa(index), "value"))
	}
	servers := r.listServers()
	r.requireRollingUpgradeFails(t, servers, old, current)
	// The next release does not help while the cluster version has not risen.
	for index := range r.controllers {
		stopServer(t, servers[index])
		startServer(t, &servers[index], next.getPath("epochkv"))
		r.waitUntilHealthy(t)
	}
	r.requireRollingUpgradeFails(t, servers, old, current)

	for _, server := range servers {
		killServer(t, server, syscall.SIGKILL)
	}
	for index := range servers {
		startServer(t, &servers[index], current.getPath("epochkv"))
	}
	waitUntilSuccess(t, func() error { return r.checkClusterVersion(t, current.clusterVersion) })
	store := r.openClient(t, nil)
	for index := range keyCount {
		if read, err := store.Get(t.Context(), strconv.Itoa(index)); string(read.Value) != "value" {
			t.Errorf("key %d: value %q and error %v, expected the written value", index, read.Value, err)
		}
	}

	node := servers[len(servers)-1]
	r.requireRejection(t, "upgrade the program", "status")
	r.requireRejection(t, "upgrade the program", "put", "key", "value")
	if old.clusterVersion == 3 {
		requirePythonRejection(t, old, node.HTTPAddress)
	}
	stopServer(t, node)
	requireSuccess(t, os.RemoveAll(node.DataDirectory))
	requireServerExit(t, node, old, "upgrade it")
}

// requirePythonRejection requires that the node at httpAddress tells the Python package of release to upgrade.
func requirePythonRejection(t *testing.T, release programs, httpAddress string) {
	output, err := newPythonCommand(t, release, "-c", "import epochkv, sys; epochkv.Client(sys.argv[1]).put('key', b'value')", httpAddress).CombinedOutput()
	if err == nil || !bytes.Contains(output, []byte("upgrade the Python package")) {
		t.Errorf("a put by the earlier Python package: error %v and output %s, expected a rejection that names the upgrade", err, output)
	}
}

// testUpgradeThroughPreviousRelease upgrades a cluster of old in two rolling upgrades. Its logs start below the previous cluster version.
func testUpgradeThroughPreviousRelease(t *testing.T, old, previous, current programs) {
	r := &rollout{cluster: startCustomCluster(t, old.getPath("epochkv"), nil)}
	requireSuccess(t, r.Run(t.Context(), nil, "put", "key", "value"))
	servers := r.listServers()
	r.Binary = previous.getPath("epochkv")
	for index := range servers {
		stopServer(t, servers[index])
		startServer(t, &servers[index], r.Binary)
		r.waitUntilHealthy(t)
	}
	waitUntilSuccess(t, func() error { return r.checkClusterVersion(t, previous.clusterVersion) })
	r.restartServers(t, servers, current)
	waitUntilSuccess(t, func() error { return r.checkClusterVersion(t, current.clusterVersion) })
	if read, err := r.openClient(t, nil).Get(t.Context(), "key"); string(read.Value) != "value" {
		t.Errorf("value %q and error %v, expected the written value", read.Value, err)
	}
}
