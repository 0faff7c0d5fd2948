package wire

import (
	"cmp"
	"fmt"
)

// NewMoveRequest returns the call that makes the node named owner the owner of partition.
func NewMoveRequest(partition uint64, owner string) *AdminRequest {
	return &AdminRequest{MovePartition: &MovePartitionRequest{Partition: partition, Node: owner}}
}

// NewSplitRequest returns the call that splits partition.
func NewSplitRequest(partition uint64) *AdminRequest {
	return &AdminRequest{SplitPartition: &SplitPartitionRequest{Partition: partition}}
}

// NewDrainRequest returns the call that starts or ends the drain of node.
func NewDrainRequest(node string, isDraining bool) *AdminRequest {
	return &AdminRequest{DrainNode: &DrainNodeRequest{Name: node, IsDraining: isDraining}}
}

// GetSubject names the node, partition, controller member or restore that r changes, or returns "".
func (r *AdminRequest) GetSubject() string {
	node := cmp.Or(r.DrainNode.GetName(), r.RemoveNode.GetName())
	partition := cmp.Or(r.MovePartition.GetPartition(), r.SplitPartition.GetPartition(), r.AcceptLoss.GetPartition())
	switch {
	case node != "":
		return "node " + node
	case partition != 0:
		return fmt.Sprint("partition ", partition)
	case r.Group.GetName() != "":
		return "controller " + r.Group.Name
	case r.Restore != nil:
		return "restore"
	default:
		return ""
	}
}

// WeakerRecoveryReason begins the rejection of an accepted loss that another command has begun with a lower Recovery.
const WeakerRecoveryReason = "another command has accepted this loss"
