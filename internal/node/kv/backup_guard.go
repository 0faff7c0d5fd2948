package kv

import (
	"fmt"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
)

// lastFullySavedVersion is the highest cluster version all of whose kinds of record the backup command of release 0.4.0
// handles. A later version serves no backup until it either is named here, or lets a newer command identify itself.
// docs/internals/backup.md has the steps.
const lastFullySavedVersion = ids.ClusterVersion5

// isIncompleteBackup reports whether request belongs to a backup that could omit or misread a record. Only a backup lists
// the idempotency keys, in each partition. The handshake rejects the commands before release 0.4.0.
func (e *Evaluator) isIncompleteBackup(request *api.Request) bool {
	return request.ListKind == api.ListKind_LIST_KIND_IDEMPOTENCY_KEYS && e.clusterVersion > lastFullySavedVersion
}

func (e *Evaluator) rejectIncompleteBackup(response *api.Response) {
	response.Status = api.Status_STATUS_INVALID
	response.Message = fmt.Sprintf("this backup would omit records of cluster version %d: upgrade the epochkv command to the servers' release",
		e.clusterVersion)
}
