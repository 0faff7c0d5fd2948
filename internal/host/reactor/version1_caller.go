package reactor

import (
	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
)

// version1BackupLimit is the page length of the backup command of release 0.1.0.
const version1BackupLimit = 10_000

// version1Caller is a client of protocol version 1, which does not know that fences exist. Caller may be nil.
type version1Caller struct{ host.Caller }

// Authorize marks the request with which that release's backup command starts to read a partition.
func (c version1Caller) Authorize(request *api.Request) error {
	request.IsFencelessBackup = request.Operation == api.Operation_OPERATION_LIST && request.Limit == version1BackupLimit &&
		len(request.Key) == 0 && len(request.StartAfter) == 0 && !request.KeysOnly
	if c.Caller == nil {
		return nil
	}
	return c.Caller.Authorize(request)
}
