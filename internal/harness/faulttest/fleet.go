package faulttest

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
	"github.com/epochkv/epochkv/internal/transport/eventloop"
)

// minFleetCoreCount leaves five cores to the generators, and one to the nodes.
const minFleetCoreCount = 6

// SplitCores divides this process's cores into at most maxCount sets for Options.Cores.
func SplitCores(maxCount int) ([][]int, error) {
	cores := eventloop.AppendThreadCores(nil)
	if len(cores) < minFleetCoreCount {
		return nil, fmt.Errorf("%d cores can be assigned, expected at least %d, on Linux", len(cores), minFleetCoreCount)
	}
	if _, err := exec.LookPath("taskset"); err != nil {
		return nil, err
	}
	sets := make([][]int, min(maxCount, len(cores)/minFleetCoreCount))
	for index := range sets {
		sets[index] = cores[index*len(cores)/len(sets) : (index+1)*len(cores)/len(sets)]
	}
	return sets, nil
}

// confineCommand returns a command that runs command on cores, with the same process ID.
func confineCommand(cores []int, command ...string) []string {
	var names []string
	for _, core := range cores {
		names = append(names, strconv.Itoa(core))
	}
	return append([]string{"taskset", "--cpu-list", strings.Join(names, ",")}, command...)
}

// fleetSetup describes a cluster with default settings whose nodes are confined to few cores.
type fleetSetup struct {
	setup
	// nodeCoreCount is the number of cores that all nodes share. The generators and the controller have the others.
	nodeCoreCount int
	// separatesNodes confines each node to one of those cores.
	separatesNodes bool
	// interfaceName is the value of `bench --interface` for the main job and its capacity.
	interfaceName string
}

const (
	interfaceNative = "native"
	interfaceGRPC   = "grpc"
	interfaceHTTP   = "http"
)

// newFleetSetup returns three nodes on one core, without proxies.
func newFleetSetup() fleetSetup {
	s := setup{Layout: localcluster.GetDefaultLayout(), hasNoProxies: true}
	return fleetSetup{setup: s, nodeCoreCount: 1, interfaceName: interfaceNative}
}

// fleet runs jobs of thousands of light clients, in processes of `epochkv bench`. It replaces the load of run.start.
// Its methods are for the scenario's goroutine.
type fleet struct {
	*run
	interfaceName  string
	generatorCores []int
	// ttl is the leases' TTL. The short form scales it with its faults.
	ttl time.Duration
	// ownExecutable is the running program.
	ownExecutable string
	// tlsDirectory holds the clients' identity, or is empty for plaintext.
	tlsDirectory string
	jobs         []*job
}

// startFleet starts the cluster, without load.
func (r *run) startFleet(s fleetSetup) *fleet {
	r.require(len(r.Cores) > s.nodeCoreCount, "the run has the cores %v, expected more than %d", r.Cores, s.nodeCoreCount)
	s.wrapCommand = func(process *localcluster.Process) []string {
		cores := r.Cores[:s.nodeCoreCount]
		if process.Role != localcluster.RoleNode {
			cores = r.Cores[s.nodeCoreCount:]
		} else if s.separatesNodes {
			cores = []int{cores[getProcessNumber(*process)%s.nodeCoreCount]}
		}
		return confineCommand(cores, process.Command...)
	}
	return r.startFleetCluster(s.setup, s.interfaceName, r.Cores[s.nodeCoreCount:])
}

// getProcessNumber returns the number in an ID such as n1.
func getProcessNumber(process localcluster.Process) int {
	number, _ := strconv.Atoi(process.ID[1:])
	return number
}

func (r *run) startFleetCluster(s setup, interfaceName string, generatorCores []int) *fleet {
	executable, err := os.Executable()
	r.requireNoError(err)
	r.Executable = cmp.Or(r.Executable, executable)
	r.startCluster(s)
	r.fleet = &fleet{
		run: r, interfaceName: interfaceName, generatorCores: generatorCores,
		ttl: chooseForm(r, 8*time.Second, api.DefaultTTL), ownExecutable: executable,
	}
	return r.fleet
}

// throttle lets the processes run for only share of each cycle, as a CPU quota does. It returns after duration.
func (r *run) throttle(share float64, cycle, duration time.Duration, ids ...string) period {
	start, stop := r.readClock(), r.startThrottle(share, cycle, ids...)
	defer stop()
	r.sleep(duration)
	return period{start, r.readClock()}
}

// startThrottle is like throttle, but lasts until stop is called.
func (r *run) startThrottle(share float64, cycle time.Duration, ids ...string) (stop func()) {
	signalAll := func(signal syscall.Signal) {
		for _, id := range ids {
			r.requireNoError(r.cluster.Signal(id, signal))
		}
	}
	ctx, cancel := context.WithCancel(r.ctx)
	r.addEvent("let %v run for %.0f%% of each %v", ids, 100*share, cycle)
	var task sync.WaitGroup
	task.Go(func() {
		for cycleEnd := time.Now(); ctx.Err() == nil; {
			resumedAt := time.Now()
			sleepContext(ctx, time.Duration(share*float64(cycle)))
			signalAll(syscall.SIGSTOP)
			// The schedule follows the time that the processes really had, so that late timers do not change the share.
			cycleEnd = cycleEnd.Add(time.Duration(float64(time.Since(resumedAt)) / share))
			sleepContext(ctx, min(2*cycle, time.Until(cycleEnd)))
			// On a shared core, the process that continues first is preempted by the others, and gets half their time.
			ids = slices.Concat(ids[1:], ids[:1])
			signalAll(syscall.SIGCONT)
		}
	})
	return func() {
		cancel()
		task.Wait()
		r.addEvent("end the limit on %v", ids)
	}
}
