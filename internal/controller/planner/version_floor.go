package planner

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/controller/health"
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/validation"
	"github.com/epochkv/epochkv/internal/wire"
)

// A restore or an accepted loss jumps to a version floor that depends on the time alone, because neither a backup nor a
// controller that was rolled back knows of later jumps. Known versions only show that the clocks cannot be trusted.

// ErrOutdatedCommand rejects a restore or an accepted loss that states no wire.Recovery.
var ErrOutdatedCommand = errors.New("this call can reissue tokens or grant a lease twice: upgrade the epochkv command to release 0.4.0 or later")

// maxExactVersion is the first version that a resource which compares tokens as floating-point numbers confuses with the next.
const maxExactVersion = 1 << 53

// CheckRecovery returns the reason for which recovery, which can be nil, is rejected whatever the cluster has lost.
func (l *planning) CheckRecovery(recovery *wire.Recovery) error {
	switch {
	case recovery == nil:
		return ErrOutdatedCommand
	case recovery.LeaseDelayMs > uint64(api.MaxLeaseDelay.Milliseconds()):
		return fmt.Errorf("lease_delay_ms %d exceeds the maximum TTL of %v", recovery.LeaseDelayMs, api.MaxLeaseDelay)
	case recovery.AboveVersion > validation.MaxVersion:
		return fmt.Errorf("above_version is %d, the limit is %d", recovery.AboveVersion, uint64(validation.MaxVersion))
	default:
		return nil
	}
}

// ChooseVersionFloor returns a version that no cluster of the lineage has reached, which has had knownVersion.
func (l *planning) ChooseVersionFloor(recovery *wire.Recovery, knownVersion uint64) (uint64, error) {
	if l.Partitions.Len() == 0 || slices.ContainsFunc(l.Nodes, l.health.IsAwaited) || !slices.ContainsFunc(l.Nodes, l.health.HasRecentReport) {
		return 0, ErrNotYet
	}
	clockFloor, err := l.getClockFloor(time.UnixMicro(recovery.WallTimeUs), knownVersion)
	if err != nil && (recovery.AboveVersion == 0 || recovery.AboveVersion < knownVersion) {
		return 0, fmt.Errorf("%w: correct any wrong clock, or pass --above-version with a number above every version and "+
			"fencing token issued so far, and at least %d", err, max(knownVersion, 1))
	}
	return max(clockFloor, recovery.AboveVersion, ids.MinVersionFloor), nil
}

func (l *planning) getClockFloor(commandTime time.Time, knownVersion uint64) (uint64, error) {
	wallTime, isAgreed := l.health.EstimateWallTime()
	shownTime := wallTime.UTC().Format(time.RFC3339)
	switch versionFloor := ids.GetVersionFloor(wallTime); {
	case !isAgreed:
		return 0, fmt.Errorf("no majority of the reporting nodes has clocks within %v of each other", health.MaxNodeClockError)
	case wallTime.Sub(commandTime).Abs() > ids.MaxCommandClockError:
		return 0, fmt.Errorf("the nodes' clocks show %s, but this command's shows %s", shownTime, commandTime.UTC().Format(time.RFC3339))
	case versionFloor >= maxExactVersion:
		return 0, fmt.Errorf("the nodes' clocks show %s, which would give versions above 2^53", shownTime)
	case versionFloor <= knownVersion:
		return 0, fmt.Errorf("version %d is already ahead of the nodes' clocks, which show %s", knownVersion, shownTime)
	default:
		return versionFloor, nil
	}
}

// GetKnownVersion returns the highest version that p is known to have reached.
func (l *planning) GetKnownVersion(p *state.Partition) uint64 {
	return max(p.KnownVersion, l.health.GetHighestCommitVersion(p), l.Restore.GetAboveVersion())
}

// inheritRecovery gives epoch the floor and the delay of the attempt to accept a loss that it supersedes, which can be nil.
// It renews the floor, because that attempt may have served before a rollback of the controller.
func (l *planning) inheritRecovery(epoch, superseded *wire.EpochInfo) {
	epoch.LeaseDelayMs = max(epoch.LeaseDelayMs, superseded.GetLeaseDelayMs())
	epoch.VersionFloor = max(epoch.VersionFloor, superseded.GetVersionFloor())
	if superseded.GetVersionFloor() == 0 {
		return
	}
	wallTime, _ := l.health.EstimateWallTime()
	if versionFloor, err := l.getClockFloor(wallTime, epoch.VersionFloor); err == nil {
		epoch.VersionFloor = versionFloor
	}
}
