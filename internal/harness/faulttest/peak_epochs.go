package faulttest

import (
	"bytes"
	"cmp"
	"encoding/json"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/epochkv/epochkv/internal/harness/localcluster"
)

// The messages of the controller's log that docs/operations/monitoring.md describes, and the start of a failover's reason.
const (
	beginMessage      = "beginning epoch"
	activationMessage = "activated epoch"
	failoverPrefix    = "failover"
)

// epochEvent is a line of a controller member's log. No proxy can read the messages of a cluster with TLS.
type epochEvent struct {
	Time             time.Time
	Message          string `json:"msg"`
	Partition, Epoch uint64
	Owner, Reason    string
	// activeOwner is the partition's owner before the event.
	activeOwner string
}

// parseEpochEvents returns the beginnings and activations of epochs in logs, in the order of their times.
func parseEpochEvents(logs []byte) (events []epochEvent) {
	for line := range bytes.Lines(logs) {
		var event epochEvent
		if json.Unmarshal(line, &event) == nil && (event.Message == beginMessage || event.Message == activationMessage) {
			events = append(events, event)
		}
	}
	slices.SortStableFunc(events, func(a, b epochEvent) int { return a.Time.Compare(b.Time) })
	owners := map[uint64]string{}
	for index, event := range events {
		if events[index].activeOwner = owners[event.Partition]; event.Message == activationMessage {
			owners[event.Partition] = event.Owner
		}
	}
	return events
}

func (e epochEvent) isFailover() bool {
	return e.Message == beginMessage && strings.HasPrefix(e.Reason, failoverPrefix)
}

func (e epochEvent) isOwnerChange() bool {
	return e.Message == activationMessage && e.Owner != e.activeOwner
}

func (p *peak) getEventTime(event epochEvent) time.Duration { return event.Time.Sub(p.recorder.origin) }

// listEpochEvents returns the events in during, which must follow the first placement.
func (p *peak) listEpochEvents(during period) []epochEvent {
	var logs []byte
	for _, process := range p.cluster.ListProcesses() {
		if process.Role == localcluster.RoleController {
			log, err := os.ReadFile(process.LogFile)
			p.requireNoError(err)
			logs = append(append(logs, log...), '\n')
		}
	}
	events := parseEpochEvents(logs)
	p.require(len(events) >= p.setup.PartitionCount, "the controller's logs have %d events, expected one for each partition", len(events))
	return slices.DeleteFunc(events, func(event epochEvent) bool {
		return p.getEventTime(event) < during.start || p.getEventTime(event) >= during.end
	})
}

// expectNoNeedlessFailover expects that each failover in during began while its owner's zone had a fault.
func (p *peak) expectNoNeedlessFailover(during period) {
	var failoverCount, needlessCount, changeCount int
	var firstReason string
	for _, event := range p.listEpochEvents(during) {
		if event.isOwnerChange() {
			changeCount++
		}
		if !event.isFailover() {
			continue
		}
		failoverCount++
		if !p.isFaulty(p.getZoneOf(cmp.Or(event.activeOwner, event.Owner)), p.getEventTime(event)) {
			needlessCount, firstReason = needlessCount+1, cmp.Or(firstReason, event.Reason)
		}
	}
	p.expectUnlessKnown(symptomNewEpoch, needlessCount == 0, "%d failovers replaced a healthy owner; the first: %s", needlessCount, firstReason)
	p.addCount("failover_count", failoverCount)
	p.addCount("needless_failover_count", needlessCount)
	p.addCount("owner_change_count", changeCount)
}
