package faulttest

import (
	"context"
	"net/http"
	"time"

	"github.com/epochkv/epochkv/internal/harness/loadgen/launch"
	"github.com/epochkv/epochkv/internal/harness/scrape"
)

// readNodeUsage returns the running nodes' total CPU time, and the largest peak of their memory.
func (r *run) readNodeUsage() launch.Usage {
	var pids []int
	for _, id := range r.listNodes() {
		pids = append(pids, r.cluster.GetProcess(id).PID)
	}
	usage, err := launch.ReadUsage(pids)
	r.requireNoError(err)
	return usage
}

// readNodeCounters returns the sum of each Prometheus counter over its labels and the running nodes.
func (r *run) readNodeCounters() map[string]float64 {
	sums := map[string]float64{}
	for _, id := range r.listNodes() {
		r.waitForSuccess(requestTimeout, func() error { return addCounters(r.ctx, r.cluster.GetProcess(id).HTTPAddress, sums) })
	}
	return sums
}

func addCounters(ctx context.Context, address string, sums map[string]float64) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	families, err := scrape.ReadFamilies(ctx, http.DefaultClient, "http://"+address+"/metrics")
	if err != nil {
		return err
	}
	for name, family := range families {
		for _, metric := range family.Metric {
			sums[name] += metric.GetCounter().GetValue()
		}
	}
	return nil
}

// countAttempts returns the number of requests that have reached the nodes, and the time of that count.
func (r *run) countAttempts() (float64, time.Duration) {
	return r.readNodeCounters()["epochkv_received_requests_total"], r.readClock()
}

// sumEpochs returns a number that rises with each failover or handover.
func (r *run) sumEpochs() (sum int) {
	for _, partition := range r.listPartitions() {
		sum += int(partition.Epoch)
	}
	return sum
}
