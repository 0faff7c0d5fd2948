package faulttest

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/procfs"

	"github.com/epochkv/epochkv/internal/harness/faulttest/zonenet"
	"github.com/epochkv/epochkv/internal/harness/loadgen"
	"github.com/epochkv/epochkv/internal/harness/loadgen/launch"
)

// A run beyond one of these limits is invalid, because the servers may not have been the limit.
const (
	// maxPeakLag bounds the p99 of the generators' lag. It is a tenth of the lowest limit on latency.
	maxPeakLag = maxSustainedP99 / 10
	// maxGeneratorBusyShare bounds the use of the generators' cores in each second. Handshakes can wait without any lag.
	maxGeneratorBusyShare = 0.95
	maxLatePacketShare    = 0.01
)

// coreUsage holds the shares of one second in which the cores of each role were busy.
type coreUsage struct{ generators, nodes float64 }

// coreMonitor samples the use of a peak's cores.
type coreMonitor struct {
	cancel context.CancelFunc
	done   chan struct{}
	// samples may be read once done is closed.
	samples []coreUsage
	// initialCounts holds the relays' counts at the start.
	initialCounts zonenet.Counts
}

func (p *peak) startCoreMonitor() *coreMonitor {
	ctx, cancel := context.WithCancel(p.ctx)
	m := &coreMonitor{cancel: cancel, done: make(chan struct{}), initialCounts: p.zones.GetCounts()}
	p.tasks.Go(func() {
		defer close(m.done)
		first, err := launch.ReadMachineStat()
		for start := time.Now(); err == nil && sleepContext(ctx, time.Second); {
			var last procfs.Stat
			last, err = launch.ReadMachineStat()
			end := time.Now()
			getBusyShare := func(cores []int) float64 {
				var idleSeconds float64
				for _, core := range cores {
					a, b := first.CPU[int64(core)], last.CPU[int64(core)]
					idleSeconds += b.Idle + b.Iowait - a.Idle - a.Iowait
				}
				return 1 - idleSeconds/float64(len(cores))/end.Sub(start).Seconds()
			}
			m.samples = append(m.samples, coreUsage{getBusyShare(p.generatorCores), getBusyShare(p.nodeCores)})
			first, start = last, end
		}
		p.requireNoError(err)
	})
	return m
}

// stopMainJob ends the load, and marks the run as invalid unless the servers were its only limit.
func (p *peak) stopMainJob() {
	p.monitor.cancel()
	<-p.monitor.done
	counts, initial := p.zones.GetCounts(), p.monitor.initialCounts
	p.mainJob.stop()
	var mean, highest coreUsage
	var series []string
	for _, sample := range p.monitor.samples {
		series = append(series, fmt.Sprintf("%.0f/%.0f", 100*sample.nodes, 100*sample.generators))
		count := float64(len(p.monitor.samples))
		mean = coreUsage{mean.generators + sample.generators/count, mean.nodes + sample.nodes/count}
		highest = coreUsage{max(highest.generators, sample.generators), max(highest.nodes, sample.nodes)}
	}
	p.addEvent("the nodes' and the generators' use of their cores in each second, in percent: %v", series)
	summary := p.mainJob.result.Summarize()
	lateShare := float64(counts.LateCount-initial.LateCount) / float64(max(1, counts.ForwardedCount-initial.ForwardedCount))
	p.addFigure("node_cpu_mean_percent", 100*mean.nodes)
	p.addFigure("node_cpu_max_percent", 100*highest.nodes)
	p.addFigure("generator_cpu_mean_percent", 100*mean.generators)
	p.checkValidity("generator_cpu_max_percent", 100*highest.generators, 100*maxGeneratorBusyShare)
	p.checkValidity("generator_lag_p99_ms", summary.LagP99Ms, 1000*maxPeakLag.Seconds())
	p.checkValidity("late_packet_percent", 100*lateShare, 100*maxLatePacketShare)
	p.checkValidity("steal_percent", summary.StealPercent, loadgen.MaxStealPercent)
	p.addCount("relayed_packet_count", int(counts.ForwardedCount-initial.ForwardedCount))
	p.addCount("dropped_packet_count", int(counts.DroppedCount-initial.DroppedCount))
}

// checkValidity adds a figure, which must be under limit in a valid run. The short form shares its machine, and is never invalid.
func (r *run) checkValidity(name string, value, limit float64) {
	r.addFigure(name, value)
	if value >= limit && !r.IsShort {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.result.InvalidReasons = append(r.result.InvalidReasons, fmt.Sprintf("%s is %.2f, expected under %g", name, value, limit))
	}
}
