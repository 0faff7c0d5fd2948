package transport

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// yieldIntervalFactor spaces a pinned loop's yields by a multiple of the last one's duration. The kernel charges a
// yield as a whole time slice, so a thread that never sleeps would otherwise get nearly all of the core.
const yieldIntervalFactor = 2

// ListCores returns the cores that the calling thread may use, or nil if they are unknown.
func ListCores() []int {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil {
		return nil
	}
	cores := make([]int, 0, allowed.Count())
	for core := 0; len(cores) < cap(cores); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// pinning binds the calling goroutine to one core. The zero value is not bound.
type pinning struct {
	isPinned    bool
	previous    unix.CPUSet
	nextYieldAt time.Time
}

// moveTo ends the binding, and then binds to core unless that is AnyCore or the kernel refuses it.
func (p *pinning) moveTo(core int) {
	if p.isPinned {
		_ = unix.SchedSetaffinity(0, &p.previous)
		runtime.UnlockOSThread()
	}
	if p.isPinned = false; core == AnyCore {
		return
	}
	var only unix.CPUSet
	only.Set(core)
	runtime.LockOSThread()
	if p.isPinned = unix.SchedGetaffinity(0, &p.previous) == nil && unix.SchedSetaffinity(0, &only) == nil; !p.isPinned {
		runtime.UnlockOSThread()
	}
}

// yield runs the threads that wait for a pinned loop's core, such as the log's writer, before the time slice ends.
func (p *pinning) yield() {
	if !p.isPinned {
		return
	}
	if start := time.Now(); start.After(p.nextYieldAt) {
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
		p.nextYieldAt = start.Add((1 + yieldIntervalFactor) * time.Since(start))
	}
}
