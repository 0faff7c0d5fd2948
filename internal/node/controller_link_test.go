package node

import (
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

var testControllers = []string{"c1", "c2", "c3"}

// countReports runs a node for 10 s, and returns the number of reports that reach the leader c1, which answers each
// after answerDelay. The other members name c1 at once, or relay if they are asked to.
func countReports(copyCount int, isChanging bool, answerDelay time.Duration) (count int) {
	link := newControllerLink(testControllers)
	var answerTimes []time.Duration
	for now := time.Second; now < 11*time.Second; now += time.Millisecond {
		if len(answerTimes) > 0 && answerTimes[0] <= now {
			answerTimes = answerTimes[1:]
			link.handleMapUpdate(&wire.MapUpdate{}, now)
		}
		link.isReportDue = link.isReportDue || isChanging
		switch {
		case !link.isDue(now, copyCount):
		case link.target == "c1" || link.needsRelay():
			count, answerTimes = count+1, append(answerTimes, now+answerDelay)
		default:
			link.handleLeaderHint(&wire.LeaderHint{LeaderAddress: "c1"})
		}
	}
	return count
}

func TestReportsSlowDownWithTheirSizeAndTheLeadersDelay(t *testing.T) {
	for name, test := range map[string]struct {
		copyCount          int
		isChanging         bool
		answerDelay        time.Duration
		minCount, maxCount int
	}{
		"idle":                        {12, false, 0, 10, 10},
		"changing":                    {12, true, 0, 5000, 10000},
		"changing, many copies":       {1000, true, 0, 400, 500},
		"changing, busy leader":       {12, true, 80 * time.Millisecond, 100, 130},
		"idle, leader that is behind": {12, false, time.Minute, 10, 12},
	} {
		if count := countReports(test.copyCount, test.isChanging, test.answerDelay); count < test.minCount || count > test.maxCount {
			t.Errorf("%s: %d reports, expected %d to %d", name, count, test.minCount, test.maxCount)
		}
	}
}

func TestRouteQueriesSpreadOverMembersAndAreBounded(t *testing.T) {
	byNode, byTime, link := map[string]bool{}, map[string]bool{}, newControllerLink(testControllers)
	for index := range testControllers {
		other := newControllerLink(testControllers)
		byNode[other.admitQuery(1, ids.Node(index+1), time.Second)] = true
		byTime[link.admitQuery(1, 1, time.Duration(index+1)*routeQueryGap)] = true
	}
	for _, address := range testControllers {
		if !byNode[address] || !byTime[address] {
			t.Errorf("three nodes asked %v and one node's three queries went to %v, expected %s in both", byNode, byTime, address)
		}
	}
	admittedCount := 0
	for index := range 100 {
		if link.admitQuery(routing.Partition(index/2+1), 1, time.Minute) != "" {
			admittedCount++
		}
	}
	if admittedCount != maxRouteQueryCount {
		t.Errorf("%d simultaneous queries were admitted, expected %d", admittedCount, maxRouteQueryCount)
	}
}

func TestEachFollowerIsCalledBeforeItsLinkIsIdleForAMinute(t *testing.T) {
	link := newControllerLink(testControllers)
	link.setAddresses(testControllers)
	link.isDirect = true
	var called []string
	for now := time.Second; now < time.Minute; now += time.Second {
		called = append(called, link.takeDueFollowers(now)...)
	}
	if expected := slices.Repeat([]string{"c2", "c3"}, 3); !slices.Equal(called, expected) {
		t.Errorf("the node has called %v, expected %v", called, expected)
	}
}
