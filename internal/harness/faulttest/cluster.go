package faulttest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/harness/epochtrace"
	"github.com/epochkv/epochkv/internal/harness/faulttest/child"
	"github.com/epochkv/epochkv/internal/harness/faulttest/faultfs"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
)

// maxCoresPerProcess keeps the threads of a large cluster in proportion to the machine.
const maxCoresPerProcess = 4

// setup describes a scenario's cluster and load.
type setup struct {
	localcluster.Layout
	child.Options
	spareNodeCount int
	// hasNoProxies connects all processes directly, so that the network has no faults and the observer sees nothing.
	hasNoProxies bool
	// wrapCommand, if not nil, returns a command that runs that of a process on its own cores.
	wrapCommand func(*localcluster.Process) []string
	// rackHosts is as in localcluster.Config.
	rackHosts []string
	// rate is the open-loop requests per second, which clientCount clients send to the keys of tagCount tags.
	rate, clientCount, tagCount int
	// isSwapLoad makes nearly all of them conditional writes.
	isSwapLoad bool
	// leaseCount leases with leaseTTL are held throughout.
	leaseCount int
	leaseTTL   time.Duration
	// recordCount records of recordBytes are written before the load, and read after it.
	recordCount int
}

// newSetup returns three nodes under a light load. Balancing is off, so that only the scenario changes epochs.
func (r *run) newSetup(partitionCount int) setup {
	s := setup{
		Layout: localcluster.GetDefaultLayout(),
		rate:   chooseForm(r, 500, 2000), clientCount: 4, tagCount: 64, leaseCount: 16, leaseTTL: api.DefaultTTL,
	}
	s.PartitionCount, s.Policy.DisablesBalancing = partitionCount, true
	return s
}

// processState is what a scenario expects of a process.
type processState int

const (
	stateDown processState = iota
	stateUp
	// stateMayFail permits an exit with status 1, by which a server reports a failed disk.
	stateMayFail
)

// start starts the cluster and the load.
func (r *run) start(s setup) {
	r.startCluster(s)
	r.probe = r.newCaller("probe")
	r.startLoad()
	r.sleep(time.Second)
}

func (r *run) startCluster(s setup) {
	r.setup, r.observer.tracker = s, epochtrace.NewTracker(s.PartitionCount)
	options := s.Options
	ctx, cancel := context.WithTimeout(r.ctx, settleTimeout)
	defer cancel()
	var err error
	r.cluster, err = localcluster.Start(ctx, localcluster.Config{
		Layout: s.Layout, SpareNodeCount: s.spareNodeCount, OnExit: r.handleExit, Executable: r.Executable, RackHosts: s.rackHosts,
		Advertise: func(process localcluster.Process) (string, error) {
			if s.hasNoProxies {
				return process.ListenAddress, nil
			}
			return r.network.AddProcess(process.ID, process.ListenAddress)
		},
		Prepare: func(process *localcluster.Process) {
			process.Command = slices.Insert(process.Command, 1, child.CommandName, "--"+child.OptionsFlag+"="+options.String())
			// A variable replaces the flag, because an Executable of another version may lack that.
			process.Command = slices.DeleteFunc(process.Command, func(argument string) bool { return argument == "--unsafe-volatile-storage" })
			process.Environment = []string{"EPOCHKV_UNSAFE_VOLATILE_STORAGE=true"}
			if s.wrapCommand != nil {
				process.Command = s.wrapCommand(process)
				return
			}
			process.Environment = append(process.Environment, fmt.Sprintf("GOMAXPROCS=%d", min(runtime.GOMAXPROCS(0), maxCoresPerProcess)))
		},
	})
	r.requireNoError(err)
	for _, process := range r.cluster.ListProcesses() {
		if process.PID != 0 {
			r.setState(stateUp, process.ID)
		}
	}
}

func (r *run) setState(state processState, ids ...string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, id := range ids {
		r.processes[id] = state
	}
}

func (r *run) getState(id string) processState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.processes[id]
}

func (r *run) handleExit(id string, err error) {
	exit, isExit := errors.AsType[*exec.ExitError](err)
	state := r.getState(id)
	r.expect(state == stateDown || state == stateMayFail && isExit && exit.ExitCode() == 1, "%s exited by itself: %v", id, err)
	r.setState(stateDown, id)
}

// listProcesses returns the IDs of the processes that isIncluded accepts.
func (r *run) listProcesses(isIncluded func(localcluster.Process) bool) (ids []string) {
	for _, process := range r.cluster.ListProcesses() {
		if isIncluded(process) {
			ids = append(ids, process.ID)
		}
	}
	return ids
}

// listRunning returns the IDs of the running processes that have one of roles.
func (r *run) listRunning(roles ...string) []string {
	return r.listProcesses(func(p localcluster.Process) bool {
		return slices.Contains(roles, p.Role) && r.getState(p.ID) != stateDown
	})
}

func (r *run) listNodes() []string { return r.listRunning(localcluster.RoleNode) }

func (r *run) listControllers() []string { return r.listRunning(localcluster.RoleController) }

func exclude(ids []string, excluded ...string) []string {
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return slices.Contains(excluded, id) })
}

// kill sends SIGKILL, and returns its time. Peers see their connections reset, and the marker survives.
func (r *run) kill(ids ...string) time.Duration {
	r.setState(stateDown, ids...)
	now := r.addEvent("kill %v", ids)
	r.cluster.Kill(ids...)
	return now
}

// terminate sends SIGTERM to the processes, requires that they exit with status 0, and returns the time of the signal.
func (r *run) terminate(ids ...string) time.Duration {
	r.setState(stateDown, ids...)
	now := r.addEvent("send SIGTERM to %v", ids)
	for _, id := range ids {
		r.requireNoError(r.cluster.Signal(id, syscall.SIGTERM))
	}
	ctx, cancel := context.WithTimeout(r.ctx, requestTimeout)
	defer cancel()
	for _, id := range ids {
		r.requireNoError(r.cluster.WaitForExit(ctx, id))
	}
	return now
}

// powerOff is like kill, but peers see only silence, and the marker is lost.
func (r *run) powerOff(ids ...string) time.Duration {
	r.setState(stateDown, ids...)
	now := r.addEvent("power off %v", ids)
	r.network.Isolate(ids...)
	r.cluster.Kill(ids...)
	for _, id := range ids {
		r.requireNoError(r.cluster.DeleteMarker(id))
	}
	return now
}

// restart starts processes that are down, and heals their links.
func (r *run) restart(ids ...string) {
	r.addEvent("start %v", ids)
	for _, id := range ids {
		r.cluster.Kill(id) // It waits for the end of an exit that handleExit has seen.
		r.setState(stateUp, id)
		r.network.Heal(id)
		r.requireNoError(r.cluster.Restart(id))
	}
}

func (r *run) pause(id string) time.Duration {
	now := r.addEvent("pause %s", id)
	r.requireNoError(r.cluster.Signal(id, syscall.SIGSTOP))
	return now
}

func (r *run) resume(id string) {
	r.addEvent("resume %s", id)
	r.requireNoError(r.cluster.Signal(id, syscall.SIGCONT))
}

func (r *run) isolate(id string) time.Duration {
	r.network.Isolate(id)
	return r.addEvent("cut off %s", id)
}

func (r *run) heal(id string) {
	r.network.Heal(id)
	r.addEvent("heal the links of %s", id)
}

func (r *run) getChild(id string) child.Client {
	return child.Client{DataDirectory: r.cluster.GetProcess(id).DataDirectory}
}

// readChildState fails for a process that is starting or has exited.
func (r *run) readChildState(id string) (child.State, error) {
	ctx, cancel := context.WithTimeout(r.ctx, requestTimeout)
	defer cancel()
	return r.getChild(id).GetState(ctx)
}

// getChildState waits for a process that is starting.
func (r *run) getChildState(id string) (state child.State) {
	r.waitForSuccess(requestTimeout, func() (err error) {
		state, err = r.readChildState(id)
		return err
	})
	return state
}

func (r *run) setDiskFaults(id string, faults faultfs.Faults) time.Duration {
	now := r.addEvent("set the disk of %s to %+v", id, faults)
	// A process that may fail can exit before it answers.
	err := r.getChild(id).SetDiskFaults(r.ctx, faults)
	r.require(err == nil || r.getState(id) != stateUp, "%v", err)
	return now
}

// saveLogs copies the servers' logs out of the cluster's temporary directory, and adds the history.
func (r *run) saveLogs() {
	directory, err := os.MkdirTemp("", "epochkv-verify-"+r.result.Scenario+"-")
	r.result.LogDirectory = directory
	for _, process := range r.cluster.ListProcesses() {
		if content, readErr := os.ReadFile(process.LogFile); err == nil && readErr == nil {
			err = os.WriteFile(filepath.Join(directory, filepath.Base(process.LogFile)), content, 0o600)
		}
	}
	if err == nil && len(r.checkedOperations) > 0 {
		err = r.saveHistory(filepath.Join(directory, "run.history"))
	}
	r.expect(err == nil, "saving the logs: %v", err)
}
