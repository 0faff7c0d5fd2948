package kv

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/routing"
)

// Feed serves SUBSCRIBE for the partitions that a node owns. It indexes the subscribed prefixes of all of them
// together, so a prefix costs one bit for each partition until it has an event. See journal/idle-watchers.md.
//
// The now parameters of its methods are the node's clock, not a lease clock. The zero Feed is empty.
// Its evaluators may run in parallel with each other, but not with JoinFeed or a method of the Feed.
type Feed struct {
	// OnReady, if set, is called when TakeReady gets a response to visit.
	OnReady func()

	// mutex guards all that evaluators change.
	mutex sync.Mutex
	// sources is in ascending order of partition, and usedSlots holds their slots.
	sources   []*feedSource
	usedSlots slotSet
	topics    topicIndex[subscriberGroup]
	// confirming holds the subscriptions whose checkpoint awaits confirmations, and ready those that have news.
	// All three lists can hold subscriptions that have ended.
	subscriptions, confirming, ready []*subscription
	subscriberCount, prefixBytes     int
	budget                           subscriptionBudget
	// tickedAt is the multiple of checkpointGranularity up to which checkpoints have been started.
	tickedAt time.Duration
	// progress is reused from one response to the next.
	progress api.Positions
}

// Confirmer lets a Feed confirm that a partition's epoch has no successor, as for a read.
type Confirmer interface {
	// RequestConfirmation returns a round whose confirmation covers a read that arrives now.
	RequestConfirmation() (round uint64)
	GetConfirmedRound() uint64
}

// feedSource is a partition while the node serves one of its epochs.
type feedSource struct {
	Confirmer
	feed      *Feed
	partition routing.Partition
	epoch     ids.Epoch
	store     *Store
	// slot is a small number that no other source has at the same time.
	slot int
}

// subscriberGroup holds the subscribers of one topic.
type subscriberGroup struct {
	topic
	subscribers []*subscriber
	// armed includes the armed slots of all subscribers, so that further events in a partition visit none of them.
	armed slotSet
}

// JoinFeed makes feed report the store's events as those of partition in epoch, until Close.
func (e *Evaluator) JoinFeed(feed *Feed, partition routing.Partition, epoch ids.Epoch, confirmer Confirmer) {
	e.source = &feedSource{Confirmer: confirmer, feed: feed, partition: partition, epoch: epoch, store: e.store}
	for feed.usedSlots.contains(e.source.slot) {
		e.source.slot++
	}
	feed.usedSlots.add(e.source.slot)
	index, _ := feed.searchSource(partition)
	feed.sources = slices.Insert(feed.sources, index, e.source)
}

func (f *Feed) searchSource(partition routing.Partition) (index int, isFound bool) {
	return slices.BinarySearchFunc(f.sources, partition, func(source *feedSource, target routing.Partition) int {
		return cmp.Compare(source.partition, target)
	})
}

func (s *feedSource) leaveFeed() {
	s.dropSubscriptions(s.store.version)
	s.feed.mutex.Lock()
	defer s.feed.mutex.Unlock()
	index, _ := s.feed.searchSource(s.partition)
	s.feed.sources = slices.Delete(s.feed.sources, index, index+1)
	s.feed.usedSlots.remove(s.slot)
}

// dropSubscriptions removes the source from all subscriptions, which have missed no event up to quietThrough.
func (s *feedSource) dropSubscriptions(quietThrough ids.Version) {
	s.feed.mutex.Lock()
	defer s.feed.mutex.Unlock()
	for _, subscribed := range s.feed.subscriptions {
		switch {
		case !subscribed.slots.contains(s.slot):
		case subscribed.isStarted:
			subscribed.drop(s, quietThrough)
		default:
			subscribed.dropUnconfirmed(s)
		}
	}
}

// publish notifies the subscribers that match an event of the key name, which the store has applied at version.
func (s *feedSource) publish(name []byte, event api.EventType, version ids.Version) {
	s.feed.topics.visitMatches(name, event, func(group *subscriberGroup) {
		s.feed.mutex.Lock()
		defer s.feed.mutex.Unlock()
		if !group.armed.contains(s.slot) {
			return
		}
		group.armed.remove(s.slot)
		for _, member := range group.subscribers {
			member.notify(s, version-1)
		}
	})
}

func (f *Feed) addSubscriber(subscribed *subscription, prefix *api.SubscribedPrefix) *subscriber {
	subject := topic{name: string(prefix.Prefix), isPrefix: true, skipsRenewals: prefix.SkipRenewals}
	group := f.topics.getOrAdd(subject)
	member := &subscriber{
		subscription: subscribed, prefixIndex: uint32(len(subscribed.subscribers)),
		group: group, groupIndex: len(group.subscribers),
	}
	group.topic, group.subscribers = subject, append(group.subscribers, member)
	subscribed.subscribers = append(subscribed.subscribers, member)
	f.subscriberCount++
	f.prefixBytes += len(subject.name)
	return member
}

func (f *Feed) removeSubscriber(member *subscriber) {
	group := member.group
	last := len(group.subscribers) - 1
	group.subscribers[last].groupIndex = member.groupIndex
	group.subscribers[member.groupIndex], group.subscribers[last] = group.subscribers[last], nil
	group.subscribers = group.subscribers[:last]
	if last == 0 {
		f.topics.remove(group.topic)
	}
	f.subscriberCount--
	f.prefixBytes -= len(group.name)
}
