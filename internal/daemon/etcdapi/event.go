package etcdapi

import (
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/epochkv/epochkv/internal/wire"
)

// eventOverheadBytes estimates the encoding of an event without its keys and values.
const eventOverheadBytes = 64

// watchEvent is an event in etcd's form. The watches that queue it share it, and do not change it.
type watchEvent struct {
	message *mvccpb.Event
	// byteCount estimates the encoding of message, and offset is the feed's queuedOffset before it.
	byteCount int
	offset    int64
}

// newWatchEvent returns event with its previous state if withPrevious is set. It copies the keys and values, which would
// otherwise keep the owner's whole response in memory.
func newWatchEvent(event *wire.NamespaceEvent, withPrevious bool) *watchEvent {
	message := &mvccpb.Event{Kv: newKeyValue(event.Current.CloneVT())}
	if isDeletion(event) {
		message.Type = mvccpb.Event_DELETE
	}
	if withPrevious {
		message.PrevKv = newKeyValue(event.Previous.CloneVT())
	}
	byteCount := eventOverheadBytes + len(message.Kv.Key) + len(message.Kv.Value) + len(message.PrevKv.GetKey()) + len(message.PrevKv.GetValue())
	return &watchEvent{message: message, byteCount: byteCount}
}

func (e *watchEvent) getRevision() int64 { return e.message.Kv.ModRevision }

func isDeletion(event *wire.NamespaceEvent) bool { return event.Current.Version == 0 }
