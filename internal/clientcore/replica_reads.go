package clientcore

import (
	"time"

	"github.com/epochkv/epochkv/api"
)

// journal/hot-keys.md has the reasons for these values.
const (
	// readReplicasLifetime is the time for which an owner's read_replicas is used, and for which a replica that has
	// rejected a read gets no other.
	readReplicasLifetime = 500 * time.Millisecond
	// minDialReadCount is the number of consecutive GETs with read_replicas that justifies a connection to a replica.
	minDialReadCount = 16
)

// readReplicas holds the replicas with which a partition's owner has asked to share its GETs.
type readReplicas struct {
	// mask has a bit for each index of route.members.
	mask      uint32
	expiresAt time.Duration
	// readCount counts the GETs since mask was last empty or expired.
	readCount int
}

// observeResponse takes the owner's outcome of request.
func (r *readReplicas) observeResponse(request *api.Request, response *api.Response, now time.Duration) {
	if request.Operation == api.Operation_OPERATION_GET {
		r.mask, r.expiresAt = response.ReadReplicas, now+readReplicasLifetime
	}
}

// selectReplica returns the replica that gets the next attempt of call in place of target, or nil.
// Only a first attempt goes to a replica, so a replica's failure costs a call at most one.
func (s *Session) selectReplica(call *Call, target *peer, now time.Duration) *peer {
	if t := &target.throttles[classNormal]; t.pause != 0 && t.batchSize == 1 {
		return nil // The owner's answer to the first call of a batch tells the next pause.
	}
	route, replicas := call.route, &call.route.readReplicas
	if replicas.mask == 0 || now >= replicas.expiresAt {
		replicas.readCount = 0
		return nil
	}
	if call.Request.Operation != api.Operation_OPERATION_GET || call.Request.WithLeaseTimes || call.attemptCount > 0 ||
		target != route.members[0] || s.config.SingleConnection {
		return nil
	}
	replicas.readCount++
	index := s.config.Random.IntN(len(route.members))
	for index != 0 && replicas.mask&(1<<index) == 0 {
		index = s.config.Random.IntN(len(route.members))
	}
	replica := route.members[index]
	if replica == target || now < replica.readsRejectedUntil {
		return nil
	}
	s.checkConnection(replica)
	if replica.isResponsive() {
		return replica
	}
	if replicas.readCount >= minDialReadCount && (!replica.hasLink() || replica.isSuspected()) {
		s.sendQuery(replica, route, api.Operation_OPERATION_ROUTES) // No read waits for the handshake.
	}
	return nil
}

// handleReplicaAnswer handles the response to an attempt with allow_replica. It says nothing about the path to the owner.
func (s *Session) handleReplicaAnswer(call *Call, response *api.Response, now time.Duration) {
	if isOutcome(response.Status) && response.Epoch >= call.route.epoch {
		call.target.latency.addSample(call.dueAt, now)
		s.addOutcomeTokens(call)
		s.finish(call, response, getStatusError(response.Status, response.Message))
		return
	}
	call.target.readsRejectedUntil = now + readReplicasLifetime
	call.lastError = describeRejection(call.target.address, response)
	s.dispatch(call)
	s.learnRoutes(response)
}
