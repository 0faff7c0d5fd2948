package node

import (
	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
)

// needsVersionFloor reports whether request would raise versions above those from which an accepted loss jumps.
// The restore of 0.1.0 and 0.2.0 does not tell the controller. Below cluster version 3, the leader may never confirm a floor.
func (e *environment) needsVersionFloor(request *api.Request) bool {
	return request.Operation == api.Operation_OPERATION_RAISE_VERSION && e.clusterVersion >= ids.ClusterVersion3 &&
		!request.IsVersionFloorCommitted && request.AfterVersion > e.committedVersionFloor
}

// requestVersionFloor makes the reports ask for versionFloor until the controller has committed it.
func (n *Node) requestVersionFloor(versionFloor uint64) {
	if versionFloor > max(n.requestedVersionFloor, n.committedVersionFloor) {
		n.requestedVersionFloor = versionFloor
		n.requestReport()
	}
}

func (n *Node) learnVersionFloor(versionFloor uint64) {
	n.committedVersionFloor = max(n.committedVersionFloor, versionFloor)
	if n.requestedVersionFloor <= n.committedVersionFloor {
		n.requestedVersionFloor = 0
	}
}
