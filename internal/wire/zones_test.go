package wire

import "testing"

func TestControllerSurvivesAZoneOnlyWithAWorkingMajorityOutsideIt(t *testing.T) {
	for _, test := range []struct {
		zones           [3]string
		state, expected string
	}{
		{[3]string{"a", "b", "c"}, "follower", VerdictYes},
		{[3]string{"a", "b", "c"}, "unreachable", VerdictNo},
		{[3]string{"a", "b", "a"}, "follower", VerdictNo},
		{[3]string{"a", "b", ""}, "follower", VerdictUnknown},
	} {
		group := &GroupStatus{Members: []*GroupMemberStatus{
			{Zone: test.zones[0], State: "leader"}, {Zone: test.zones[1], State: "follower"}, {Zone: test.zones[2], State: test.state},
		}}
		if check := group.CheckZoneLoss("a"); check.Verdict != test.expected {
			t.Errorf("%+v: %v", test, check)
		}
	}
}
