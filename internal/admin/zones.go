package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/epochkv/epochkv/internal/wire"
)

// ListZoneMembers returns the names of the nodes and controller members of zone. It fails with ErrUnsafeToStop if a
// working process has no zone, because that one may be in zone too.
func (c *Client) ListZoneMembers(ctx context.Context, zone string, wait Wait) ([]string, error) {
	reply, err := c.callWithTimeout(ctx, &wire.AdminRequest{ListNodes: &wire.ListNodesRequest{}}, wait.CallTimeout)
	if err != nil {
		return nil, err
	}
	group, err := c.getLeadersGroup(ctx, wait)
	if err != nil {
		return nil, err
	}
	namesByZone := map[string][]string{}
	for _, node := range reply.Nodes {
		if !node.IsRemoved {
			namesByZone[node.Zone] = append(namesByZone[node.Zone], node.Name)
		}
	}
	for _, member := range group.GetMembers() {
		if member.Zone != "" || isVoting(member) {
			namesByZone[member.Zone] = append(namesByZone[member.Zone], member.Name)
		}
	}
	switch {
	case len(namesByZone[zone]) == 0:
		return nil, fmt.Errorf("%w in zone %q", ErrUnknownMember, zone)
	case len(namesByZone[""]) > 0:
		return nil, fmt.Errorf("%w: %s has no zone: restart it with --zone, or name the processes", ErrUnsafeToStop, namesByZone[""][0])
	}
	return slices.Sorted(slices.Values(namesByZone[zone])), nil
}
