package replication

import (
	"testing"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// instantStorage makes each write durable at once.
type instantStorage struct{}

func (instantStorage) WriteEntries(*wire.Append)                     {}
func (instantStorage) WriteState()                                   {}
func (instantStorage) AwaitDurable() (offset uint64, isDurable bool) { return 0, true }

// A lost epoch can hold a reply that its sender has forgotten, and would complete its seal after a later epoch with a lower number.
func TestOnlyASealWithTheDoubtOfTheNodeIsAnswered(t *testing.T) {
	const nodeDoubt = 20
	for doubt, expectedCount := range map[uint64]int{10: 0, nodeDoubt: 1, 30: 0} {
		peers, active := &silentPeers{}, &wire.EpochInfo{Number: 1, Owner: 1, Members: []uint32{1, 2, 3}}
		c := NewCopy(&Config{Self: 2, Doubt: nodeDoubt, Peers: peers}, instantStorage{}, nil, 1, State{Promised: 1}, Position{})
		c.HandleSeal(3, &wire.Seal{Epoch: 2, Active: active, Target: &wire.EpochInfo{Number: 2, Owner: 3, Members: active.Members, Doubt: doubt}})
		c.Flush()
		if count, promised := len(peers.outbox.SealReplies), c.GetState().Promised; count != expectedCount || promised != ids.Epoch(1+count) {
			t.Errorf("doubt %d: %d replies and a promise of epoch %d, expected %d replies", doubt, count, promised, expectedCount)
		}
	}
}
