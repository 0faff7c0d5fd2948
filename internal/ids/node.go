package ids

import "github.com/zeebo/xxh3"

// derivedNodeBit keeps a derived ID apart from 0, and from the consecutive IDs of cluster versions below 4.
const derivedNodeBit = 1 << 31

// DeriveNode returns the ID of a node that first registers at cluster version 4 or later. It depends on no state of the
// controller, so a controller that has lost registrations gives no ID to a second node.
func DeriveNode(clusterID uint64, name string) Node {
	return Node(xxh3.HashStringSeed(name, clusterID)) | derivedNodeBit
}

// Hash returns a value whose sum over a set of nodes identifies that set.
func (n Node) Hash() uint64 { return xxh3.HashSeed(nil, uint64(n)) }
