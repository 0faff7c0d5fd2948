package loadgen

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochkv/epochkv/client"
)

// measurementFormat is the version of Measurement's JSON form.
const measurementFormat = 1

// Counts holds the failures of a whole run, warm-up and final read included. An operation is in at most one count.
type Counts struct {
	// ErrorCount counts the operations that certainly had no effect, and UnknownCount the writes that may have had one.
	ErrorCount   int64 `json:"error_count"`
	UnknownCount int64 `json:"unknown_count"`
	WrongCount   int64 `json:"wrong_count"`
	// LeaseLossCount counts the leases whose worker passed its deadline, or was told that the lease had ended.
	LeaseLossCount   int64  `json:"lease_loss_count"`
	FirstError       string `json:"first_error,omitempty"`
	FirstWrongAnswer string `json:"first_wrong_answer,omitempty"`
}

func (c *Counts) addFailure(err, wrongAnswer error) {
	if wrongAnswer != nil {
		c.WrongCount++
		c.FirstWrongAnswer = cmp.Or(c.FirstWrongAnswer, wrongAnswer.Error())
		return
	}
	if errors.Is(err, client.ErrUnknown) {
		c.UnknownCount++
	} else {
		c.ErrorCount++
	}
	if c.FirstError == "" {
		c.FirstError = err.Error()
	}
}

// Measurement is the result of one or more shards of a run, in a form that can be stored as JSON and merged.
type Measurement struct {
	Format   int      `json:"format"`
	Settings Settings `json:"settings"`
	// Workers holds the workers of each process that the measurement covers.
	Workers      []Range `json:"worker_ranges"`
	ProcessCount int     `json:"process_count"`
	// StartTime is the end of the warm-up. Duration is below Settings.Duration if the run was stopped.
	StartTime     time.Time     `json:"start_time"`
	Duration      time.Duration `json:"duration_ns"`
	SetupDuration time.Duration `json:"setup_ns"`
	GeneratorCost
	// ServerCPU and ServerRSSBytes are set by a caller that watches the servers. The second is the largest peak of any.
	ServerCPU      time.Duration `json:"server_cpu_ns"`
	ServerRSSBytes int64         `json:"server_rss_bytes"`
	// SentPacketCount counts the IP packets that the generators' machines have sent, for any process.
	SentPacketCount int64 `json:"sent_packet_count"`
	// StealPercent is the highest share of a generator machine's CPU time that its hypervisor withheld.
	StealPercent float64 `json:"steal_percent"`
	Stages       Stages  `json:"stages"`
	Counts
	latencies
	// Lag holds the times from schedule to send.
	Lag       histogram             `json:"lag"`
	Intervals []intervalMeasurement `json:"intervals"`
}

type intervalMeasurement struct {
	SuccessCount int64 `json:"success_count"`
	FailureCount int64 `json:"failure_count"`
	// WriteFailureCount counts the failed writes that were started.
	WriteFailureCount int64 `json:"write_failure_count"`
	// LeaseLossCount of the first interval includes the losses before it.
	LeaseLossCount int64 `json:"lease_loss_count,omitempty"`
	latencies
}

func (m *intervalMeasurement) addInterval(other *intervalMeasurement) {
	m.SuccessCount += other.SuccessCount
	m.FailureCount += other.FailureCount
	m.WriteFailureCount += other.WriteFailureCount
	m.LeaseLossCount += other.LeaseLossCount
	m.merge(&other.latencies)
}

func newMeasurement(settings Settings) *Measurement {
	return &Measurement{
		Format: measurementFormat, Settings: settings, Stages: Stages{},
		latencies: newLatencies(runDigits), Lag: newHistogram(runDigits),
	}
}

func (m *Measurement) getInterval(index int) *intervalMeasurement {
	for len(m.Intervals) <= index {
		m.Intervals = append(m.Intervals, intervalMeasurement{latencies: newLatencies(intervalDigits)})
	}
	return &m.Intervals[index]
}

func (m *Measurement) addResults(other *Measurement) {
	m.ErrorCount += other.ErrorCount
	m.UnknownCount += other.UnknownCount
	m.WrongCount += other.WrongCount
	m.LeaseLossCount += other.LeaseLossCount
	m.FirstError, m.FirstWrongAnswer = cmp.Or(m.FirstError, other.FirstError), cmp.Or(m.FirstWrongAnswer, other.FirstWrongAnswer)
	m.merge(&other.latencies)
	m.Lag.merge(other.Lag)
	for index := range other.Intervals {
		m.getInterval(index).addInterval(&other.Intervals[index])
	}
}

// Merge combines the measurements of distinct shards of one run. parts must not be empty.
func Merge(parts []*Measurement) (*Measurement, error) {
	total := newMeasurement(parts[0].Settings)
	total.StartTime = parts[0].StartTime
	for index, part := range parts {
		if err := total.checkPart(part); err != nil {
			return nil, fmt.Errorf("result %d of %d: %w", index+1, len(parts), err)
		}
		total.addResults(part)
		total.Workers = append(total.Workers, part.Workers...)
		total.ProcessCount += part.ProcessCount
		total.Duration, total.SetupDuration = max(total.Duration, part.Duration), max(total.SetupDuration, part.SetupDuration)
		total.addCost(part.GeneratorCost, 1)
		total.Stages.Merge(part.Stages)
		total.SentPacketCount += part.SentPacketCount
		total.StealPercent = max(total.StealPercent, part.StealPercent)
		total.ServerCPU += part.ServerCPU
		total.ServerRSSBytes = max(total.ServerRSSBytes, part.ServerRSSBytes)
	}
	return total, nil
}

func (m *Measurement) checkPart(part *Measurement) error {
	if part.Format != measurementFormat {
		return fmt.Errorf("format %d, expected %d: it is not a result file of this version", part.Format, measurementFormat)
	}
	if err := part.Settings.Validate(); err != nil {
		return err
	}
	if part.Settings != m.Settings || !part.StartTime.Equal(m.StartTime) {
		return fmt.Errorf("its settings or start time (seed %d, %v) differ from the first one's (seed %d, %v)",
			part.Settings.Seed, part.StartTime, m.Settings.Seed, m.StartTime)
	}
	for _, workers := range part.Workers {
		if slices.ContainsFunc(m.Workers, func(other Range) bool { return workers.First < other.End && other.First < workers.End }) {
			return fmt.Errorf("workers %d to %d are also in an earlier result", workers.First, workers.End-1)
		}
	}
	return nil
}
