package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/harness/epochtrace"
	"github.com/epochkv/epochkv/internal/node"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// settleTimeout bounds the time in which a cluster without faults must restore three current copies of everything.
const settleTimeout = 2 * time.Minute

// launchCluster starts all processes and clients, and asks for the bootstrap.
func (s *simulation) launchCluster() {
	s.log("config: %+v", s.config)
	s.observer.tracker = epochtrace.NewTracker(s.config.partitionCount)
	s.observer.partitions = s.observer.tracker.Partitions
	for index := range s.config.controllerCount + s.config.nodeCount {
		m := s.addMachine(index < s.config.controllerCount)
		s.schedule(s.drawDelay(time.Millisecond), m.start)
	}
	s.operator.bootstrap()
	for range s.config.clientCount {
		s.addClient()
	}
}

// startCluster launches the cluster and the load, and waits until the cluster is healthy.
func (s *simulation) startCluster() {
	s.launchCluster()
	s.waitUntilHealthy()
	s.startLoad()
	s.runFor(s.drawDuration(500*time.Millisecond, 1500*time.Millisecond))
}

func (s *simulation) waitUntilHealthy() {
	s.waitUntil(settleTimeout, "a healthy cluster", func() bool { return s.areCopiesCurrent() && s.areControllersInSync() })
}

// findCopy returns the copy of a partition on m, which is the zero view if m holds none or is down.
func (m *machine) findCopy(id uint64) node.CopyView {
	if m != nil && m.process != nil {
		for _, view := range m.process.checkedViews {
			if view.Partition == routing.Partition(id) {
				return view
			}
		}
	}
	return node.CopyView{}
}

// areCopiesCurrent reports whether every partition serves, has no change under way, and has three current copies.
func (s *simulation) areCopiesCurrent() bool {
	infos := s.observer.partitions.List()
	return s.isMapComplete() && !slices.ContainsFunc(infos, func(info *wire.PartitionInfo) bool {
		return info.Active == nil || info.Target != nil || !s.getOwner(info).findCopy(info.Partition).IsServing ||
			slices.ContainsFunc(s.getMembers(info), func(m *machine) bool {
				view := m.findCopy(info.Partition)
				return !view.IsCurrent || uint64(view.Promised) != info.Active.Number
			})
	})
}

// isMapComplete reports whether the observed partitions cover every hash.
func (s *simulation) isMapComplete() bool {
	infos, nextHash := s.observer.partitions.List(), uint64(0)
	for _, info := range infos {
		hashes := routing.Layout(s.config.partitionCount).Range(routing.Partition(info.Partition))
		if hashes.First != nextHash {
			return false
		}
		nextHash = hashes.Last + 1
	}
	return len(infos) > 0 && nextHash == 0
}

// areControllersInSync reports whether every controller member takes part in Raft, and has applied all of the leader's log.
func (s *simulation) areControllersInSync() bool {
	leader := s.findLeader()
	if leader == nil {
		return false
	}
	expected := leader.process.member.GetStats()
	return !slices.ContainsFunc(listMembers(s.controllers), func(m *machine) bool {
		if m.process == nil {
			return true
		}
		stats := m.process.member.GetStats()
		return stats.WaitingFor != "" || stats.Term != expected.Term || stats.AppliedIndex != expected.LastIndex || stats.LastIndex != expected.LastIndex
	})
}

// findLeader returns the controller member that leads the highest term, or nil.
func (s *simulation) findLeader() (leader *machine) {
	var term uint64
	for _, m := range s.controllers {
		if m.process != nil {
			if stats := m.process.member.GetStats(); stats.IsLeader && stats.Term > term {
				leader, term = m, stats.Term
			}
		}
	}
	return leader
}

// locateKey returns the partition that holds key.
func (s *simulation) locateKey(key string) *wire.PartitionInfo {
	_, info, _ := s.observer.partitions.Find(routing.HashKey([]byte(key)))
	return info
}

// addressRequest sets the fields that the client core would, for the active epoch in info.
func (s *simulation) addressRequest(request *api.Request, info *wire.PartitionInfo) {
	request.ClusterId, request.Partition, request.Epoch = s.findLeader().process.member.GetStats().ClusterID, info.Partition, info.Active.Number
}

func (s *simulation) getOwner(info *wire.PartitionInfo) *machine {
	return s.observer.nodes[info.GetActive().GetOwner()]
}

// getMembers returns the members of the active epoch, the owner first.
func (s *simulation) getMembers(info *wire.PartitionInfo) []*machine {
	members := []*machine{s.getOwner(info)}
	for _, member := range info.Active.Members {
		if member != info.Active.Owner {
			members = append(members, s.observer.nodes[member])
		}
	}
	return members
}

func (s *simulation) describeCluster() string {
	var text strings.Builder
	for _, info := range s.observer.partitions.List() {
		fmt.Fprintf(&text, "  %v\n", info)
	}
	for _, id := range slices.Sorted(maps.Keys(s.observer.nodes)) {
		if m := s.observer.nodes[id]; m != nil {
			fmt.Fprintf(&text, "  node %d is %s\n", id, m.name)
		}
	}
	for _, m := range s.machines {
		switch {
		case m.process == nil:
			fmt.Fprintf(&text, "  %s: down\n", m.name)
		case m.isController:
			fmt.Fprintf(&text, "  %s: %+v\n", m.name, m.process.member.GetStats())
		default:
			fmt.Fprintf(&text, "  %s: %+v\n", m.name, m.process.checkedViews)
		}
	}
	return text.String()
}

func (s *simulation) hasRetiredMember(info *wire.PartitionInfo) bool {
	return slices.ContainsFunc(s.getMembers(info), func(m *machine) bool { return m.isRetired })
}
