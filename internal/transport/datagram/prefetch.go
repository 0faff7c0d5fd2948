package datagram

import (
	"reflect"

	"github.com/epochkv/epochkv/internal/memory/prefetch"
)

// cipherBytes is the size of the standard library's AES-GCM state, with its key schedule and its table.
const cipherBytes = 768

// PrefetchSession starts to load the session that packet names. With thousands of sessions, none is cached.
func (t *Table[Identity]) PrefetchSession(packet []byte) {
	if s := t.peekSession(packet); s != nil {
		prefetch.Object(s)
	}
}

// PrefetchKey follows PrefetchSession, and starts to load the session's cipher.
func (t *Table[Identity]) PrefetchKey(packet []byte) {
	if s := t.peekSession(packet); s != nil {
		prefetch.Bytes(reflect.ValueOf(s.aead).UnsafePointer(), cipherBytes)
	}
}

func (t *Table[Identity]) peekSession(packet []byte) *NodeSession[Identity] {
	if len(packet) < overheadBytes {
		return nil
	}
	return t.getSlot(getSessionID(packet).getIndex())
}
