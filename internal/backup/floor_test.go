package backup

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/testing/xfail"
)

func TestLaterRestoreOfAnyBackupOfAClusterHasAHigherFloor(t *testing.T) {
	const day, dailyVersionCount = 24 * time.Hour, 24 * 3600 * 999_999
	start := time.Date(2027, time.March, 1, 0, 0, 0, 0, time.UTC)
	restoredCluster := Summary{StartedAt: start}.GetVersionFloor(start)
	for _, firstVersion := range []uint64{7, restoredCluster} {
		backups := []Summary{
			{HighestVersion: firstVersion, StartedAt: start},
			{HighestVersion: firstVersion + 1, StartedAt: start.Add(day)},
			{HighestVersion: firstVersion + dailyVersionCount, StartedAt: start.Add(2 * day)},
		}
		now := start.Add(3 * day)
		for _, first := range backups {
			if floor, reached := first.GetVersionFloor(now), firstVersion+3*dailyVersionCount+versionJump; floor <= reached {
				t.Errorf("%+v: floor %d, expected one above the old cluster's %d", first, floor, reached)
			}
			for _, second := range backups {
				issued := first.GetVersionFloor(now) + 999_999
				if floor := second.GetVersionFloor(now.Add(time.Second)); floor <= issued {
					t.Errorf("%+v, a second after %+v: floor %d, expected one above %d", second, first, floor, issued)
				}
			}
		}
	}
}

func TestRestoreOfAnAncestorsBackupHasAHigherFloor(t *testing.T) {
	issue := xfail.Mark(t)
	start := time.Date(2027, time.March, 1, 0, 0, 0, 0, time.UTC)
	ancestor := Summary{StartedAt: start}
	successor := Summary{HighestVersion: ancestor.GetVersionFloor(start), StartedAt: start.Add(time.Hour)}
	issued := successor.GetVersionFloor(start.Add(2 * time.Hour))
	if floor := ancestor.GetVersionFloor(start.Add(3 * time.Hour)); floor <= issued {
		issue.Errorf("floor %d, expected one above %d", floor, issued)
	}
}
