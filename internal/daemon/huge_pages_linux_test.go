package daemon

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"unsafe"
)

// getMappingFlags returns the VmFlags of the mapping that contains address.
func getMappingFlags(t *testing.T, address uintptr) string {
	t.Helper()
	mappings, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	containsAddress := false
	for line := range strings.Lines(string(mappings)) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err == nil {
			containsAddress = start <= address && address < end
		} else if flags, isFound := strings.CutPrefix(line, "VmFlags:"); isFound && containsAddress {
			return flags
		}
	}
	return ""
}

func TestHeapGrowsInHugePagesThatAreNotResidentBeforehand(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	getPeakKiB := func() int64 { return readInteger(os.DirFS("/"), "proc/self/status", "VmHWM:") }
	previousPeakKiB := getPeakKiB()
	adviseHugePages()
	if growthKiB := getPeakKiB() - previousPeakKiB; growthKiB > 64<<10 {
		t.Errorf("the peak RSS has grown by %d KiB", growthKiB)
	}
	// The runtime first reuses the addresses that earlier tests have freed.
	var blocks [][]byte
	for range 32 {
		block := make([]byte, 32<<20)
		if blocks = append(blocks, block); strings.Contains(getMappingFlags(t, uintptr(unsafe.Pointer(&block[0]))), " hg") {
			return
		}
	}
	t.Errorf("none of %d blocks lies in a mapping with huge pages", len(blocks))
}
