package faulttest

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/harness/faulttest/report"
	"github.com/epochkv/epochkv/internal/harness/faulttest/zonenet"
)

const (
	// MinPeakRate is the lowest Options.Rate, which has 100 workers.
	MinPeakRate = 100 * ratePerWorker
	// minSearchRate ends a search that has found no passing rate. It has 1,000 workers.
	minSearchRate = 1000 * ratePerWorker
	// shortPeakRate replaces the search for the capacity in the short form.
	shortPeakRate     = 2000 * ratePerWorker
	peakLoadShare     = 0.75
	peakTrialDuration = 10 * time.Second
	// initialRatePerCore starts the search for a capacity.
	initialRatePerCore = 25_000
	// guardPrecision is the ratio between the lowest failing and the highest passing rate that ends a search.
	guardPrecision = 1.1
)

// peakDriver chooses the rates of a scenario's runs, and collects their results.
type peakDriver struct {
	ctx     context.Context
	options Options
	result  *report.Result
	start   time.Time
}

func runPeakScenario(ctx context.Context, s peakScenario, options Options) *report.Result {
	d := &peakDriver{ctx: ctx, options: options, start: time.Now(), result: &report.Result{Violations: []report.Violation{}}}
	rate := options.Rate
	switch {
	case s.run == nil:
		d.getCapacity(survivorZoneCount)
		d.getCapacity(zonenet.ZoneCount)
	case rate == 0 && options.IsShort:
		rate = shortPeakRate
	case rate == 0:
		rate = peakLoadShare * d.getCapacity(s.survivingZoneCount)
	}
	switch {
	case s.run == nil || d.result.ViolationCount > 0:
	case options.SearchesRate:
		d.searchPassingRate(s.name, rate)
	default:
		request, search := isolatedRequest{ScenarioName: s.name, Options: options}, d.result
		request.Options.Rate = rate
		d.result = runIsolated(ctx, request)
		d.result.Trials, d.result.Figures = search.Trials, slices.Concat(search.Figures, d.result.Figures)
		d.result.InvalidReasons = slices.Concat(search.InvalidReasons, d.result.InvalidReasons)
	}
	d.result.Scenario, d.result.Seed, d.result.IsShort, d.result.Duration = s.name, options.Seed, options.IsShort, time.Since(d.start)
	d.result.Rate, d.result.SearchesRate, d.result.WorkerCount = options.Rate, options.SearchesRate, options.WorkerCount
	return d.result
}

// getCapacity returns the capacity of a cluster whose nodes are those of zoneCount zones. Each partition has three copies on them.
func (d *peakDriver) getCapacity(zoneCount int) float64 {
	capacity := d.options.Capacities[zoneCount]
	if capacity == 0 {
		request := isolatedRequest{TrialZoneCount: zoneCount}
		coreCount := zoneCount * cmp.Or(d.options.ZoneCoreCount, DefaultZoneCoreCount)
		capacity = d.search(request, cmp.Or(d.options.Rate, float64(initialRatePerCore*coreCount)), capacityPrecision)
		if capacity == 0 {
			d.result.AddFailure(fmt.Sprintf("%d zones do not sustain %d operations a second", zoneCount, minSearchRate))
		} else if d.options.Capacities != nil && d.result.ViolationCount+len(d.result.InvalidReasons) == 0 {
			d.options.Capacities[zoneCount] = capacity
		}
	}
	d.result.Figures = append(d.result.Figures, report.Figure{Name: fmt.Sprintf("capacity_of_%d_zones_per_second", zoneCount), Value: capacity})
	return capacity
}

func (d *peakDriver) searchPassingRate(name string, initialRate float64) {
	rate := d.search(isolatedRequest{ScenarioName: name}, initialRate, guardPrecision)
	d.result.Figures = append(d.result.Figures, report.Figure{Name: "highest_passing_rate_per_second", Value: rate})
}

// search returns the highest rate at which a run of request has no symptom, or 0. It repeats a failed invalid run once.
// The result is invalid if the last run at that rate, or at the next higher one, was.
func (d *peakDriver) search(request isolatedRequest, initialRate, precision float64) float64 {
	request.Options, request.ExpectsAllSymptoms = d.options, true
	var lastPassed, lastFailed report.Trial
	rate := searchRate(initialRate, minSearchRate, precision, func(rate float64) bool {
		request.Options.Rate = rate
		for attempt := 0; attempt < 2 && d.ctx.Err() == nil; attempt++ {
			trial := d.result.AddTrial(rate, runIsolated(d.ctx, request))
			if d.options.OnTrial != nil {
				d.options.OnTrial(trial)
			}
			if trial.HasPassed {
				lastPassed = trial
				return true
			}
			if lastFailed = trial; len(trial.InvalidReasons) == 0 {
				break
			}
		}
		return false
	})
	for _, trial := range []report.Trial{lastPassed, lastFailed} {
		for _, reason := range trial.InvalidReasons {
			d.result.InvalidReasons = append(d.result.InvalidReasons, fmt.Sprintf("in the trial at %.0f, %s", trial.Rate, reason))
		}
	}
	return rate
}

// runCapacityTrial records a symptom unless the cluster sustains the run's rate.
func (p *peak) runCapacityTrial() {
	spec := p.newMainJobSpec()
	spec.isTrial = true
	p.startMainJob(spec)
	during := period{start: p.readClock()}
	p.sleep(peakTrialDuration + 2*jobInterval)
	during.end = p.readClock()
	p.stopMainJob()
	result, measured := p.mainJob.result, p.mainJob.measure(during)
	p.expect(result.WrongCount == 0, "the trial had %d wrong answers: %s", result.WrongCount, result.FirstWrongAnswer)
	p.expectUnlessKnown(symptomSlowService, p.mainJob.isSustained(during, fullGoodputShare),
		"%d failures, a goodput of %.0f and a p99 of %v", measured.FailureCount, measured.Goodput, max(measured.P99, measured.WriteP99))
	p.addDuration("p99", measured.P99)
}
