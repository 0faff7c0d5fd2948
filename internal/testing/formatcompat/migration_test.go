package formatcompat

import (
	"errors"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/admin"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/storage/vfs"
	"github.com/epochkv/epochkv/internal/wire"
)

var errCrashed = errors.New("the test has crashed the cluster")

// crashPoint fails the writes of all processes after a number of them. It tears the first one that fails.
type crashPoint struct {
	remainingCount atomic.Int64
	// writerCount is the number of processes that have completed a write.
	writerCount atomic.Int64
}

func (p *crashPoint) hasCrashed() bool { return p.remainingCount.Load() < 0 }

func (p *crashPoint) wrapFS(fs vfs.FS) vfs.FS { return &crashingFS{FS: fs, point: p} }

type crashingFS struct {
	vfs.FS
	point      *crashPoint
	hasWritten atomic.Bool
}

// OpenDirect wraps the log's segments. No other file changes in a migration.
func (f *crashingFS) OpenDirect(name string) (vfs.File, error) {
	file, err := f.FS.OpenDirect(name)
	return crashingFile{file, f}, err
}

type crashingFile struct {
	vfs.File
	fs *crashingFS
}

func (f crashingFile) WriteAt(data []byte, offset int64) (int, error) {
	switch remainingCount := f.fs.point.remainingCount.Add(-1); {
	case remainingCount >= 0:
		if !f.fs.hasWritten.Swap(true) {
			f.fs.point.writerCount.Add(1)
		}
		return f.File.WriteAt(data, offset)
	case remainingCount == -1:
		torn := vfs.AllocateAligned(len(data), f.fs.SectorBytes())
		copy(torn, data[:32])
		_, err := f.File.WriteAt(torn, offset)
		return 0, errors.Join(errCrashed, err)
	default:
		return 0, errCrashed
	}
}

// crashMigration starts a cluster on directory, and stops it after writeCount writes.
// It reports whether every process had written by then, which ends the migration.
func crashMigration(t *testing.T, directory string, writeCount int64) (isComplete bool) {
	c := newCluster(t, directory)
	c.disks = &crashPoint{}
	c.disks.remainingCount.Store(writeCount)
	names := append([]string{controllerName}, listNodeNames()...)
	for _, name := range names {
		if _, err := c.startProcess(name); !errors.Is(err, errCrashed) {
			check(t, err)
		}
	}
	for !c.disks.hasCrashed() {
		check(t, c.ctx.Err())
		time.Sleep(time.Millisecond)
	}
	c.stop()
	return c.disks.writerCount.Load() == int64(len(names))
}

func TestMigrationSurvivesACrashAtEachWrite(t *testing.T) {
	if testing.Short() {
		t.Skip("starts about 40 clusters")
	}
	for writeCount, isComplete := int64(0), false; !isComplete; writeCount++ {
		directory, expected := extractFixture(t, version1Fixture)
		isComplete = crashMigration(t, directory, writeCount)
		c := newCluster(t, directory)
		c.start(false)
		if records := listRecords(t, c.client); !reflect.DeepEqual(records, expected) {
			t.Fatalf("crash after %d writes: records %v, expected %v", writeCount, records, expected)
		}
		c.waitForStatus(func(status *wire.ClusterStatus) bool { return status.ClusterVersion == uint32(ids.MaxClusterVersion) })
		c.stop()
	}
}

func TestMigrationWaitsUntilAnAbsentNodeIsDeclaredLost(t *testing.T) {
	directory, expected := extractFixture(t, "format-2")
	c := newCluster(t, directory)
	before := readFiles(t, directory, "n?/*-*")
	var endpoints []string
	for _, name := range []string{controllerName, "n1", "n2"} {
		address, err := c.startProcess(name)
		check(t, err)
		endpoints = append(endpoints, address)
	}
	c.admin = admin.New(admin.Config{Controllers: endpoints[:1]})
	c.waitForStatus(func(status *wire.ClusterStatus) bool {
		return len(status.Problems) == 1 && strings.HasSuffix(status.Problems[0].Description, "its migration waits for n3")
	})
	if !reflect.DeepEqual(readFiles(t, directory, "n?/*-*"), before) {
		t.Error("a node has changed a file before the migration")
	}
	_, err := c.admin.RemoveNode(c.ctx, &wire.RemoveNodeRequest{Name: "n3", IsLost: true, IsForced: true}, admin.Wait{})
	check(t, err)
	c.connect(endpoints[1:])
	if records := listRecords(t, c.client); !reflect.DeepEqual(records, expected) {
		t.Errorf("records %v, expected %v", records, expected)
	}
}
