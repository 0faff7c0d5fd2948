package loadgen

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/history"
)

func newTestConfig(store *fakeStore) Config {
	settings := NewSettings(ProfileFleet, 100)
	settings.WorkerCount, settings.SchedulerCount, settings.RecordCount, settings.Seed = 7, 2, 10, 1
	settings.Rate, settings.Warmup, settings.Duration, settings.Interval = 5200, 0, 300*time.Millisecond, 100*time.Millisecond
	return Config{Settings: settings, Driver: store.newClient}
}

// runWithHistory runs config after delay, and checks its history.
func runWithHistory(t *testing.T, config Config, delay time.Duration) (*Measurement, history.Report) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "history")
	var err error
	if config.History, err = history.Create(path); err != nil {
		t.Fatal(err)
	}
	generator, err := Prepare(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	measurement, err := generator.Run(t.Context(), time.Now().Add(delay))
	if err := errors.Join(err, generator.Close(), config.History.Close()); err != nil {
		t.Fatal(err)
	}
	report, err := history.CheckFiles(t.Context(), []string{path}, history.Options{}, &history.Progress{})
	if err != nil {
		t.Fatal(err)
	}
	return measurement, report
}

func TestEveryPhaseOffersItsRateAndPassesTheCheck(t *testing.T) {
	for _, phase := range []string{PhaseSpread, PhaseWorker, PhaseBurst} {
		t.Run(phase, func(t *testing.T) {
			t.Parallel()
			config := newTestConfig(newFakeStore())
			config.RenewalPhase, config.BurstPeriod = phase, 100*time.Millisecond
			measurement, report := runWithHistory(t, config, 0)
			readCount, writeCount := measurement.Reads.values.TotalCount(), measurement.Writes.values.TotalCount()
			if math.Abs(float64(readCount-1200)) > 1 || math.Abs(float64(writeCount-360)) > 15 || measurement.Counts != (Counts{}) {
				t.Errorf("%d reads and %d writes with %+v, expected 1200 and 360 with no failure", readCount, writeCount, measurement.Counts)
			}
			if report.Err() != nil || report.FinalReadKeyCount != 110 {
				t.Errorf("check: %v, with a final read of %d keys, expected 110", report.Err(), report.FinalReadKeyCount)
			}
		})
	}
}

func TestSendersRenewEachLeaseOncePerRound(t *testing.T) {
	config := newTestConfig(nil)
	g := &Generator{config: config, leases: make([]lease, config.LeaseCount), popularity: newZipf(config.LeaseCount, 0)}
	g.leaseKeys = newDataset("lease", 1, 8, 8).buildKeyTable(config.LeaseCount)
	var renewed []int
	for index := range 3 {
		l := newSender(g, config.GetWholeShard().Split(index, 3))
		for isFirst := true; isFirst || l.nextLease != l.shard.Workers.First; isFirst = false {
			renewed = append(renewed, l.nextLease)
			l.advanceLease()
		}
	}
	if slices.Sort(renewed); !slices.Equal(renewed, slices.Sorted(g.listLeases(config.GetWholeShard().Workers))) || len(renewed) != config.LeaseCount {
		t.Errorf("renewed %v, expected each of %d leases once", renewed, config.LeaseCount)
	}
}

func TestBurstsUseTheFirstPartOfEachPeriod(t *testing.T) {
	s, random := stream{slotLength: 10, burstPeriod: 1000, burstShare: 0.2}, rand.New(rand.NewPCG(1, 1))
	for slot := range 300 {
		if s.advance(random); int(s.next)/1000 != slot/100 || s.next%1000 > 200 {
			t.Fatalf("slot %d is at %d, expected it in the first 200 of period %d", slot, s.next, slot/100)
		}
	}
}

func TestWrongAnswersAreCountedAndFailTheCheck(t *testing.T) {
	for name, corrupt := range map[string]func(answer *client.Record, previous client.Record){
		"stale":       func(answer *client.Record, previous client.Record) { *answer = previous },
		"absent":      func(answer *client.Record, _ client.Record) { *answer = client.Record{} },
		"old value":   func(answer *client.Record, previous client.Record) { answer.Value = previous.Value },
		"new version": func(answer *client.Record, _ client.Record) { answer.Version += 1e6 },
		"damaged":     func(answer *client.Record, _ client.Record) { answer.Value[20] ^= 1 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store, isDoctored := newFakeStore(), false
			store.intercept = func(request *Request, record *fakeRecord) (time.Duration, *client.Result, error) {
				if isDoctored || request.Kind != history.KindGet || record.previous.Version == 0 {
					return 0, nil, nil
				}
				isDoctored = true
				answer := &client.Result{Record: record.current}
				if corrupt(&answer.Record, record.previous); answer.Version == 0 {
					return 0, answer, client.ErrNotFound
				}
				return 0, answer, nil
			}
			if measurement, report := runWithHistory(t, newTestConfig(store), 0); measurement.WrongCount == 0 || report.ViolationCount == 0 {
				t.Errorf("%d wrong answers and %d violations, expected some of both", measurement.WrongCount, report.ViolationCount)
			}
		})
	}
}

func TestLatencyCountsFromTheScheduledTime(t *testing.T) {
	t.Parallel()
	config := newTestConfig(newFakeStore())
	// A start in the past puts the generator behind its schedule, although the store answers at once.
	measurement, _ := runWithHistory(t, config, -config.Duration/2)
	if summary := measurement.Summarize(); summary.ReadP99Ms < 140 || summary.LagP99Ms < 140 {
		t.Errorf("read p99 %v ms and lag p99 %v ms, expected at least 140", summary.ReadP99Ms, summary.LagP99Ms)
	}
}

func TestLeasesOutliveALongWaitForTheStart(t *testing.T) {
	t.Parallel()
	config := newTestConfig(newFakeStore())
	config.TTL = 2 * time.Second
	if measurement, report := runWithHistory(t, config, 3*time.Second); measurement.Counts != (Counts{}) || report.Err() != nil {
		t.Errorf("failures %+v and check %v, expected none", measurement.Counts, report.Err())
	}
}

func TestUnansweredRenewalsLoseTheLeaseOnce(t *testing.T) {
	t.Parallel()
	store := newFakeStore()
	store.intercept = func(request *Request, _ *fakeRecord) (time.Duration, *client.Result, error) {
		if request.Kind == history.KindRenew && strings.HasSuffix(request.Key, "00000003") {
			return time.Millisecond, &client.Result{}, &client.UnknownError{Cause: context.DeadlineExceeded}
		}
		return 0, nil, nil
	}
	config := newTestConfig(store)
	config.TTL, config.Duration = 2*time.Second, 2100*time.Millisecond
	measurement, report := runWithHistory(t, config, 0)
	if measurement.LeaseLossCount != 1 || measurement.UnknownCount == 0 || measurement.WrongCount != 0 || report.Err() != nil {
		t.Errorf("failures %+v and check %v, expected one loss, unknown outcomes and no wrong answer", measurement.Counts, report.Err())
	}
	intervals := measurement.Summarize().Intervals
	if index := slices.IndexFunc(intervals, func(interval Interval) bool { return interval.LeaseLossCount == 1 }); index < 1 {
		t.Errorf("the loss is in interval %d of %+v, expected it at the end of the TTL", index, intervals)
	}
}

func TestShardsCoverTheRunAndMerge(t *testing.T) {
	t.Parallel()
	store, start := newFakeStore(), time.Now()
	var parts []*Measurement
	for index := range 3 {
		config := newTestConfig(store)
		config.Shard = config.GetWholeShard().Split(index, 3)
		generator, err := Prepare(t.Context(), config)
		if err != nil {
			t.Fatal(err)
		}
		defer generator.Close()
		parts = append(parts, generator.Measure())
		parts[index].StartTime = start
		parts[index].add(true, time.Duration(index+1)*time.Millisecond)
	}
	var decoded []*Measurement
	data, err := json.Marshal(parts)
	if err := errors.Join(err, json.Unmarshal(data, &decoded)); err != nil {
		t.Fatal(err)
	}
	total, err := Merge(decoded)
	if err != nil {
		t.Fatal(err)
	}
	if summary := total.Summarize(); len(store.records) != 110 || summary.WorkerCount != 7 || summary.ReadP50Ms != 2 || summary.MaxWaitMs != 3 {
		t.Errorf("%d keys and %+v, expected 110 keys, 7 workers, a median of 2 ms and a maximum of 3 ms", len(store.records), summary)
	}
	if _, err := Merge(append(decoded, decoded[1])); err == nil {
		t.Error("merging a shard twice: no error")
	}
	decoded[1].Settings.Seed++
	if _, err := Merge(decoded); err == nil {
		t.Error("merging another run's shard: no error")
	}
}

func TestZipfMatchesItsDistribution(t *testing.T) {
	const count, drawCount, exponent = 100, 1_000_000, 0.99
	table, random, hits := newZipf(count, exponent), rand.NewPCG(1, 1), make([]float64, count)
	for range drawCount {
		hits[table.draw(random.Uint64())]++
	}
	slices.Sort(hits)
	for _, rank := range []int{2, 5, 20} {
		if ratio, expected := hits[count-1]/hits[count-rank], math.Pow(float64(rank), exponent); math.Abs(ratio/expected-1) > 0.04 {
			t.Errorf("rank 1 is %v times as frequent as rank %d, expected %v", ratio, rank, expected)
		}
	}
}

// echoClient answers at once with the lease's latest value, so that a benchmark measures the generator alone.
type echoClient struct {
	generator *Generator
	value     []byte
}

func (c *echoClient) Close() error { return nil }

func (c *echoClient) Start(requests []*Request) {
	for _, request := range requests {
		index, _ := strconv.Atoi(request.Key[len(request.Key)-keyDigitCount:])
		sequence := c.generator.leases[index].sentSequence
		c.value = c.generator.leaseData.buildValue(c.value, index, sequence)
		request.Callback(client.Result{Record: client.Record{Version: uint64(sequence), Token: 1, Value: c.value}}, nil)
	}
}

func BenchmarkGeneratorAlone(b *testing.B) {
	config := Config{Settings: NewSettings(ProfileBatched, DefaultLeaseCount)}
	config.WorkerCount, config.Rate = 1, 200_000
	config.Shard = config.GetWholeShard()
	g := newGenerator(config)
	g.workers = []Client{&echoClient{generator: g}}
	if err := g.runClosedLoop(b.Context(), g.listLeaseCalls(g.newLeaseWrite)); err != nil {
		b.Fatal(err)
	}
	l, now := g.senders[0], g.clock.read()
	l.recorder.setWindow(window{start: now, end: now + time.Hour, interval: time.Hour})
	for b.Loop() {
		l.sendNext(now, now, now)
	}
}
