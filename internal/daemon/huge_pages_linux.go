package daemon

import (
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxHugePageBytes bounds the address space that adviseHugePages maps. The runtime needs 1 KiB of memory for each MiB.
const maxHugePageBytes = 4 << 30

// adviseHugePages makes the heap grow in transparent huge pages, which save page faults and TLB misses.
// The runtime has no hook for new mappings, but keeps a freed one and reuses it. See journal/thread-pool.md.
func adviseHugePages() {
	byteCount := int(min(getDefaultMemoryQuota()/2, maxHugePageBytes))
	// A failed allocation would end the process, as it can under a limit on the address space or on committed memory.
	probe, err := unix.Mmap(-1, 0, 2*byteCount, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil || unix.Munmap(probe) != nil {
		return
	}
	var block strings.Builder // Unlike make, Grow never clears the memory, and so does not touch it.
	block.Grow(byteCount)
	block.WriteByte(0)
	_ = unix.Madvise(unsafe.Slice(unsafe.StringData(block.String()), byteCount), unix.MADV_HUGEPAGE) // The heap works without.
	block.Reset()
	debug.FreeOSMemory()
}
