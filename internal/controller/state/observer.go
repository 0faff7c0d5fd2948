package state

import (
	"cmp"

	"github.com/epochkv/epochkv/internal/wire"
)

// Observer is notified during Apply. It must not change the state.
// A method that ends in Committed is called for each element of a command, even if its precondition fails.
type Observer interface {
	// OnCommandApplied follows each command that is not empty.
	OnCommandApplied()
	OnRegistrationCommitted(registration *wire.Registration, isNewNode bool)
	OnNodeChangeCommitted(n *Node)
	OnPartitionChangeCommitted(p *Partition)
	OnVersionChangeCommitted()
	OnRestoreCommitted()
	OnIncarnationStarted(n *Node)
	OnNodeAdopted(n *Node, isNewProcess bool)
	OnRepublished()
	OnNodeChanged(n *Node)
	// OnPartitionChanging precedes a change that can remove participants of p.
	OnPartitionChanging(p *Partition)
	// OnPartitionChanged follows each change of the revision of p.
	OnPartitionChanged(p *Partition)
	OnPlanChanged(p *Partition)
	OnEpochBegun(p *Partition)
	OnEpochActivated(p *Partition, entry *wire.EpochChange)
	OnChildAdded(parent, child *Partition)
	OnClusterVersionRaised()
	OnRestorePhaseChanged()
}

// SetObserver replaces the observer. nil removes it.
func (s *State) SetObserver(observer Observer) {
	s.observer = cmp.Or[Observer](observer, nopObserver{})
}

type nopObserver struct{}

func (nopObserver) OnCommandApplied() {}

func (nopObserver) OnRegistrationCommitted(*wire.Registration, bool) {}

func (nopObserver) OnNodeChangeCommitted(*Node) {}

func (nopObserver) OnPartitionChangeCommitted(*Partition) {}

func (nopObserver) OnVersionChangeCommitted() {}

func (nopObserver) OnRestoreCommitted() {}

func (nopObserver) OnIncarnationStarted(*Node) {}

func (nopObserver) OnNodeChanged(*Node) {}

func (nopObserver) OnPartitionChanging(*Partition) {}

func (nopObserver) OnPartitionChanged(*Partition) {}

func (nopObserver) OnPlanChanged(*Partition) {}

func (nopObserver) OnEpochBegun(*Partition) {}

func (nopObserver) OnEpochActivated(*Partition, *wire.EpochChange) {}

func (nopObserver) OnChildAdded(*Partition, *Partition) {}

func (nopObserver) OnClusterVersionRaised() {}

func (nopObserver) OnRestorePhaseChanged()    {}
func (nopObserver) OnNodeAdopted(*Node, bool) {}
func (nopObserver) OnRepublished()            {}
