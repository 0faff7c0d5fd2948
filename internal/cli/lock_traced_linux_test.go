package cli_test

import (
	"testing"

	"github.com/epochkv/epochkv/internal/cli/lockexec/lockexectest"
)

// These tests do not select a containment, and depend on the supervisor.
func TestLockWithTracing(t *testing.T) {
	t.Parallel()
	lockexectest.RunWithTracing(t,
		TestLockForwardsSignalsReturnsStatusAndReleases,
		TestLockTerminatesAndThenKillsGroupInOutage,
		TestLockGroupEndsBeforeNextHolderIfSupervisorIsStoppedOrKilled,
		TestLockAcknowledgesARevocation,
		TestLockKillsEscapedDescendantsBeforeNextHolder,
		TestLockKillsEscapedDescendantsAfterRevocationWithoutRenewal,
		TestLockResumesStoppedSupervisor,
		TestLockKillsEscapedDescendantsOfKilledSupervisor,
		TestLockKillsDescendantThatKeepsChangingItsPID,
		TestLockKeepsChildrenThatPrecedeIt,
		TestStoppedLockCausesNoHangupOfCallingScript,
		TestLockPassesInheritedDescriptors,
		TestLockAndItsCommandIgnoreHangupUnderNohup,
		TestLockKillsDescendantsAlthoughItAndItsSupervisorAreStopped,
		TestEstablishedDescendantsEndIfLockAndItsSupervisorAreKilled,
		TestNestedLockDeliversASignalOnce,
		TestSignalThatANestedLockIgnoresReachesItsCommand,
		TestDescendantsEndIfLockAndItsSupervisorAreKilled,
		TestLockGivesGracePeriodAfterRevocation,
		TestBackgroundLockAndItsCommandIgnoreTerminalSignals,
		TestLockSharesTerminalWithItsJob,
		TestControlCEndsScriptAndReleasesLock,
		TestControlZSuspendsLockAndItsCommand,
		TestLockInAPIDNamespaceSharesTerminalWithItsJob,
		TestLockAsPID1ReapsOtherOrphans,
		TestSignalToEachProcessOfLockReachesTheCommand,
		TestCommandInheritsAnIgnoredSignal,
	)
}
