// Package epochtrace follows epoch changes through the messages between members, for the simulator and the fault runs.
package epochtrace

import "github.com/epochkv/epochkv/internal/wire"

// Step is a point in an epoch change or a catch-up, at which a fault can be injected.
type Step string

// The steps.
const (
	StepLearner   Step = "learner"
	StepSnapshot  Step = "snapshot"
	StepBegin     Step = "begin"
	StepSeal      Step = "seal"
	StepSealReply Step = "seal_reply"
	StepFetch     Step = "fetch"
	StepPrepared  Step = "prepared"
	StepActivate  Step = "activate"
	StepRegister  Step = "register"
)

type stepList []Step

func (l *stepList) addIf(step Step, isReached bool) {
	if isReached {
		*l = append(*l, step)
	}
}

// ListMessageSteps returns the steps that envelope marks, apart from those of its map update.
func ListMessageSteps(envelope *wire.Envelope) []Step {
	var steps stepList
	steps.addIf(StepSnapshot, envelope.Peer.GetSnapshotChunk() != nil)
	steps.addIf(StepSeal, len(envelope.Peer.GetSeals()) > 0)
	steps.addIf(StepSealReply, len(envelope.Peer.GetSealReplies()) > 0)
	steps.addIf(StepFetch, len(envelope.Peer.GetFetches()) > 0)
	for _, report := range envelope.Report.GetCopies() {
		steps.addIf(StepPrepared, report.OwnerPhase == wire.OwnerPhase_OWNER_PHASE_PREPARED)
	}
	steps.addIf(StepRegister, envelope.RegisterReply.GetIncarnation() != 0)
	return steps
}

// ListSteps returns the steps that the revision marks.
func (r Revision) ListSteps() []Step {
	var steps stepList
	steps.addIf(StepLearner, r.CountNewLearners() > 0)
	steps.addIf(StepBegin, r.BeginsEpoch())
	steps.addIf(StepActivate, r.IsLatest && r.Info.Active.GetNumber() > r.Previous.GetActive().GetNumber())
	return steps
}
