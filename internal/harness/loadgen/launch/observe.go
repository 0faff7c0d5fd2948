package launch

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/epochkv/epochkv/internal/harness/loadgen"
)

// observer reads the counters of servers and of this machine at the start and the end of the measured time.
type observer struct {
	ctx        context.Context
	start, end time.Time
	tasks      sync.WaitGroup

	usage       readings[Usage]
	packetCount readings[int64]
	machineCPU  readings[procfs.CPUStat]
	nodeStages  []readings[loadgen.StageTotals]
}

// readings holds the values of a counter at the start and at the end, unless err is set.
type readings[T any] struct {
	first, last T
	err         error
}

// startObserver takes the last readings early if ctx ends. Only the first shard of a run reads the nodes' metrics.
func startObserver(ctx context.Context, plan *Plan, target *Target, start time.Time) *observer {
	o := &observer{ctx: ctx, start: start, end: start.Add(plan.Settings.Duration)}
	o.usage.start(o, func() (Usage, error) { return ReadUsage(plan.ServerPIDs) })
	o.packetCount.start(o, readSentPacketCount)
	o.machineCPU.start(o, readMachineCPU)
	if plan.Shard.Workers.First == 0 {
		o.nodeStages = make([]readings[loadgen.StageTotals], len(target.MetricsURLs))
		for index, url := range target.MetricsURLs {
			o.nodeStages[index].start(o, func() (loadgen.StageTotals, error) {
				return readNodeStages(context.WithoutCancel(ctx), target.MetricsClient, url)
			})
		}
	}
	return o
}

func (r *readings[T]) start(o *observer, read func() (T, error)) {
	readAt := func(instant time.Time) (T, error) {
		select {
		case <-o.ctx.Done():
		case <-time.After(time.Until(instant)):
		}
		return read()
	}
	o.tasks.Go(func() {
		r.first, r.err = readAt(o.start)
		if r.err == nil {
			r.last, r.err = readAt(o.end)
		}
	})
}

// addTo waits for the last readings. It writes the reason for missing server figures to log.
func (o *observer) addTo(measurement *loadgen.Measurement, log io.Writer) {
	o.tasks.Wait()
	if usage := &o.usage; usage.err != nil {
		fmt.Fprintf(log, "no server figures: %v\n", usage.err)
	} else {
		measurement.ServerCPU, measurement.ServerRSSBytes = usage.last.CPU-usage.first.CPU, usage.last.PeakRSSBytes
	}
	if o.packetCount.err == nil {
		measurement.SentPacketCount = o.packetCount.last - o.packetCount.first
	}
	measurement.StealPercent = GetStealPercent(o.machineCPU.first, o.machineCPU.last)
	var errs []error
	for _, node := range o.nodeStages {
		if node.err != nil {
			errs = append(errs, node.err)
		} else {
			measurement.Stages.AddProcess(node.first, node.last)
		}
	}
	if len(errs) > 0 {
		fmt.Fprintf(log, "no stages from %d of %d nodes: %v\n", len(errs), len(o.nodeStages), errs[0])
	}
}

// readMachineCPU returns the times of all cores together. It needs Linux.
func readMachineCPU() (procfs.CPUStat, error) {
	stat, err := ReadMachineStat()
	return stat.CPUTotal, err
}

// GetStealPercent returns 0 if no time lies between the readings.
func GetStealPercent(first, last procfs.CPUStat) float64 {
	sumTimes := func(s procfs.CPUStat) float64 {
		return s.User + s.Nice + s.System + s.Idle + s.Iowait + s.IRQ + s.SoftIRQ + s.Steal
	}
	total := sumTimes(last) - sumTimes(first)
	if total <= 0 {
		return 0
	}
	return 100 * (last.Steal - first.Steal) / total
}

// readSentPacketCount returns the number of IP packets that this machine has sent. It needs Linux.
func readSentPacketCount() (total int64, _ error) {
	process, err := procfs.Self()
	if err != nil {
		return 0, err
	}
	version4, err := process.Snmp()
	version6, _ := process.Snmp6() // IPv6 can be disabled.
	for _, count := range []*float64{version4.OutRequests, version6.OutRequests} {
		if count != nil {
			total += int64(*count)
		}
	}
	return total, err
}
