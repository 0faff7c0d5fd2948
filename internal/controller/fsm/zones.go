package fsm

import (
	"fmt"
	"slices"

	"github.com/epochkv/epochkv/internal/controller/health"
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/wire"
)

func (s *statusReporter) describeZones() (zones []*wire.ZoneStatus) {
	for _, name := range s.health.ListZones() {
		nodes := s.health.ListZone(name)
		zone := &wire.ZoneStatus{
			Name: name, State: "up", NodeCount: uint32(len(nodes)), UpNodeCount: uint32(state.CountFunc(nodes, s.isUp)),
			LossChecks: s.health.CheckZoneLoss(name),
		}
		for _, n := range nodes {
			zone.OwnerCount += uint32(s.planner.GetPlanning(n).OwnerCount)
		}
		if s.health.IsZoneDown(name) {
			zone.State = "down"
		} else if s.health.IsZoneSlow(name) {
			zone.State = "slow"
		}
		zones = append(zones, zone)
	}
	return zones
}

func (s *statusReporter) addZoneProblems(list *problemList, zones []*wire.ZoneStatus) {
	for _, zone := range zones {
		switch zone.State {
		case "down":
			list.add(nil, "zone_down", fmt.Sprintf("zone %s is down", zone.Name), fmt.Sprintf(
				"restore its power, network or disks; after %v, the other zones rebuild its copies while they have CPU time, up to %.0f%% of their quotas",
				s.health.GetRepairDelay(), 100*health.BackgroundQuotaShare))
		case "slow":
			list.add(nil, "zone_slow", fmt.Sprintf("zone %s is slow, loses packets or is cut from another zone, and hands over its partitions", zone.Name),
				"check the network between the zones; it gets partitions again after a probation")
		}
	}
	if index := slices.IndexFunc(s.Nodes, func(n *state.Node) bool { return n.Info.Zone == "" && s.health.HasRecentReport(n) }); index >= 0 && len(zones) > 0 {
		list.add(nil, "zone_missing", fmt.Sprintf("node %s has no zone, so its copies can share one with others", s.Nodes[index].Info.Name),
			"restart each such node with --zone")
	}
}
