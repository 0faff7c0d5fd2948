package client

import (
	"cmp"
	"time"

	"github.com/epochkv/epochkv/api"
)

// journal/pacing.md has the measurements behind these values.
const (
	// maxWindow bounds the time for which a request is held while the previous write has no answer.
	maxWindow = 3 * time.Millisecond
	// A client whose reads go to many nodes has few for each. While the queue delay exceeds minSparseQueueDelay, fewer
	// than minBatchCount are held for sparseWindowFactor times the excess, up to maxSparseWindow. That many responses
	// fill a packet. See journal/wide-cluster.md.
	minBatchCount       = 4
	minSparseQueueDelay = time.Millisecond
	sparseWindowFactor  = 4
	maxSparseWindow     = 8 * time.Millisecond
	// concurrentWriteCount is the number of writes for which an overlap of two requests marks their callers as concurrent.
	concurrentWriteCount = 4
	// toleratedQueueDelay is the part of the queue delay that opens no window, since wake-ups alone can cause it.
	toleratedQueueDelay = 250 * time.Microsecond
	// maxHeldCount is the number of requests from which a larger write saves little.
	maxHeldCount = 32
	// sampleTimeout replaces a sample whose response is lost.
	sampleTimeout = time.Second
	// A lasting queue delay above congestedQueueDelay suggests a lack of packets, which no priority at a node relieves.
	// Reads are then held for the excess, up to maxCongestedWindow. See journal/target-size.md.
	congestedQueueDelay = 8 * time.Millisecond
	maxCongestedWindow  = 200 * time.Millisecond
	// That alone needs a long queue, and oscillates. So they are also held for meanExcessFactor times the moving average of
	// the excess over meanExcessTime, in which a sample counts with at most maxAveragedExcess. See journal/packet-rate.md.
	meanExcessFactor  = 3
	meanExcessTime    = time.Second
	maxAveragedExcess = 16 * time.Millisecond
	// A full queue stops replication, and so all samples. Reads are then held for half of the time without an outcome
	// that exceeds toleratedSilence. See journal/cold-start.md.
	toleratedSilence = 50 * time.Millisecond
)

// writeWindow lets the concurrent requests of a connection share a write, and so their responses, while requests queue
// in the cluster. It spaces the writes by that queue delay. A caller that sends one request after another never waits.
// The zero value is ready for use.
type writeWindow struct {
	queueDelay, writtenAt time.Duration
	// remainingWriteCount counts down from concurrentWriteCount. hasQueuedWrite is set if a queued request is no read.
	remainingWriteCount int
	hasQueuedWrite      bool
	// queued is the last request for the next write, written that of the previous write, and sample the request whose
	// latency is being measured from sampledAt. Their responses clear the last two.
	queued, written, sample trackedRequest
	sampledAt               time.Duration
	queuedCount             int
	// The queue delay is a latency less its base.
	readBase, writeBase baseLatency
	// previousQueueDelay is the sample before queueDelay.
	previousQueueDelay time.Duration
	// meanExcess is the moving average of getExcessDelay, up to averagedAt.
	meanExcess, averagedAt time.Duration
	// silentSince is the time of the first write of only reads since the last outcome or sample, or 0.
	silentSince time.Duration
}

// trackedRequest is a request that a node answers as soon as it can. The zero value stands for none.
type trackedRequest struct {
	callID  uint64
	isWrite bool
}

func (w *writeWindow) observeRequest(request *api.Request) {
	w.queuedCount++
	w.hasQueuedWrite = w.hasQueuedWrite || request.Operation != api.Operation_OPERATION_GET
	if request.WaitMs == 0 {
		if w.written.callID != 0 {
			w.remainingWriteCount = concurrentWriteCount
		}
		w.queued = trackedRequest{request.CallId, request.IsWrite()}
	}
}

// getDelay returns the time from now for which the queued requests are held.
func (w *writeWindow) getDelay(now time.Duration) time.Duration {
	var window time.Duration
	if w.queuedCount < maxHeldCount && w.written.callID != 0 {
		window = min(w.queueDelay, maxWindow)
	}
	if w.queuedCount < minBatchCount && w.remainingWriteCount > 0 && !w.hasQueuedWrite {
		window = max(window, min(sparseWindowFactor*(w.queueDelay-minSparseQueueDelay), maxSparseWindow))
	}
	return max(w.writtenAt+max(window, w.getCongestedWindow())-now, 0)
}

func (w *writeWindow) getCongestedWindow() time.Duration {
	if w.queuedCount >= maxHeldCount || w.remainingWriteCount == 0 || w.hasQueuedWrite {
		return 0
	}
	silence := w.writtenAt - cmp.Or(w.silentSince, w.writtenAt)
	return min(max(w.getExcessDelay()+meanExcessFactor*w.meanExcess, (silence-toleratedSilence)/2), maxCongestedWindow)
}

// getExcessDelay needs two samples, so that a single stall, such as a failover, delays no later read.
func (w *writeWindow) getExcessDelay() time.Duration {
	return max(min(w.queueDelay, w.previousQueueDelay)-congestedQueueDelay, 0)
}

func (w *writeWindow) observeWrite(now time.Duration) {
	if w.sample.callID != 0 && now-w.sampledAt > sampleTimeout {
		w.sample = trackedRequest{}
		w.readBase.restartPeriod()
		w.writeBase.restartPeriod()
	}
	if w.sample.callID == 0 {
		w.sample, w.sampledAt = w.queued, now
	}
	if w.silentSince == 0 && !w.hasQueuedWrite {
		w.silentSince = now
	}
	w.written, w.writtenAt = w.queued, now
	w.queued, w.queuedCount, w.hasQueuedWrite = trackedRequest{}, 0, false
	w.remainingWriteCount = max(w.remainingWriteCount-1, 0)
}

func (w *writeWindow) observeResponse(response *api.Response, now time.Duration) {
	if response.Epoch != 0 || response.CallId == w.sample.callID {
		w.silentSince = 0
	}
	if response.CallId == w.written.callID {
		w.written = trackedRequest{}
	}
	if response.CallId != w.sample.callID {
		return
	}
	latency, base, isWrite := now-w.sampledAt, &w.readBase, w.sample.isWrite
	if isWrite {
		base = &w.writeBase
	}
	w.sample = trackedRequest{}
	// A rejection needs neither a replica nor a disk, so it must not set the base. The read of an absent key needs a replica.
	if response.Status == api.Status_STATUS_OK || response.Status == api.Status_STATUS_NOT_FOUND && !isWrite {
		base.addSample(latency, now)
		w.previousQueueDelay, w.queueDelay = w.queueDelay, latency-base.value-toleratedQueueDelay
		w.meanExcess += (min(w.getExcessDelay(), maxAveragedExcess) - w.meanExcess) * min(now-w.averagedAt, meanExcessTime) / meanExcessTime
		w.averagedAt = now
	}
}
