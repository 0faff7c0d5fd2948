package vfs

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func hasCachedPage(t *testing.T, path string, pageCount int) bool {
	file, err := os.Open(path)
	requireSuccess(t, err)
	defer file.Close()
	mapping, err := unix.Mmap(int(file.Fd()), 0, pageCount*os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED)
	requireSuccess(t, err)
	states := make([]byte, pageCount)
	_, _, errorNumber := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), uintptr(len(mapping)),
		uintptr(unsafe.Pointer(&states[0])))
	if errorNumber != 0 {
		t.Fatal(errorNumber)
	}
	requireSuccess(t, unix.Munmap(mapping))
	return slices.ContainsFunc(states, func(state byte) bool { return state&1 != 0 })
}

// A page whose write has failed stays in the cache as a clean one, and a file system without direct I/O would return it.
func TestOpenDirectLeavesNoCachedPage(t *testing.T) {
	const pageCount = 4
	path := t.TempDir()
	if IsVolatile(path) {
		t.Skipf("%s has no storage besides the page cache", path)
	}
	directory, err := OpenDirectory(path)
	requireSuccess(t, err)
	defer directory.Close()
	file, err := directory.Create("log")
	requireSuccess(t, err)
	defer file.Close()
	_, err = SyncOnWrite(file).WriteAt(make([]byte, pageCount*os.Getpagesize()), 0)
	requireSuccess(t, err)

	direct, err := directory.OpenDirect("log")
	requireSuccess(t, err)
	defer direct.Close()
	if hasCachedPage(t, filepath.Join(path, "log"), pageCount) {
		t.Error("a page is cached after OpenDirect, expected none")
	}
}

// A sync has no effect that a process can see, but it needs the directory to be opened.
func TestOpenDirectorySyncsTheAncestorsOfAnExistingDirectory(t *testing.T) {
	ancestor := t.TempDir()
	path := filepath.Join(ancestor, "parent", "data")
	requireSuccess(t, os.MkdirAll(path, 0o700))
	watcher, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	requireSuccess(t, err)
	defer unix.Close(watcher)
	_, err = unix.InotifyAddWatch(watcher, ancestor, unix.IN_OPEN)
	requireSuccess(t, err)

	directory, err := OpenDirectory(path)
	requireSuccess(t, err)
	defer directory.Close()
	if _, err := unix.Read(watcher, make([]byte, 4096)); err != nil {
		t.Errorf("reading the events of %s: %v, expected an open", ancestor, err)
	}
}
