package routes

import (
	"slices"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/routing"
)

// noticeMemberCount is the number of member indexes for each route of an api.RouteChanges.
const noticeMemberCount = 3

// handleRouteNotice applies the changes of cached routes, and dispatches their calls. It ignores a malformed notice.
func (r *Router) handleRouteNotice(changes *api.RouteChanges) {
	if r.table == nil || !isWellFormed(changes) {
		return
	}
	var replaced []*Route
	update := &api.Route{Members: make([]*api.Endpoint, noticeMemberCount)}
	for index, partition := range changes.Partitions {
		cached, isCached := r.table.Get(routing.Partition(partition))
		if !isCached {
			continue
		}
		update.Partition, update.Epoch = partition, changes.Epochs[index]
		for offset := range update.Members {
			update.Members[offset] = changes.Endpoints[changes.MemberIndexes[noticeMemberCount*index+offset]]
		}
		isNewer := r.storeRoute(update, cached)
		if isNewer {
			replaced = append(replaced, cached)
		}
	}
	for _, route := range replaced {
		r.reroute(route)
	}
}

func isWellFormed(changes *api.RouteChanges) bool {
	return len(changes.Epochs) == len(changes.Partitions) &&
		len(changes.MemberIndexes) == noticeMemberCount*len(changes.Partitions) &&
		!slices.ContainsFunc(changes.MemberIndexes, func(index uint32) bool { return index >= uint32(len(changes.Endpoints)) })
}
