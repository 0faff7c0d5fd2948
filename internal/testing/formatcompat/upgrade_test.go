package formatcompat

import (
	"archive/zip"
	"encoding/binary"
	"encoding/json"
	"hash/crc32"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/epochkvtest"
	"github.com/epochkv/epochkv/internal/backup"
	"github.com/epochkv/epochkv/internal/ids"
)

const (
	snapshotPattern = "*snapshot*"
	logPattern      = "wal-*"
)

func listFixtures() []string {
	return []string{version1Fixture, "format-2", "format-3", version4Fixture}
}

// extractFixture returns a copy of the fixture's directory, and the records that its cluster held.
func extractFixture(t *testing.T, name string) (directory string, records []client.Record) {
	t.Helper()
	archive, err := zip.OpenReader(filepath.Join("testdata", name+".zip"))
	check(t, err)
	defer archive.Close()
	directory = t.TempDir()
	check(t, os.CopyFS(directory, archive))
	readJSON(t, filepath.Join(directory, recordsFile), &records)
	return directory, records
}

func readJSON(t *testing.T, path string, destination any) {
	content, err := os.ReadFile(path)
	check(t, err)
	check(t, json.Unmarshal(content, destination))
}

func encodeJSON(t *testing.T, value any) []byte {
	content, err := json.Marshal(value)
	check(t, err)
	return content
}

func TestStoredClustersOpenWhole(t *testing.T) {
	for _, name := range listFixtures() {
		directory, expected := extractFixture(t, name)
		c := newCluster(t, directory)
		if name == version4Fixture {
			c.enableTLSAndZones()
		}
		c.start(false)
		if records := listRecords(t, c.client); !reflect.DeepEqual(records, expected) {
			t.Errorf("%s: records %v, expected %v", name, records, expected)
		}
		if name != version1Fixture {
			c.checkVersion2Forms()
		}
		if name == version4Fixture {
			c.checkVersion4Forms()
		}
		for _, generation := range listGenerations() {
			stored := c.execute(client.OpGet(generation + "/idempotent"))
			if repeated := c.execute(newIdempotentPut(generation)); repeated.Version != stored.Version {
				t.Errorf("%s: the repeated put of %q has version %d, expected %d", name, stored.Key, repeated.Version, stored.Version)
			}
			lease := c.execute(client.OpGet(generation + "/lock"))
			c.execute(client.OpRelease(lease.Key, lease.Token))
			if next := c.execute(client.OpGet(lease.Key)); next.Holder != "waiter" || next.Token <= lease.Version {
				t.Errorf("%s: lock %+v after its release, expected the waiter with a token above %d", name, next.Record, lease.Version)
			}
		}
		// A repair from the other copies would hide a file that was misread.
		if c.stop(); strings.Contains(c.log.String(), "damage") {
			t.Errorf("%s: a process has found damage", name)
		}
	}
}

func TestStoredBackupsRestoreWhole(t *testing.T) {
	for _, name := range listFixtures() {
		directory, expected := extractFixture(t, name)
		file, err := backup.Open(filepath.Join(directory, backupFile))
		check(t, err)
		defer file.Close()
		store := epochkvtest.Start(t).Client
		check(t, file.Restore(t.Context(), store, ids.GetVersionFloor(file.StartedAt)))
		if name != version1Fixture {
			checkFences(t, store)
		}
		if name == version4Fixture {
			expected = getRestoredRecords(expected)
			checkRestoredNamespace(t, store, directory)
		}
		records := listRecords(t, store)
		for index := range min(len(records), len(expected)) {
			if records[index].Version > expected[index].Version {
				expected[index].Version, expected[index].Token = records[index].Version, min(expected[index].Token, 1)*records[index].Version
			} else {
				t.Errorf("%s: %q has version %d, expected one above %d", name, records[index].Key, records[index].Version, expected[index].Version)
			}
		}
		if !reflect.DeepEqual(records, expected) {
			t.Errorf("%s: records %v, expected %v", name, records, expected)
		}
	}
}

const newerVersion = 200

func putChecksum(destination, data []byte) {
	binary.LittleEndian.PutUint32(destination, crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)))
}

// markSnapshotNewer and markSegmentNewer rely only on the header fields that every format version keeps.
func markSnapshotNewer(content []byte) {
	content[4] = newerVersion
	putChecksum(content[8:], content[:8])
}

func markSegmentNewer(content []byte) {
	const headerBytes = 44
	content[4] = newerVersion
	putChecksum(content, content[4:headerBytes+binary.LittleEndian.Uint64(content[12:])])
}

func readFiles(t *testing.T, directory, pattern string) map[string]string {
	contents := map[string]string{}
	for _, path := range listFiles(t, directory, pattern) {
		content, err := os.ReadFile(path)
		check(t, err)
		contents[path] = string(content)
	}
	return contents
}

func TestNewerFormatsAreRejected(t *testing.T) {
	for _, process := range []string{controllerName, "n1"} {
		for pattern, markNewer := range map[string]func([]byte){snapshotPattern: markSnapshotNewer, logPattern: markSegmentNewer} {
			root, _ := extractFixture(t, listFixtures()[0])
			directory := filepath.Join(root, process)
			for path, text := range readFiles(t, directory, pattern) {
				content := []byte(text)
				markNewer(content)
				check(t, os.WriteFile(path, content, 0o600))
			}
			before := readFiles(t, directory, pattern)
			_, err := newCluster(t, root).startProcess(process)
			if expected := "version 200, but this release reads up to version"; err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("%s with newer %s: error %v, expected %q", process, pattern, err, expected)
			}
			if !maps.Equal(readFiles(t, directory, pattern), before) {
				t.Errorf("%s has changed the newer files %s", process, pattern)
			}
		}
	}
}

func listFiles(t *testing.T, directory, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	check(t, err)
	return paths
}
