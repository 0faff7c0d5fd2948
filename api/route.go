package api

import "time"

const (
	// MaxKnownRouteCount bounds the partitions of a KnownRoutes.
	MaxKnownRouteCount = 1024
	// MaxReportedCommitWait bounds the part of request_delay_ms that is no wait in a queue. One stalled partition would
	// otherwise delay the retransmissions for all others.
	MaxReportedCommitWait = 2 * time.Second
	// MaxRouteWait bounds the wait_ms of ROUTES.
	MaxRouteWait = time.Second
)

// routeMemberCount is the number of member indexes for each route of a RouteChanges.
const routeMemberCount = 3

// ListRoutes returns the routes in c, or none if c is nil or malformed.
func (c *RouteChanges) ListRoutes() (routes []*Route) {
	if c == nil || len(c.Epochs) != len(c.Partitions) || len(c.MemberIndexes) != routeMemberCount*len(c.Partitions) {
		return nil
	}
	members := make([]*Endpoint, len(c.MemberIndexes))
	for index, endpointIndex := range c.MemberIndexes {
		if endpointIndex >= uint32(len(c.Endpoints)) {
			return nil
		}
		members[index] = c.Endpoints[endpointIndex]
	}
	for index, partition := range c.Partitions {
		routes = append(routes, &Route{
			Partition: partition, Epoch: c.Epochs[index], Members: members[routeMemberCount*index:][:routeMemberCount],
		})
	}
	return routes
}
