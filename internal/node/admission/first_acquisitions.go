package admission

import (
	"time"

	"github.com/epochkv/epochkv/api"
)

// maxNewClientSequence is the number of writes for which a client counts as new.
const maxNewClientSequence = 256

// isFirstAcquisition reports whether request is one of the acquisitions with which a new client starts.
func isFirstAcquisition(request *api.Request) bool {
	return (request.Operation == api.Operation_OPERATION_LEASE_ACQUIRE || request.Operation == api.Operation_OPERATION_LOCK_ENQUEUE) &&
		request.Sequence <= maxNewClientSequence
}

// SchedulePause is ScheduleCall for request, whose response has been decided. A new client that is granted a lease reserves
// no slot, because it goes on with renewals. In a cold start, such slots would pause all readers while the link is idle.
// See journal/cold-start.md.
func (p *packetSchedule[Source]) SchedulePause(source Source, request *api.Request, response *api.Response, now time.Duration) time.Duration {
	p.trackReads(request.IsWrite(), now)
	if isFirstAcquisition(request) && response.Status == api.Status_STATUS_OK && response.Token != 0 {
		if source != p.lastSource {
			p.lastSource, p.batchCount = source, p.batchCount+1
		}
		return max(p.reservedUntil-now, 0)
	}
	return p.ScheduleCall(source, now)
}
