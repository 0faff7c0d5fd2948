package e2e

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/epochkv/epochkv/internal/harness/localcluster"
	"github.com/epochkv/epochkv/internal/storage/vfs"
)

func hashDataFiles(t *testing.T, directory string) map[string][sha256.Size]byte {
	entries, err := os.ReadDir(directory)
	check(t, err)
	hashes := map[string][sha256.Size]byte{}
	for _, entry := range entries {
		content, err := os.ReadFile(filepath.Join(directory, entry.Name()))
		check(t, err)
		hashes[entry.Name()] = sha256.Sum256(content)
	}
	delete(hashes, vfs.LockName)
	return hashes
}

func TestNewerSnapshotIsRejectedBeforeAnyFileChanges(t *testing.T) {
	c := startClusterWithLayout(t, localcluster.Layout{ControllerCount: 1, NodeCount: 3, RackCount: 3, PartitionCount: 1})
	c.put("key", "value")
	directory := c.GetProcess("n1").DataDirectory
	c.Kill("n1")
	check(t, os.RemoveAll(directory))
	c.restart("n1") // An empty node receives a snapshot.
	c.waitUntilReady("n1")
	c.moveKey("key", "n1")
	c.Kill("n1")
	paths, err := filepath.Glob(filepath.Join(directory, "snapshot-*"))
	if len(paths) == 0 {
		t.Fatalf("%s has no snapshot: error %v", directory, err)
	}
	header := binary.LittleEndian.AppendUint32([]byte("EKVS"), 99)
	header = binary.LittleEndian.AppendUint32(header, crc32.Checksum(header, crc32.MakeTable(crc32.Castagnoli)))
	for _, path := range paths {
		content, err := os.ReadFile(path)
		check(t, err)
		copy(content, header)
		check(t, os.WriteFile(path, content, 0o600))
	}

	hashes := hashDataFiles(t, directory)
	expectFailure(t, 6, "99", "", c.getArguments("n1")...)
	if !maps.Equal(hashDataFiles(t, directory), hashes) {
		t.Errorf("the rejected start changed files in %s", directory)
	}
}
