package controller

import (
	"cmp"

	"github.com/zeebo/xxh3"

	"github.com/epochkv/epochkv/internal/wire"
)

// changeFence counts a leader's administrative changes by the hash of their subject. A collision costs a caller one round trip.
type changeFence [256]uint32

// admit returns 0 if the leader of term may execute request, and otherwise the fencing token that request lacks.
func (f *changeFence) admit(request *wire.AdminRequest, term uint64) (requiredToken uint64) {
	subject, isChange := hashChangeSubject(request)
	if !isChange {
		return 0
	}
	changeCount := &f[subject%uint64(len(f))]
	if token := term<<32 | uint64(*changeCount); request.IsFenced && request.FencingToken != token {
		return token
	}
	*changeCount++
	return 0
}

// hashChangeSubject identifies the node, partition or member that request asks the leader to change.
func hashChangeSubject(request *wire.AdminRequest) (hash uint64, isChange bool) {
	if name := cmp.Or(request.DrainNode.GetName(), request.RemoveNode.GetName(), request.Group.GetName()); name != "" {
		return xxh3.HashString(name), needsLeader(request)
	}
	partition := cmp.Or(request.MovePartition.GetPartition(), request.SplitPartition.GetPartition(), request.AcceptLoss.GetPartition())
	return partition, partition != 0
}
