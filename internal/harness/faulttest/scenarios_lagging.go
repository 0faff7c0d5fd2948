package faulttest

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/faulttest/faultfs"
)

// maxLogCatchUpOutage bounds a failover to a survivor whose missed writes are still in a log.
const maxLogCatchUpOutage = 3 * time.Second

// laggingRun is the state of runLaggingSurvivor.
type laggingRun struct {
	*run
	// writer writes dataBytes of records, which are too many for the history.
	writer    *client.Client
	dataBytes int
}

// runLaggingSurvivor kills an owner while a replica lacks a fifteenth of the data, and again while it lacks more than
// any log holds.
func runLaggingSurvivor(r *run) {
	s := r.newSetup(32)
	s.Tuning.LogMemoryBytes = chooseForm(r, 1<<20, 0)
	r.start(s)
	l := laggingRun{run: r, writer: r.newCaller("writer").client, dataBytes: chooseForm[int](r, 45e6, 3e9)}
	l.writeRecords(l.dataBytes)
	l.failOverWithLogCatchUp()
	l.failOverWithSnapshots()
	lossCount := r.load.leaseLossCount.Load()
	r.expect(lossCount == 0, "%d leases were lost, expected none", lossCount)
}

func (l laggingRun) failOverWithLogCatchUp() {
	owner, lagging, _ := l.drawMembers(l.getTarget())
	installedCount := l.getChildState(lagging).Node.SnapshotsInstalled
	l.pause(lagging)
	l.writeRecords(l.dataBytes / 15)
	l.resume(lagging)
	outage := l.measureOwnerLoss(owner)
	l.addDuration("log_catch_up_outage", outage)
	l.expect(outage <= maxLogCatchUpOutage, "service resumed after %v, expected at most %v", outage, maxLogCatchUpOutage)
	installedCount = l.getChildState(lagging).Node.SnapshotsInstalled - installedCount
	l.expect(installedCount == 0, "%s installed %d snapshots, expected none", lagging, installedCount)
	l.restart(owner)
	l.waitUntilHealthy()
}

func (l laggingRun) failOverWithSnapshots() {
	owner, lagging, _ := l.drawMembers(l.getTarget())
	// The short form has so little data that only a slow disk makes the snapshots outlast the controller's timeout.
	copyTime := 5 * time.Second
	if l.IsShort {
		l.setDiskFaults(lagging, faultfs.Faults{BufferedBytesPerSecond: l.dataBytes / int(copyTime.Seconds())})
	}
	l.pause(lagging)
	// Owners stream to a paused node until they find it unreachable, and those entries would reach it later.
	l.sleep(time.Second)
	l.writeRecords(l.dataBytes * 4 / 3)
	if !l.IsShort {
		copyTime = l.measureCopyTime(filepath.Dir(l.cluster.GetProcess(lagging).DataDirectory))
	}
	l.resume(lagging)
	l.sleep(500 * time.Millisecond)
	l.expect(!l.getStatus().IsHealthy, "the status is healthy while %s needs snapshots", lagging)
	outage := l.measureOwnerLoss(owner)
	l.addDuration("copy_time", copyTime)
	l.addDuration("snapshot_outage", outage)
	l.expect(outage <= copyTime*3/2, "service resumed after %v, expected at most 1.5 times %v", outage, copyTime)
	l.setDiskFaults(lagging, faultfs.Faults{})
	l.restart(owner)
}

// writeRecords writes byteCount bytes of values, to the keys of the data in turn.
func (l laggingRun) writeRecords(byteCount int) {
	const batchCount = 500
	value, count := make([]byte, recordBytes), byteCount/recordBytes
	for first := 0; first < count; first += batchCount {
		var batch []client.Operation
		for index := first; index < min(first+batchCount, count); index++ {
			batch = append(batch, client.OpPut(fmt.Sprintf("bulk/%d", index%(l.dataBytes/recordBytes)), value))
		}
		for _, result := range l.writer.Batch(l.ctx, batch...) {
			l.requireNoError(result.Err)
		}
	}
}

// measureOwnerLoss kills owner, and returns the time until keys in every partition have taken a write.
// It expects that the controller supersedes no epoch meanwhile.
func (l laggingRun) measureOwnerLoss(owner string) time.Duration {
	const probeCount = 256
	supersededCount := l.observer.getCounts().supersededCount
	killedAt := l.kill(owner)
	l.runConcurrently(probeCount, func(index int) {
		l.probe.requireSuccess(newPutRequest(fmt.Sprintf("probe/%d", index), valueBytes))
	})
	supersededCount = l.observer.getCounts().supersededCount - supersededCount
	l.expect(supersededCount == 0, "%d epochs were superseded, expected none", supersededCount)
	return l.readClock() - killedAt
}

// measureCopyTime returns the time to send dataBytes over a loopback connection into a file in directory, and to sync it.
func (l laggingRun) measureCopyTime(directory string) time.Duration {
	file, err := os.CreateTemp(directory, "copy-")
	l.requireNoError(err)
	defer func() { l.requireNoError(errors.Join(file.Close(), os.Remove(file.Name()))) }()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	l.requireNoError(err)
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	l.requireNoError(err)
	defer sender.Close()
	receiver, err := listener.Accept()
	l.requireNoError(err)
	defer receiver.Close()

	startedAt, block := l.readClock(), make([]byte, 1<<20)
	var group errgroup.Group
	group.Go(func() (err error) {
		for remaining := l.dataBytes; remaining > 0 && err == nil; remaining -= len(block) {
			_, err = sender.Write(block[:min(remaining, len(block))])
		}
		return errors.Join(err, sender.Close())
	})
	_, err = io.Copy(file, receiver)
	l.requireNoError(err)
	l.requireNoError(errors.Join(group.Wait(), file.Sync()))
	return l.readClock() - startedAt
}
