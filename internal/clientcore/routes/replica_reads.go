package routes

import (
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
	"github.com/epochkv/epochkv/internal/clientcore/pool"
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

// selectReplica returns the replica that gets the next attempt of request in place of target, or nil.
// Only a first attempt goes to a replica, so a replica's failure costs a call at most one.
func (r *Router) selectReplica(request *api.Request, route *Route, target *pool.Peer, isFirst bool, now time.Duration) *pool.Peer {
	replicas := &route.readReplicas
	if replicas.mask == 0 || now >= replicas.expiresAt {
		replicas.readCount = 0
		return nil
	}
	if request.Operation != api.Operation_OPERATION_GET || request.WithLeaseTimes || request.Token != 0 || !isFirst ||
		target != route.Owner || r.isSingleConnection {
		return nil
	}
	replicas.readCount++
	index := r.scheduler.Random.IntN(len(route.members))
	for index != 0 && replicas.mask&(1<<index) == 0 {
		index = r.scheduler.Random.IntN(len(route.members))
	}
	replica := route.members[index]
	if replica == target || now < r.getNode(replica).readsRejectedUntil {
		return nil
	}
	if replica.IsResponsive() {
		return replica
	}
	if replicas.readCount >= minDialReadCount && (!replica.HasLink() || replica.IsSuspected()) && now >= replica.RetryAt {
		r.pool.Ping(replica) // No read waits for the handshake.
	}
	return nil
}

// RecordReplicaAnswer takes the response to an attempt with allow_replica, and reports whether it is the call's outcome.
// It says nothing about the path to the owner.
func (r *Router) RecordReplicaAnswer(attempt Attempt, response *api.Response, now time.Duration) (isOutcome bool) {
	if !failure.IsOutcome(response.Status) || response.Epoch < attempt.Route.Epoch {
		r.getNode(attempt.Target).readsRejectedUntil = now + readReplicasLifetime
		return false
	}
	r.pool.RecordAnswer(attempt.Target, attempt.DueAt, now)
	return true
}
