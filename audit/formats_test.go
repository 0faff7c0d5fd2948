package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
)

const laterVersion = 77

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// hasBothVersions reports whether message names laterVersion, and then highestVersion.
func hasBothVersions(message string, highestVersion int) bool {
	return regexp.MustCompile(fmt.Sprintf(`version %d\b.*\s%d\b`, laterVersion, highestVersion)).MatchString(message)
}

// raiseLogVersion rewrites the first frame of a segment, as docs/internals/storage.md describes it.
func raiseLogVersion(content []byte) {
	const headerBytes = 44
	binary.LittleEndian.PutUint32(content[4:], laterVersion)
	binary.LittleEndian.PutUint32(content, crc32.Checksum(content[4:headerBytes+binary.LittleEndian.Uint64(content[12:])], castagnoli))
}

func raiseSnapshotVersion(content []byte) {
	binary.LittleEndian.PutUint32(content[4:], laterVersion)
	binary.LittleEndian.PutUint32(content[8:], crc32.Checksum(content[:8], castagnoli))
}

func raiseBackupVersion(content []byte) {
	binary.LittleEndian.PutUint32(content[4:], laterVersion)
	checksum := sha256.Sum256(content[:len(content)-sha256.Size])
	copy(content[len(content)-sha256.Size:], checksum[:])
}

// editFirstFile applies edit to the first file that matches pattern, and returns its name and new content.
func editFirstFile(t *testing.T, pattern string, edit func(content []byte)) (string, []byte) {
	files, err := filepath.Glob(pattern)
	if len(files) == 0 {
		t.Fatalf("no file matches %s, error %v", pattern, err)
	}
	content, err := os.ReadFile(files[0])
	requireSuccess(t, err)
	edit(content)
	requireSuccess(t, os.WriteFile(files[0], content, 0o600))
	return files[0], content
}

func TestServerLeavesALaterFormatUnchanged(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--nodes=4", "--racks=4", "--partitions=1")
	requireSuccess(t, c.Run(t.Context(), nil, "put", "key", "value"))
	partition, replicas := c.locateKey(t, "key")
	others := maps.Clone(c.nodes)
	for _, member := range partition.Members {
		delete(others, member)
	}
	var receiver process
	for _, receiver = range others {
		requireSuccess(t, c.Run(t.Context(), nil, "partition", "move", partition.ID, "--to", receiver.ID)) // It installs a snapshot.
	}
	for _, test := range []struct {
		server         process
		pattern        string
		edit           func([]byte)
		highestVersion int
	}{
		{c.nodes[replicas[0]], "wal-*", raiseLogVersion, 5},
		{receiver, "snapshot-*", raiseSnapshotVersion, 1},
		{c.controllers[0], "wal-*", raiseLogVersion, 5},
	} {
		stopServer(t, test.server)
		file, before := editFirstFile(t, filepath.Join(test.server.DataDirectory, test.pattern), test.edit)
		output := c.requireExitStatus(t, 6, test.server.Command[1:]...)
		after, err := os.ReadFile(file)
		requireSuccess(t, err)
		if isUnchanged := bytes.Equal(before, after); !isUnchanged || !hasBothVersions(output, test.highestVersion) {
			t.Errorf("%s of %s: output %q and unchanged=%t, expected both versions and no change", test.pattern, test.server.ID, output, isUnchanged)
		}
	}
}

func TestLaterProtocolAndBackupVersionsAreRejected(t *testing.T) {
	t.Parallel()
	ctx, c, file := t.Context(), startCluster(t), filepath.Join(t.TempDir(), "backup")
	for _, server := range []process{c.nodes["n1"], c.controllers[0]} {
		connection := dialNative(t, server.Address, nil, &api.Hello{ProtocolVersion: laterVersion})
		if response, err := connection.readResponse(); err != nil || response.CallId != 0 || !hasBothVersions(response.Message, api.MaxProtocolVersion) {
			t.Fatalf("%s: response {%v}, error %v, expected a rejection with both versions", server.ID, response, err)
		}
		_, err := connection.readResponse()
		requireError(t, "read after the rejection", err, io.EOF)
	}

	for _, arguments := range [][]string{{"put", "key", "value"}, {"backup", file}, {"delete", "key"}} {
		requireSuccess(t, c.Run(ctx, nil, arguments...))
	}
	editFirstFile(t, file, raiseBackupVersion)
	output := c.requireExitStatus(t, 1, "restore", file)
	if list, err := c.openClient(t, nil).List(ctx, "", client.ListOptions{}); err != nil || len(list.Records) > 0 || !hasBothVersions(output, 5) {
		t.Errorf("restore: output %q, records %v, error %v, expected both versions and no record", output, list.Records, err)
	}
}
