package routes

import "github.com/epochkv/epochkv/internal/routing"

// LocateHash returns the partition that contains hash, or 0 if the cache lacks its route.
func (r *Router) LocateHash(hash uint64) routing.Partition {
	if route := r.Find(hash); route != nil {
		return route.Partition
	}
	return 0
}

// FindOwnerAddress is FindPartition for the address of the owner, which is empty if the cache lacks the route.
func (r *Router) FindOwnerAddress(partition routing.Partition) (string, error) {
	route, err := r.FindPartition(partition, new(uint64))
	if route == nil {
		return "", err
	}
	return route.Owner.Address, nil
}

// HasAncestor reports whether the cache has the route of an ancestor of partition.
func (r *Router) HasAncestor(partition routing.Partition) (isCached bool) {
	if r.table != nil {
		_, _, isCached = r.table.FindCovering(partition.Parent())
	}
	return isCached
}
