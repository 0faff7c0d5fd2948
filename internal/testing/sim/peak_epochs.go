package sim

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/epochkv/epochkv/internal/routing"
)

// logObserver is a slog.Handler that passes each record to onLog.
type logObserver struct{ onLog func(slog.Record) }

func (logObserver) Enabled(context.Context, slog.Level) bool { return true }

func (o logObserver) Handle(_ context.Context, record slog.Record) error {
	o.onLog(record)
	return nil
}

func (o logObserver) WithAttrs([]slog.Attr) slog.Handler { return o }

func (o logObserver) WithGroup(string) slog.Handler { return o }

// epochProposal is a controller member's log record of the beginning of an epoch. No message has the reason.
type epochProposal struct {
	at                     time.Duration
	partition              uint64
	reason                 string
	activeOwner, nextOwner *machine
}

func (e epochProposal) isFailover() bool { return strings.HasPrefix(e.reason, "failover") }

// zoneFault is a time in which the failover of a zone's owners is justified.
type zoneFault struct {
	zone       *site
	start, end time.Duration
}

func (p *peak) observeControllerLog(record slog.Record) {
	if record.Message != "beginning epoch" {
		return
	}
	proposal := epochProposal{at: p.now}
	record.Attrs(func(attribute slog.Attr) bool {
		switch attribute.Key {
		case "partition":
			proposal.partition = attribute.Value.Uint64()
		case "owner":
			proposal.nextOwner = p.machinesByAddress[attribute.Value.String()+":1"]
		case "reason":
			proposal.reason = attribute.Value.String()
		}
		return true
	})
	hashes := routing.Layout(p.config.partitionCount).Range(routing.Partition(proposal.partition))
	_, info, _ := p.observer.partitions.Find(hashes.First)
	proposal.activeOwner = p.getOwner(info)
	p.proposals = append(p.proposals, proposal)
}

// listProposals returns those from start until end.
func (p *peak) listProposals(start, end time.Duration) []epochProposal {
	return filter(p.proposals, func(e epochProposal) bool { return e.at >= start && e.at < end && e.activeOwner != nil })
}

// isNeedless reports whether e is a failover of an owner whose zone had no fault.
func (p *peak) isNeedless(e epochProposal) bool {
	const maxReportDelay = 2 * time.Second // The reports that lead to a failover can arrive after the fault's end.
	return e.isFailover() && !slices.ContainsFunc(p.faults, func(fault zoneFault) bool {
		return fault.zone == e.activeOwner.site && e.at >= fault.start && e.at <= fault.end+maxReportDelay
	})
}

// countMostMoves returns the highest number of owners that one partition has had to give up from start until end.
func (p *peak) countMostMoves(start, end time.Duration) (maxCount int) {
	counts, lastOwners := map[uint64]int{}, map[uint64]*machine{}
	for _, e := range p.listProposals(start, end) {
		// A repeated proposal for one active owner supersedes an epoch that has not served.
		if e.nextOwner != e.activeOwner && lastOwners[e.partition] != e.activeOwner {
			counts[e.partition]++
			lastOwners[e.partition], maxCount = e.activeOwner, max(maxCount, counts[e.partition])
		}
	}
	return maxCount
}

// countFastestReturn returns the most partitions that zone was to get from other zones within a second, since start.
func (p *peak) countFastestReturn(zone *site, start time.Duration) (maxCount int) {
	returns := filter(p.listProposals(start, p.now), func(e epochProposal) bool {
		return e.nextOwner.site == zone && e.activeOwner.site != zone
	})
	first := 0
	for last, e := range returns {
		for e.at-returns[first].at > time.Second {
			first++
		}
		maxCount = max(maxCount, last-first+1)
	}
	return maxCount
}
