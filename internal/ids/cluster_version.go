package ids

// ClusterVersion selects the forms of log entries and controller commands that a cluster may write. The controller
// raises it once every node and controller member supports the higher version. It never falls.
type ClusterVersion uint32

const (
	// ClusterVersion1 is the version of release 0.1.0, whose messages carry 0 in its place.
	ClusterVersion1 ClusterVersion = 1
	// ClusterVersion2 is the version of release 0.2.0. docs/operations/upgrades.md lists what it enables.
	ClusterVersion2 ClusterVersion = 2
	// ClusterVersion3 is the version of release 0.3.0. docs/operations/upgrades.md lists what it enables.
	ClusterVersion3 ClusterVersion = 3
	// ClusterVersion4 is the version of this release. docs/operations/upgrades.md lists what it enables.
	ClusterVersion4 ClusterVersion = 4
	// MinClusterVersion is the lowest version at which this binary serves.
	MinClusterVersion = ClusterVersion3
	// MaxClusterVersion is the highest version that this binary supports, and the version of a new cluster.
	MaxClusterVersion = ClusterVersion4
)

// OldestSupportedRelease is the first release that supports MinClusterVersion.
const OldestSupportedRelease = "0.3.0"
