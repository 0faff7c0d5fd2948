package node

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/memory/fifo"
)

const (
	// relayRetention is the time beyond its wait_ms after which a relayed request without a response counts as lost.
	relayRetention = 10 * time.Second
	// maxRelayCount bounds the remembered requests for one owner.
	maxRelayCount = 1 << 16
)

type relayKey struct{ connection, callID uint64 }

type relayedCall struct {
	call
	expiresAt time.Duration
}

// relayLink holds the unanswered requests that were relayed to one incarnation of an owner.
type relayLink struct {
	owner       *peer
	incarnation ids.Incarnation
	calls       map[relayKey]relayedCall
	// recent holds the requests of the last api.MaxReportedCommitWait that are no long polls, from the oldest unanswered one on.
	recent   fifo.Queue[relayedRequest]
	pingedAt time.Duration
}

type relayedRequest struct {
	key    relayKey
	sentAt time.Duration
}

// relayTable tracks relayed requests, so that a client is told of a loss and need not infer it from a timeout.
type relayTable struct {
	// active holds the links that work. The calls of the lost links have been answered.
	active, lost []*relayLink
}

func (t *relayTable) addRequest(owner *peer, c call, request *api.Request, now time.Duration) {
	index := slices.IndexFunc(t.active, func(l *relayLink) bool { return l.owner == owner && l.incarnation == owner.incarnation })
	if index < 0 {
		index = len(t.active)
		t.active = append(t.active, &relayLink{owner: owner, incarnation: owner.incarnation, calls: map[relayKey]relayedCall{}})
	}
	if request.IsWrite() {
		c.status = api.Status_STATUS_IN_DOUBT
	}
	if link := t.active[index]; len(link.calls) < maxRelayCount {
		key, wait := relayKey{c.source.connection, c.callID}, time.Duration(request.WaitMs)*time.Millisecond
		link.calls[key] = relayedCall{c, now + wait + relayRetention}
		if wait == 0 {
			link.recent.Push(relayedRequest{key, now})
		}
	}
}

// getOldestSendTime returns that of the oldest unanswered request of the last api.MaxReportedCommitWait, or now.
func (t *relayTable) getOldestSendTime(now time.Duration) time.Duration {
	oldest := now
	for _, l := range t.active {
		oldest = min(oldest, l.getOldestSendTime(now))
	}
	return oldest
}

func (l *relayLink) getOldestSendTime(now time.Duration) time.Duration {
	for ; l.recent.Len() > 0; l.recent.Pop() {
		first := l.recent.At(0)
		if _, isUnanswered := l.calls[first.key]; isUnanswered && now-first.sentAt <= api.MaxReportedCommitWait {
			return first.sentAt
		}
	}
	return now
}

// removeRequest takes the encoded response for connection, and reports whether its request has been answered as lost.
func (t *relayTable) removeRequest(connection uint64, payload []byte) (isAnswered bool) {
	key := relayKey{connection, peekResponseCallID(payload)}
	for _, l := range t.lost {
		if _, exists := l.calls[key]; exists {
			delete(l.calls, key)
			return true
		}
	}
	for _, l := range t.active {
		delete(l.calls, key)
	}
	return false
}

// peekResponseCallID returns the call_id of an encoded response, whose fields are in the order of their numbers.
func peekResponseCallID(payload []byte) uint64 {
	number, _, length := protowire.ConsumeTag(payload)
	if number != 1 {
		return 0
	}
	callID, _ := protowire.ConsumeVarint(payload[length:])
	return callID
}

// takeLostCalls returns the calls whose owner is unreachable, has restarted, or is at failedAddress.
func (t *relayTable) takeLostCalls(failedAddress string) (lost []call) {
	t.active = slices.DeleteFunc(t.active, func(l *relayLink) bool {
		if l.owner.mayBeReachable() && l.owner.incarnation == l.incarnation && l.owner.address != failedAddress {
			return false
		}
		for _, relayed := range l.calls {
			lost = append(lost, relayed.call)
		}
		t.lost = append(t.lost, l)
		return true
	})
	slices.SortFunc(lost, compareCalls)
	return lost
}

func compareCalls(a, b call) int {
	return cmp.Or(cmp.Compare(a.source.connection, b.source.connection), cmp.Compare(a.callID, b.callID))
}

// takeExpiredCalls returns the unanswered calls whose relayRetention has passed, and forgets the answered ones.
func (t *relayTable) takeExpiredCalls(now time.Duration) (expired []call) {
	for index, l := range slices.Concat(t.active, t.lost) {
		maps.DeleteFunc(l.calls, func(_ relayKey, relayed relayedCall) bool {
			if now >= relayed.expiresAt && index < len(t.active) {
				expired = append(expired, relayed.call)
			}
			return now >= relayed.expiresAt
		})
	}
	slices.SortFunc(expired, compareCalls)
	isEmpty := func(l *relayLink) bool { return len(l.calls) == 0 }
	t.active, t.lost = slices.DeleteFunc(t.active, isEmpty), slices.DeleteFunc(t.lost, isEmpty)
	return expired
}

// answerLostRelays redirects the calls of takeLostCalls, after the failover if the node expects one.
func (n *Node) answerLostRelays(failedAddress string) {
	n.partitions.holdOrRedirect(n.router.relays.takeLostCalls(failedAddress))
}
