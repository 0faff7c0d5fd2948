package replication

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/ids"
)

// provisionalService lets a prepared owner serve without knowing whether the controller has activated or superseded
// its epoch. getQuorumValue makes both cases safe. See journal/provisional-service.md.
type provisionalService struct {
	preparedAt time.Duration
	// isAllowed is set after Config.ActivationTimeout, and hasCommitted once the epoch-start entry has then committed.
	isAllowed, hasCommitted bool
}

// IsServingProvisionally reports whether this node serves an epoch that it does not know to be active.
func (c *Copy) IsServingProvisionally() bool { return c.IsServing() && c.owner.phase != PhaseServing }

// addLeavingMembers makes the owner keep the entries that those members will need if the activation is late.
func (o *owner) addLeavingMembers() {
	for _, member := range o.previous.GetMembers() {
		if !slices.Contains(o.epoch.Members, member) && !slices.Contains(o.epoch.LostNodes, member) {
			o.followers = append(o.followers, follower{node: ids.Node(member), isLeaving: true})
		}
	}
}

func (c *Copy) checkActivationTimeout(now time.Duration) {
	if o := c.owner; o.phase == PhasePrepared && now-o.provisional.preparedAt >= c.config.ActivationTimeout {
		o.provisional.isAllowed = o.previous != nil && !o.epoch.AcceptsLoss
		c.commitProvisionally()
	}
}

func (c *Copy) commitProvisionally() {
	o := c.owner
	if !o.provisional.isAllowed {
		return
	}
	if index := getQuorumValue(o, c.getCountedIndex); index >= o.startIndex {
		c.commitIndex, o.provisional.hasCommitted = max(c.commitIndex, index), true
	}
}

// endProvisionalService changes to the active epoch's own quorum. setLearners then drops the former members.
func (c *Copy) endProvisionalService() {
	o := c.owner
	o.provisional = provisionalService{}
	for index := range o.followers {
		o.followers[index].isLeaving = false
	}
	c.advanceOwner()
}
