package planner

import (
	"math/rand/v2"
	"time"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// A leader cannot tell whether the controller has lost commands, whose revisions and incarnations the nodes still know.
// So its first command skips a random number of revisions, which makes a repetition improbable. Once a node shows a
// revision that the leader has not issued, another skip puts all records above it. See journal/controller-recovery.md.

const (
	// maxRevisionSkip leaves room for 2^30 terms between maxClockRevision and 2^63.
	maxRevisionSkip = 1 << 32
	// clockRevisionsPerMs is about maxRevisionSkip in a second, which outruns two elections.
	clockRevisionsPerMs = 1 << 22
	// clockOriginMs is the start of 2026, as a Unix time. maxClockRevision is reached 34 years later.
	clockOriginMs    = 1_767_225_600_000
	maxClockRevision = 1 << 62
)

// revisionSkip is the state of the skips of one term.
type revisionSkip struct {
	random *rand.Rand
	// observedRevision is the highest that a node has sent, and proposedFloor the last revision floor, or 0.
	observedRevision, proposedFloor uint64
	isRepublishProposed             bool
}

// ObserveRevision makes the next command's revision higher than revision.
func (b *Proposer) ObserveRevision(revision uint64) {
	b.observedRevision = max(b.observedRevision, revision)
}

// ObserveReport proposes to publish every record again if report shows a revision from lost commands.
func (b *Proposer) ObserveReport(report *wire.Report) {
	b.ObserveRevision(max(report.KnownRevision, report.Incarnation, report.DrainRevision, report.Restore.GetRevision()))
	isAhead := report.KnownRevision > b.Revision
	for _, copyReport := range report.Copies {
		b.ObserveRevision(copyReport.InfoRevision)
		// A follower can apply a proposed change, and pass it to a node, before the leader's disk has it.
		if _, p, exists := b.Partitions.FindCovering(routing.Partition(copyReport.Partition)); exists {
			isAhead = isAhead || copyReport.InfoRevision > p.Info.Revision && !b.GetProgress(p).IsProposed
		}
	}
	if isAhead && !b.isRepublishProposed {
		b.isRepublishProposed, b.GetCommand().Republishes = true, true
	}
}

// OnRepublished permits the next such proposal.
func (b *Proposer) OnRepublished() { b.isRepublishProposed = false }

func (b *Proposer) setRevisionFloor(command *wire.Command) {
	issuedRevision := max(b.Revision, b.proposedFloor)
	if ids.ClusterVersion(command.FormatVersion) >= ids.ClusterVersion4 && (b.proposedFloor == 0 || b.observedRevision > issuedRevision) {
		b.proposedFloor = DrawRevisionFloor(b.random, max(issuedRevision, b.observedRevision))
		command.RevisionFloor = b.proposedFloor
	}
}

// DrawRevisionFloor returns the end of a random skip from revision.
func DrawRevisionFloor(random *rand.Rand, revision uint64) uint64 {
	return revision + 1 + random.Uint64N(maxRevisionSkip)
}

// GetClockRevision returns a revision that exceeds those of any lost history if wallTime is right. A node would take a
// higher lost incarnation, which only its peers know, for that of a second process.
func GetClockRevision(wallTime time.Time) uint64 {
	return uint64(min(max(wallTime.UnixMilli()-clockOriginMs, 0), maxClockRevision/clockRevisionsPerMs)) * clockRevisionsPerMs
}
