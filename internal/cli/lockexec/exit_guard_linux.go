package lockexec

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// minScanInterval separates the scans for descendants that the start filter has not reported.
	minScanInterval = 100 * time.Millisecond
	// scanCostDivisor limits the scans to this fraction of a core.
	scanCostDivisor = 50
)

// exitGuard makes the kernel kill the supervisor's descendants when the supervisor exits, however it does.
type exitGuard struct {
	warnings *warningQueue
	// isNested is true if the outermost supervisor guards the same processes. This guard then omits those beyond one
	// descriptor table, so that each nested lock need not reserve threads for more.
	isNested bool
	// hasEnded is true once all descendants are due for SIGKILL.
	hasEnded atomic.Bool
	// nestedExits is an epoll instance with the pidfd of each nested lock's supervisor. It is open in each table.
	nestedExits int

	mutex  sync.Mutex
	tables *descriptorTables
	// descendants includes the processes of nested locks.
	descendants *killSwitch
	isClosed    bool
	// nestedLocks has an entry for each running nested lock, by its ID. nestedCount includes the ended ones.
	nestedLocks map[uint64]nestedLock
	nestedCount uint64
}

// newExitGuard locks the calling goroutine to its thread. That goroutine must outlast the result.
func newExitGuard(isNested bool, warnings *warningQueue) (*exitGuard, error) {
	nestedExits, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	maxAddedCount := maxAddedTableCount
	if isNested {
		maxAddedCount = 0
	}
	tables, err := newDescriptorTables(maxAddedCount)
	if err != nil {
		return nil, err
	}
	descendants, err := newKillSwitch(tables)
	if err != nil {
		return nil, err
	}
	return &exitGuard{
		warnings: warnings, isNested: isNested, nestedExits: nestedExits, tables: tables, descendants: descendants, nestedLocks: map[uint64]nestedLock{},
	}, nil
}

// startExitGuard guards commandPID, the processes that listener reports unless it is noListener, and those that periodic scans find.
//
// The main goroutine must call it, and gets its own descriptor table. /proc/PID/fd shows that table, so a process that opens
// those files triggers no killSwitch. The main goroutine may then use only killAll and close, and may share no new descriptor.
func startExitGuard(commandPID, listener int, isNested bool, warnings *warningQueue) (guard *exitGuard, _ error) {
	if !isNested {
		reserveThreads(baseThreadCount + countAddedTables())
	}
	_ = unshareDescriptorTable() // Before Linux 5.9, the pipes stay visible.
	result := make(chan error)
	go func() {
		var err error
		if guard, err = newExitGuard(isNested, warnings); err != nil {
			result <- err
			return
		}
		guard.addProcess(commandPID)
		if listener != noListener {
			go guard.serveNotifications(listener)
		}
		result <- nil
		guard.scanPeriodically()
	}()
	err := <-result
	return guard, err
}

// killAll kills the guarded processes, and each one that is found later. It must not wait for g.mutex, whose holder
// may be waiting for the CPU.
func (g *exitGuard) killAll() {
	g.hasEnded.Store(true)
	g.descendants.trigger()
}

// close only shortens this process's exit. It must follow killAll.
func (g *exitGuard) close() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isClosed = true
	var closing sync.WaitGroup
	closing.Go(g.descendants.close) // The main thread lacks the descriptors.
	closing.Wait()
}

func (g *exitGuard) scanPeriodically() {
	runtime.LockOSThread() // The thread's CPU time excludes the waits on a busy machine.
	for interval := minScanInterval; ; {
		time.Sleep(interval)
		start := readThreadCPUTime()
		g.removeExited()
		g.scanDescendants(addPauses(newChildLister()))
		interval = max(minScanInterval, scanCostDivisor*(readThreadCPUTime()-start))
	}
}

func (g *exitGuard) scanDescendants(listChildren func(pid int) []int) {
	ancestry := ancestryCache{}
	for pids := listChildren(os.Getpid()); len(pids) > 0; pids = pids[1:] {
		if ancestry.isDescendant(pids[0]) {
			g.addVerifiedProcess(pids[0], ancestry.isDescendant)
			pids = append(pids, listChildren(pids[0])...)
		}
	}
}

func readThreadCPUTime() time.Duration {
	var elapsed unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &elapsed) // It fails only for a wrong clock.
	return time.Duration(elapsed.Nano())
}

func (g *exitGuard) removeExited() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.descendants.removeExited()
	for _, nested := range g.nestedLocks {
		nested.descendants.removeExited()
	}
}

// addProcess guards pid, and kills it if a lock that it runs under has ended.
func (g *exitGuard) addProcess(pid int) {
	g.addVerifiedProcess(pid, func(int) bool { return true })
}

// addVerifiedProcess is addProcess, undone unless isDescendant accepts pid afterward. F_SETOWN takes no pidfd, so
// only a later check shows which process it has bound.
func (g *exitGuard) addVerifiedProcess(pid int, isDescendant func(pid int) bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isClosed {
		return
	}
	err := errors.Join(g.descendants.addProcess(pid), g.addToNestedLock(pid))
	if !isDescendant(pid) {
		g.descendants.unbindProcess(pid)
		for _, nested := range g.nestedLocks {
			nested.descendants.unbindProcess(pid)
		}
	} else if err != nil && !g.isNested && !errors.Is(err, syscall.ESRCH) {
		g.warnings.add(unguardedWarning, fmt.Sprintf("process %d would survive if both lock and its supervisor were killed: %v", pid, err))
	}
	if g.hasEnded.Load() {
		g.descendants.trigger()
	}
}
