package lockexec

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// minScanInterval separates the scans for descendants that the start filter has not reported.
	minScanInterval = 100 * time.Millisecond
	// scanCostDivisor limits the scans to this fraction of a core.
	scanCostDivisor = 50
	// reservedDescriptorCount descriptors stay available for traversals.
	reservedDescriptorCount = 64
)

// exitGuard makes the kernel kill the supervisor's descendants when the supervisor exits, however it does.
//
// Each descendant is the F_SETOWN owner of a socket pair that only the supervisor has open, with O_ASYNC, and SIGKILL as
// F_SETSIG. When either socket closes, the other signals its owner. That changes nothing in the descendant.
type exitGuard struct {
	warn            func(text string)
	maxProcessCount int

	mutex sync.Mutex
	// processes has parents first, so that a killed script cannot react to the death of its child.
	processes      []*guardedProcess
	processesByPID map[int]*guardedProcess
	// hasEnded is true once all descendants are due for SIGKILL.
	hasEnded bool
	// isNestedLockRunning has an entry for each ID that a nested lock has received.
	isNestedLockRunning map[uint64]bool
}

type guardedProcess struct {
	pid     int
	sockets [2]int
	// nestedID is that of the innermost nested lock whose command has started the process, or 0.
	nestedID uint64
}

// startExitGuard guards commandPID, the processes that listener reports unless it is noListener, and those that periodic scans find.
// killAll kills them, and each one that is found later.
func startExitGuard(commandPID, listener int, warn func(text string)) (killAll func()) {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It fails only for a wrong resource.
	g := &exitGuard{
		warn: warn, maxProcessCount: (int(limit.Cur) - reservedDescriptorCount) / 2,
		processesByPID: map[int]*guardedProcess{}, isNestedLockRunning: map[uint64]bool{},
	}
	g.addProcess(commandPID)
	go g.scanPeriodically()
	if listener != noListener {
		go g.serveNotifications(listener)
	}
	return func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.hasEnded = true
		g.killMatching(g.isDue)
	}
}

func (g *exitGuard) scanPeriodically() {
	runtime.LockOSThread() // The thread's CPU time excludes the waits on a busy machine.
	for interval := minScanInterval; ; {
		time.Sleep(interval)
		start := readThreadCPUTime()
		g.mutex.Lock()
		g.killMatching(hasExited)
		g.mutex.Unlock()
		listChildren := newChildLister()
		for pids := listChildren(os.Getpid()); len(pids) > 0; pids = append(pids[1:], listChildren(pids[0])...) {
			g.addProcess(pids[0])
		}
		interval = max(minScanInterval, scanCostDivisor*(readThreadCPUTime()-start))
	}
}

func readThreadCPUTime() time.Duration {
	var elapsed unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &elapsed) // It fails only for a wrong clock.
	return time.Duration(elapsed.Nano())
}

func hasExited(process *guardedProcess) bool {
	return errors.Is(syscall.Kill(process.pid, 0), syscall.ESRCH)
}

// addProcess guards pid. It also binds a known pid again, which another process may have reused.
func (g *exitGuard) addProcess(pid int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	process, err := g.getOrCreateProcess(pid)
	if err == nil {
		err = process.bindSockets()
	}
	if err != nil {
		if !errors.Is(err, syscall.ESRCH) {
			g.warn(fmt.Sprintf("process %d would survive if both lock and its supervisor were killed: %v", pid, err))
		}
		return
	}
	if len(g.isNestedLockRunning) > 0 {
		process.nestedID = readNestedID(pid)
	}
	if g.isDue(process) {
		g.killMatching(g.isDue)
	}
}

// getOrCreateProcess requires g.mutex.
func (g *exitGuard) getOrCreateProcess(pid int) (*guardedProcess, error) {
	if process := g.processesByPID[pid]; process != nil {
		return process, nil
	}
	if len(g.processes) >= g.maxProcessCount {
		if g.killMatching(hasExited); len(g.processes) >= g.maxProcessCount {
			return nil, fmt.Errorf("the hard limit of open files permits only %d processes", g.maxProcessCount)
		}
	}
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socketpair", err)
	}
	process := &guardedProcess{pid: pid, sockets: sockets}
	g.processes, g.processesByPID[pid] = append(g.processes, process), process
	return process, nil
}

// bindSockets binds both sockets, because an exit closes them in an unspecified order.
func (p *guardedProcess) bindSockets() error {
	for _, socket := range p.sockets {
		for _, setting := range [][2]int{{unix.F_SETSIG, int(unix.SIGKILL)}, {unix.F_SETFL, unix.O_ASYNC}, {unix.F_SETOWN, p.pid}} {
			if _, err := unix.FcntlInt(uintptr(socket), setting[0], setting[1]); err != nil {
				return os.NewSyscallError("fcntl", err)
			}
		}
	}
	return nil
}

// isDue reports whether the lock that process runs under has ended. It requires g.mutex.
func (g *exitGuard) isDue(process *guardedProcess) bool {
	isRunning, isNested := g.isNestedLockRunning[process.nestedID]
	return g.hasEnded || isNested && !isRunning
}

// killMatching closes the sockets of the processes that isMatch selects, and forgets them. It requires g.mutex.
func (g *exitGuard) killMatching(isMatch func(*guardedProcess) bool) {
	g.processes = slices.DeleteFunc(g.processes, func(process *guardedProcess) bool {
		if !isMatch(process) {
			return false
		}
		unix.Close(process.sockets[0])
		unix.Close(process.sockets[1])
		delete(g.processesByPID, process.pid)
		return true
	})
}
