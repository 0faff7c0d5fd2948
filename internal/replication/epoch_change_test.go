package replication

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// silentPeers never echoes a message.
type silentPeers struct {
	Peers
	isReachable bool
	outbox      wire.PeerMessage
}

func (p *silentPeers) Now() time.Duration                   { return 0 }
func (p *silentPeers) GetOutbox(ids.Node) *wire.PeerMessage { return &p.outbox }
func (p *silentPeers) RequestEcho(ids.Node) uint64          { return 1 }
func (p *silentPeers) HasEchoed(ids.Node, uint64) bool      { return false }
func (p *silentPeers) IsReachable(ids.Node) bool            { return p.isReachable }

// The new member of a superseded epoch can have the longest log. It ignores a fetch while it loads archived entries.
func TestFetchIsRepeatedWithoutAnEchoOnlyToASourceWithoutHeartbeats(t *testing.T) {
	for isReachable, expectedCount := range map[bool]int{false: 1, true: 0} {
		peers := &silentPeers{isReachable: isReachable}
		c := NewCopy(&Config{Self: 1, Peers: peers}, nil, nil, 1, State{Promised: 2, HasCopy: true}, Position{})
		c.owner = &owner{
			epoch: &wire.EpochInfo{Number: 2}, phase: PhaseFetching, adoption: adoption{source: 4, best: Position{Epoch: 1, Index: 9}},
		}
		c.repeatFetch()
		c.repeatFetch()
		if count := len(peers.outbox.Fetches); count != expectedCount {
			t.Errorf("isReachable %v: %d fetches after two timeouts, expected %d", isReachable, count, expectedCount)
		}
	}
}
