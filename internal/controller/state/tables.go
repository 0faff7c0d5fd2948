package state

// NodeTable holds one T for each node. The layers above the state keep their own data about nodes in it.
type NodeTable[T any] struct{ entries []*T }

// Get returns the entry of n, which is initially zero.
func (t *NodeTable[T]) Get(n *Node) *T { return getEntry(&t.entries, n.index) }

// PartitionTable holds one T for each partition.
type PartitionTable[T any] struct{ entries []*T }

// Get returns the entry of p, which is initially zero.
func (t *PartitionTable[T]) Get(p *Partition) *T { return getEntry(&t.entries, p.index) }

func getEntry[T any](entries *[]*T, index int) *T {
	for index >= len(*entries) {
		*entries = append(*entries, new(T))
	}
	return (*entries)[index]
}
