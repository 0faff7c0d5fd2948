package faulttest

import (
	"math"
	"time"
)

const (
	// maxSustainedP99 bounds the latency at a rate that counts as sustained.
	maxSustainedP99 = 500 * time.Millisecond
	// fullGoodputShare allows for the answers that cross the ends of a period.
	fullGoodputShare  = 0.97
	minCapacity       = 200
	trialRateStep     = 1.5
	capacityPrecision = 1.06
	// leasesPerTrialWorker is low, so that a trial's set-up is quick, and the expiry of its leases disturbs no later job.
	leasesPerTrialWorker = 4
)

// measureCapacity returns the highest rate that the cluster sustains with no failure and p99 within maxSustainedP99.
// It searches from initialRate. duringTrial, if not nil, is called with each trial's duration, and can inject a fault.
func (f *fleet) measureCapacity(initialRate, readShare float64, duringTrial func(time.Duration)) float64 {
	capacity := searchRate(initialRate, minCapacity, chooseForm(f.run, 1.25, capacityPrecision), func(rate float64) bool {
		// One disturbed trial would lower the capacity, and so every load that is derived from it.
		return f.runTrial(rate, readShare, duringTrial) || !f.IsShort && f.runTrial(rate, readShare, duringTrial)
	})
	f.require(capacity > 0, "the cluster does not sustain %d operations a second", minCapacity)
	f.addFigure("capacity_per_second", capacity)
	return capacity
}

// searchRate returns a rate that passes, and is within a factor of precision below one that does not.
// It returns 0 if no rate from initialRate down to minRate passes.
func searchRate(initialRate, minRate, precision float64, passes func(rate float64) bool) float64 {
	passed, failed := 0.0, math.Inf(1)
	for rate := initialRate; failed > precision*passed; {
		if passes(rate) {
			passed = rate
		} else {
			failed = rate
		}
		switch {
		case passed == 0 && rate <= minRate:
			return 0
		case passed == 0:
			rate = max(minRate, rate/trialRateStep)
		case math.IsInf(failed, 1):
			rate *= trialRateStep
		default:
			rate = math.Sqrt(passed * failed)
		}
	}
	return passed
}

// measureRenewalThroughput returns the highest goodput of renewals at any latency, and at least sustainedRate.
// Batches grow with the queues, so it can be several times the result of measureCapacity.
func (f *fleet) measureRenewalThroughput(sustainedRate float64, duringTrial func(time.Duration)) float64 {
	// The goodput is that of a trial's second half, in which the queues are already filled.
	const trialDuration = 10 * time.Second
	throughput := sustainedRate
	// Goodput still rises after the first failures, so the search ends only at a rate well above it.
	for rate := sustainedRate; rate < trialRateStep*throughput; {
		rate *= trialRateStep
		trial := f.runTrialJob(rate, 0, trialDuration, duringTrial)
		end := trial.getPeriod().end
		throughput = max(throughput, trial.measure(period{end - trialDuration/2, end}).Goodput)
	}
	f.addFigure("throughput_per_second", throughput)
	return throughput
}

func (f *fleet) runTrial(rate, readShare float64, duringTrial func(time.Duration)) (isSustained bool) {
	trial := f.runTrialJob(rate, readShare, chooseForm(f.run, time.Second, 4*time.Second), duringTrial)
	return trial.isSustained(trial.getPeriod(), chooseForm(f.run, 0.9, fullGoodputShare))
}

// runTrialJob returns once the job has ended and the cluster is healthy.
func (f *fleet) runTrialJob(rate, readShare float64, duration time.Duration, duringTrial func(time.Duration)) *job {
	spec := f.newJobSpec(rate, readShare)
	spec.name, spec.isTrial, spec.leaseCount, spec.ttl = "capacity trial", true, leasesPerTrialWorker*spec.workerCount, 0
	// The set-up is an overload too, whose effects would lower the capacity, and so every load that is derived from it.
	spec.warmup = chooseForm(f.run, time.Second, recoveryDelay)
	spec.duration = duration
	if f.interfaceName != interfaceNative {
		spec.leaseCount = spec.workerCount // One lease opens such a worker's only connection.
	}
	trial := f.startJob(spec)
	if duringTrial != nil {
		duringTrial(spec.duration)
	}
	trial.wait()
	f.waitForSuccess(settleTimeout, f.checkStatus)
	f.addEvent("the trial had the result %+v", trial.measure(trial.getPeriod()))
	return trial
}

// isSustained reports whether j, which has ended, had no failure, p99 within maxSustainedP99, and minGoodputShare of its rate.
func (j *job) isSustained(during period, minGoodputShare float64) bool {
	measured := j.measure(during)
	return measured.FailureCount == 0 && max(measured.P99, measured.WriteP99) <= maxSustainedP99 &&
		measured.Goodput >= minGoodputShare*j.rate
}
