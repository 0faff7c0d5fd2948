package wire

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
