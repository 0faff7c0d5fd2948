package faulttest

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/loadgen"
	"github.com/epochkv/epochkv/internal/harness/loadgen/launch"
)

const (
	mainJobReadShare = 400.0 / 520
	renewalsPerTTL   = 4
	// maxJobDuration ends a job that no scenario stops.
	maxJobDuration = 20 * time.Minute
	// jobInterval is the resolution of a job's measurement.
	jobInterval = 100 * time.Millisecond
)

// jobSpec describes one run of `epochkv bench`.
type jobSpec struct {
	name, interfaceName                     string
	rate, readShare                         float64
	leaseCount, workerCount, schedulerCount int
	// With a ttl of 0, bench chooses it.
	ttl, warmup, duration, timeout time.Duration
	cores                          []int
	// sourceHosts holds the clients' addresses, if one is not enough.
	sourceHosts []string
	// With a processCount of 0, bench chooses it.
	processCount int
	startsCold   bool
	// isTrial exempts the job from the history check, and from the checks for lost leases and for the generator's lag.
	isTrial bool
}

// newJobSpec returns a job that runs until it is stopped, with as many leases as give each four renewals in a TTL.
func (f *fleet) newJobSpec(rate, readShare float64) jobSpec {
	leaseCount := max(1, int(rate*(1-readShare)*f.ttl.Seconds()/renewalsPerTTL))
	return jobSpec{
		name: "main job", interfaceName: f.interfaceName, rate: rate, readShare: readShare, leaseCount: leaseCount,
		workerCount: chooseForm(f.run, 1000, 2000), schedulerCount: chooseForm(f.run, 100, 200),
		ttl: f.ttl, warmup: time.Second, duration: maxJobDuration, timeout: client.DefaultRequestTimeout, cores: f.generatorCores,
	}
}

// job is a process of `epochkv bench`.
type job struct {
	jobSpec
	run *run
	// pathPrefix starts the names of its files.
	pathPrefix string
	process    *os.Process
	exited     chan struct{}
	// result is set by wait.
	result *loadgen.Measurement
}

func (f *fleet) buildJobCommand(j *job) []string {
	command := []string{f.Executable, "bench"}
	if j.interfaceName != interfaceNative {
		command = []string{f.ownExecutable, "bench", "--interface", j.interfaceName}
	}
	for name, value := range map[string]any{
		"rate": j.rate, "read-share": j.readShare, "leases": j.leaseCount, "workers": min(j.workerCount, j.leaseCount),
		"schedulers": j.schedulerCount, "ttl": j.ttl, "warmup": j.warmup, "duration": j.duration, "timeout": j.timeout,
		"interval": jobInterval, "seed": f.random.Uint64(), "result": j.pathPrefix + ".result", "tls-dir": f.tlsDirectory,
		"processes": j.processCount,
	} {
		command = append(command, fmt.Sprintf("--%s=%v", name, value))
	}
	for _, endpoint := range f.cluster.ListEndpoints() {
		command = append(command, "--endpoints", endpoint)
	}
	for _, host := range j.sourceHosts {
		command = append(command, "--source-ips", host)
	}
	if j.startsCold {
		command = append(command, "--cold-start")
	}
	if !j.isTrial {
		command = append(command, "--history", j.getHistoryPath())
	}
	return confineCommand(j.cores, command...)
}

// startJob returns once the job has acquired its leases and ended its warm-up.
func (f *fleet) startJob(spec jobSpec) *job {
	pathPrefix := filepath.Join(f.cluster.Directory(), fmt.Sprint("job", len(f.jobs)))
	j := &job{jobSpec: spec, run: f.run, pathPrefix: pathPrefix, exited: make(chan struct{})}
	log, err := os.Create(j.pathPrefix + ".log")
	f.requireNoError(err)
	defer log.Close()
	arguments := f.buildJobCommand(j)
	command := exec.CommandContext(f.ctx, arguments[0], arguments[1:]...)
	command.Stderr, command.SysProcAttr = log, &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	f.requireNoError(command.Start())
	j.process, f.jobs = command.Process, append(f.jobs, j)
	f.tasks.Go(func() {
		defer close(j.exited)
		_ = command.Wait() // The result file shows every failure.
	})
	f.waitUntil(settleTimeout, "the set-up of the "+j.name, func() bool {
		hasExited, output := j.hasExited(), j.readLog()
		isRunning := bytes.Contains(output, []byte(launch.RunningMessage))
		f.require(isRunning || !hasExited, "the %s exited in its set-up: %s", j.name, output)
		return isRunning
	})
	f.addEvent("start the %s at %.0f operations a second", j.name, j.rate)
	f.sleep(launch.StartDelay + j.warmup)
	return j
}

func (j *job) getHistoryPath() string { return j.pathPrefix + ".history" }

func (j *job) readLog() []byte {
	output, _ := os.ReadFile(j.pathPrefix + ".log") // startJob has created it.
	return bytes.TrimSpace(output)
}

func (j *job) hasExited() bool {
	select {
	case <-j.exited:
		return true
	default:
		return false
	}
}

// wait returns once the job's duration and all its operations have ended.
func (j *job) wait() {
	if <-j.exited; j.result != nil {
		return
	}
	var err error
	j.result, err = launch.MergeResults([]string{j.pathPrefix + ".result"})
	j.run.require(err == nil, "the %s has no result: %s", j.name, j.readLog())
}

// stop ends the load now, and waits.
func (j *job) stop() {
	_ = j.process.Signal(os.Interrupt) // It fails only for a process that has exited.
	j.wait()
}

// getPeriod returns the measured time of a job that has ended.
func (j *job) getPeriod() period {
	start := j.result.StartTime.Sub(j.run.recorder.origin)
	return period{start, start + j.result.Duration}
}

// measure summarizes a part of a job that has ended.
func (j *job) measure(during period) loadgen.Period {
	origin := j.run.recorder.origin
	return j.result.GetPeriod(origin.Add(during.start), origin.Add(during.end))
}
