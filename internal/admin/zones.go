package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/epochkv/epochkv/internal/wire"
)

// WaitUntilZoneIsSafeToStop repeats CheckZoneIsSafeToStop until it succeeds, through controller outages too.
func (c *Client) WaitUntilZoneIsSafeToStop(ctx context.Context, zone string, others []string, wait Wait) (names []string, err error) {
	err = repeatStopCheck(ctx, wait, func() error {
		names, err = c.CheckZoneIsSafeToStop(ctx, zone, others, wait)
		return err
	})
	return names, err
}

// CheckZoneIsSafeToStop is CheckSafeToStop for others and the present members of zone. It returns all those names.
func (c *Client) CheckZoneIsSafeToStop(ctx context.Context, zone string, others []string, wait Wait) ([]string, error) {
	members, err := c.listZoneMembers(ctx, zone, wait)
	if err != nil {
		return nil, err
	}
	names := slices.Concat(others, members)
	return names, c.CheckSafeToStop(ctx, names, wait.CallTimeout)
}

// listZoneMembers returns the names of the nodes and controller members of zone. It fails with ErrUnsafeToStop if a
// node or a working controller member has no zone, because that one may be in zone too.
func (c *Client) listZoneMembers(ctx context.Context, zone string, wait Wait) ([]string, error) {
	reply, err := c.callWithTimeout(ctx, &wire.AdminRequest{ListNodes: &wire.ListNodesRequest{}}, wait.CallTimeout)
	if err != nil {
		return nil, err
	}
	group, err := c.getLeadersGroup(ctx, wait)
	if err != nil {
		return nil, err
	}
	if !isLeadersView(group) {
		return nil, ErrNoLeader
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
		return nil, fmt.Errorf("%w: the zone of %s is not known, which needs --zone and cluster version 4; or name the processes",
			ErrUnsafeToStop, namesByZone[""][0])
	}
	return slices.Sorted(slices.Values(namesByZone[zone])), nil
}
