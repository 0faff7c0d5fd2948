package loadgen

import (
	"fmt"
	"io"
	"time"

	"github.com/epochkv/epochkv/internal/latency"
)

// The stages that nodes measure. docs/operations/monitoring.md defines all stages.
const (
	StageNodeInput     = "node_input"
	StageConfirmation  = "confirmation"
	StageCommit        = "commit"
	StageResponse      = "response"
	StagePeerRoundTrip = "peer_round_trip"
	StageLinkSend      = "link_send"
	StageLogWrite      = "log_write"
)

const (
	stageLag         = "send_lag"
	stageClientQueue = "client_queue"
	stageClientSend  = "client_send"
	stageNetwork     = "network"
	stageWholeRead   = "whole_read"
	stageWholeWrite  = "whole_write"
)

// stageOrder is the order of the text output.
var stageOrder = []string{
	stageLag, stageClientQueue, stageClientSend, StageNodeInput, StageConfirmation, StageCommit, StageResponse,
	stageNetwork, stageWholeRead, stageWholeWrite, StagePeerRoundTrip, StageLinkSend, StageLogWrite,
}

// StageSamples holds the durations of one stage in one or more processes.
type StageSamples struct {
	Durations latency.Histogram `json:"durations"`
	// MaxMean is the highest mean of one process.
	MaxMean time.Duration `json:"max_mean_ns"`
}

// Stages maps the names of stages to their samples.
type Stages map[string]StageSamples

// StageTotals holds one process's durations since its start.
type StageTotals map[string]latency.Histogram

// AddProcess adds what one process has recorded between first and last.
func (s Stages) AddProcess(first, last StageTotals) {
	for name, durations := range last {
		durations.Subtract(first[name])
		s.add(name, StageSamples{durations, durations.GetMean()})
	}
}

// Merge adds the samples of other.
func (s Stages) Merge(other Stages) {
	for name, samples := range other {
		s.add(name, samples)
	}
}

func (s Stages) add(name string, samples StageSamples) {
	if samples.Durations.GetCount() > 0 {
		samples.Durations.Merge(s[name].Durations)
		s[name] = StageSamples{samples.Durations, max(samples.MaxMean, s[name].MaxMean)}
	}
}

func readClientStages() StageTotals {
	return StageTotals{
		stageClientQueue: latency.ClientQueue.GetHistogram(), stageClientSend: latency.ClientSend.GetHistogram(),
	}
}

// StageSummary describes one stage of a run's requests.
type StageSummary struct {
	MeanMs float64 `json:"mean_ms"`
	P99Ms  float64 `json:"p99_ms,omitempty"`
	// MaxMeanMs is the highest mean of one node or generator process.
	MaxMeanMs float64 `json:"max_mean_ms,omitempty"`
}

func toMilliseconds(duration time.Duration) float64 {
	return divide(float64(duration), float64(time.Millisecond))
}

func (m *Measurement) summarizeStages() map[string]StageSummary {
	stages := map[string]StageSummary{}
	for name, h := range map[string]histogram{stageLag: m.Lag, stageWholeRead: m.Reads, stageWholeWrite: m.Writes} {
		stages[name] = StageSummary{MeanMs: divide(h.values.Mean(), 1000), P99Ms: h.getPercentileMilliseconds(99)}
	}
	for name, samples := range m.Stages {
		stages[name] = StageSummary{
			MeanMs:    toMilliseconds(samples.Durations.GetMean()),
			P99Ms:     toMilliseconds(samples.Durations.GetQuantile(0.99)),
			MaxMeanMs: toMilliseconds(samples.MaxMean),
		}
	}
	// Each write is sent, and passes each stage once. That does not hold for reads that share a request.
	if _, hasCommits := stages[StageCommit]; hasCommits {
		rest := stages[stageWholeWrite].MeanMs
		measured := []string{stageLag, stageClientQueue, stageClientSend, StageNodeInput, StageCommit, StageResponse}
		for _, name := range measured {
			rest -= stages[name].MeanMs
		}
		stages[stageNetwork] = StageSummary{MeanMs: divide(max(rest, 0), 1)}
	}
	return stages
}

func (s *Summary) writeStages(output io.Writer) {
	label := "stages"
	for _, name := range stageOrder {
		stage, exists := s.Stages[name]
		if !exists {
			continue
		}
		fmt.Fprintf(output, "%-12s%-16s mean %.3f ms", label, name, stage.MeanMs)
		if stage.P99Ms > 0 {
			fmt.Fprintf(output, ", p99 %.1f ms", stage.P99Ms)
		}
		if stage.MaxMeanMs > 0 {
			fmt.Fprintf(output, ", mean of the slowest process %.3f ms", stage.MaxMeanMs)
		}
		fmt.Fprintln(output)
		label = ""
	}
}
