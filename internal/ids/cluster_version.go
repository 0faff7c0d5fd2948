package ids

// ClusterVersion selects the forms of log entries and controller commands that a cluster may write. The controller
// raises it once every process supports the next one. docs/operations/upgrades.md lists the versions.
type ClusterVersion uint32

const (
	// ClusterVersion1 is the version of release 0.1.0, whose messages and files carry 0 in its place.
	ClusterVersion1 ClusterVersion = 1
	// ClusterVersion2 is the version of release 0.2.0.
	ClusterVersion2 ClusterVersion = 2
	// ClusterVersion3 is the version of release 0.3.0.
	ClusterVersion3 ClusterVersion = 3
	// ClusterVersion4 is the version of release 0.4.0.
	ClusterVersion4 ClusterVersion = 4
	// ClusterVersion5 is the version of release 0.5.0.
	ClusterVersion5 ClusterVersion = 5

	// MinClusterVersion is the lowest version at which this binary serves. It migrates a cluster that is below it.
	MinClusterVersion = ClusterVersion4
	// MinMigratorVersion is the lowest MaxClusterVersion of a binary that never serves below MinClusterVersion.
	MinMigratorVersion = ClusterVersion5
	// MaxClusterVersion is the highest version that this binary supports, and the version of a new cluster.
	MaxClusterVersion = ClusterVersion5
)

// Release names this release. deploy/build reads it for the names of the packages.
const Release = "0.5.0"

// OldestSupportedRelease is the first release that supports MinClusterVersion.
const OldestSupportedRelease = "0.4.0"

// MigrationRemedy is the advice for a process that has met an earlier release in a cluster below MinClusterVersion.
const MigrationRemedy = "stop every node and controller member, and then start them all with this release; " +
	"or upgrade them one at a time through each release up to " + OldestSupportedRelease + ", and wait until `epochkv status` shows version 4"
