//go:build !race

package sim

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/testing/xfail"
)

var (
	peakSlowdown       = flag.Float64("slowdown", 100, "at peak: the factor by which the nodes' cores are slower, and the clients fewer, than real ones")
	peakNodeCount      = flag.Int("nodes", 12, "at peak: the number of nodes, a multiple of 3")
	peakPartitionCount = flag.Int("partitions", 128, "at peak: the number of partitions")
	peakLoadShare      = flag.Float64("load", 0.75, "at peak: the load as a share of the surviving nodes' capacity")
	peakWorkerCount    = flag.Int("workers", 0, "at peak: the number of workers, in place of -load")
	peakReadShare      = flag.Float64("reads", 1, "at peak: the share of the main job's reads that is sent")
	peakHandshakeScale = flag.Float64("handshakes", 1, "at peak: a factor for the cost of handshakes")
	peakHandshakeBurst = flag.Duration("handshake-burst", 0, "at peak: the time for which queued handshakes can delay a node's other work")
	isPeakTCPOnly      = flag.Bool("tcp-only", false, "at peak: the clients get no tickets")
	isPeakSingle       = flag.Bool("single-connection", false, "at peak: each client sends all requests to one endpoint")
	usesPeakRegions    = flag.Bool("regions", false, "at peak: the zones are regions, 30 to 70 ms apart")
	isPeakFull         = flag.Bool("full", false, "at peak: run the full length of each fault")
	printsTimeline     = flag.Bool("timeline", false, "at peak: print a line for each second")
)

func getPeakOptions() peakOptions {
	options := peakOptions{
		slowdown: *peakSlowdown, nodesPerZone: *peakNodeCount / zoneCount, partitionCount: *peakPartitionCount,
		loadShare: *peakLoadShare, workerCount: *peakWorkerCount, readShare: *peakReadShare, isShort: !*isPeakFull,
		isTCPOnly: *isPeakTCPOnly, hasSingleConnections: *isPeakSingle, usesRegions: *usesPeakRegions,
		handshakeScale: *peakHandshakeScale, handshakeBurst: *peakHandshakeBurst,
	}
	if *printsTimeline {
		options.timeline = os.Stdout
	}
	return options
}

// runPeakScenario logs a result line for each seed, and passes the violations of the scenario's limits to report.
func runPeakScenario(t *testing.T, scenario peakScenario, report func(format string, arguments ...any)) {
	skipOnFewCores(t)
	t.Parallel()
	seed := *firstSeed
	runSeeds(t, Scenario{run: func(s *simulation) {
		defer func() { seed++ }()
		p := scenario.runWith(s, getPeakOptions())
		t.Logf("RESULT %s seed=%d violations=%d %s", t.Name(), seed, len(p.violations), p.formatResult())
		if len(p.violations) > 0 {
			report("seed %d: %s", seed, strings.Join(p.violations, "; "))
		}
	}}, cmp.Or(*seedCount, 1))
}

func TestPeakZoneLoss(t *testing.T) {
	runPeakScenario(t, zoneLoss, t.Errorf)
}

func TestPeakPermanentZoneLoss(t *testing.T) {
	runPeakScenario(t, permanentZoneLoss, t.Errorf)
}

func TestPeakSlowZone(t *testing.T) {
	runPeakScenario(t, slowZone, t.Errorf)
}

func TestPeakLossyZone(t *testing.T) {
	runPeakScenario(t, lossyZone, t.Errorf)
}

func TestPeakZoneThatLosesInboundPackets(t *testing.T) {
	runPeakScenario(t, inboundLossyZone, t.Errorf)
}

func TestPeakCutZone(t *testing.T) {
	runPeakScenario(t, cutZone, t.Errorf)
}

func TestPeakPausedZone(t *testing.T) {
	runPeakScenario(t, pausedZone, t.Errorf)
}

func TestPeakZoneRestart(t *testing.T) {
	runPeakScenario(t, zoneRestart, t.Errorf)
}

func TestPeakFleetReconnect(t *testing.T) {
	runPeakScenario(t, fleetReconnect, t.Errorf)
}

func TestPeakFleetUDPBlock(t *testing.T) {
	runPeakScenario(t, fleetUDPBlock, t.Errorf)
}

func TestPeakFleetColdStart(t *testing.T) {
	skipOnFewCores(t)
	runPeakScenario(t, fleetColdStart, xfail.MarkIntermittent(t).Errorf)
}

// runCapacityTrial runs the main job for 10 s without a fault, on a new cluster.
func runCapacityTrial(t testing.TB, options peakOptions, usedZoneCount int) (trial callSummary) {
	result := Run(Scenario{run: func(s *simulation) {
		p := s.startPeak(options, usedZoneCount, usedZoneCount)
		p.startLoad(10*time.Second, options.handshakeScale)
		p.finishLoad(p.now)
		trial = p.before
	}}, *firstSeed, nil)
	if result.Err != nil {
		t.Fatal(result.Err)
	}
	return trial
}

// BenchmarkPeakCapacity raises the load from -load until the cluster no longer sustains it. It reports the last rate
// that passed, for each node and at a slowdown of 1.
func BenchmarkPeakCapacity(b *testing.B) {
	for _, usedZoneCount := range []int{zoneCount - 1, zoneCount} {
		b.Run(fmt.Sprintf("zones=%d", usedZoneCount), func(b *testing.B) {
			if *peakWorkerCount != 0 {
				b.Fatalf("-workers is %d, expected 0, because the trials vary the load", *peakWorkerCount)
			}
			for b.Loop() {
				for options := getPeakOptions(); ; options.loadShare += 0.05 {
					trial := runCapacityTrial(b, options, usedZoneCount)
					rate := float64(trial.startCount) / trial.duration.Seconds() * options.slowdown / float64(usedZoneCount*options.nodesPerZone)
					fmt.Printf("load=%.2f calls_per_node_second=%.0f failed_calls=%d p50=%v p99=%v\n",
						options.loadShare, rate, trial.failureCount, trial.getWaitPercentile(50), trial.getWaitPercentile(99))
					if !trial.isSustained(maxSustainedP99) {
						break
					}
					b.ReportMetric(rate, "calls/node/s")
				}
			}
		})
	}
}
