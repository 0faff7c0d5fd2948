package wire

import "fmt"

// The values of LossCheck.Verdict.
const (
	VerdictYes     = "yes"
	VerdictNo      = "no"
	VerdictUnknown = "unknown"
)

// NewLossCheck returns a LossCheck. reason is empty for VerdictYes.
func NewLossCheck(subject, verdict, reason string) *LossCheck {
	return &LossCheck{Subject: subject, Verdict: verdict, Reason: reason}
}

// CheckZoneLoss predicts whether the controller keeps a majority without zone. s is the leader's view, or nil.
func (s *GroupStatus) CheckZoneLoss(zone string) *LossCheck {
	if s == nil || s.Name != s.Leader {
		return NewLossCheck("controller", VerdictUnknown, "the controller's leader has not described its members")
	}
	voterCount, remainingCount, unzonedCount := 0, 0, 0
	for _, member := range s.Members {
		if member.IsLearner {
			continue
		}
		voterCount++
		switch {
		case member.State != "leader" && member.State != "follower", member.IsDiskStalled, member.Zone == zone:
		case member.Zone == "":
			unzonedCount++
		default:
			remainingCount++
		}
	}
	switch {
	case 2*remainingCount > voterCount:
		return NewLossCheck("controller", VerdictYes, "")
	case 2*(remainingCount+unzonedCount) > voterCount:
		return NewLossCheck("controller", VerdictUnknown, fmt.Sprintf("%d controller members have no --zone", unzonedCount))
	default:
		return NewLossCheck("controller", VerdictNo,
			fmt.Sprintf("%d of %d controller members would be working, which is no majority", remainingCount+unzonedCount, voterCount))
	}
}

// AddControllerChecks adds the result of CheckZoneLoss to each of zones.
func (s *GroupStatus) AddControllerChecks(zones []*ZoneStatus) {
	for _, zone := range zones {
		zone.LossChecks = append(zone.LossChecks, s.CheckZoneLoss(zone.Name))
	}
}
