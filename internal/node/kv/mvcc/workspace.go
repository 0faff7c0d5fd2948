package mvcc

import (
	"fmt"

	"github.com/epochkv/epochkv/internal/wire"
)

// A workspace keeps up to this much memory between calls.
const (
	maxWorkspaceBytes        = 128 << 10
	maxWorkspaceVersionCount = 256
)

// workspace is memory that lasts for one call, so that the next can reuse it. Garbage would delay all of the node's requests.
type workspace struct {
	buffer []byte
	// versions holds usedCount messages that are in use, and then spare ones.
	versions  []*wire.KeyVersion
	usedCount int
	callWork
}

// callWork measures the work of a call that its effects and its result do not show.
type callWork struct {
	// SkippedCount counts the records that Table.Ascend has passed because their deletion is uncommitted.
	SkippedCount int
	// IsAbandoned is set by a Write that has stopped at maxSkippedCount. The caller must discard its effects and its result.
	IsAbandoned bool
	// readBytes is the size of the changes that the call has read. The table verifies the checksum of each.
	readBytes int
}

// BeginCall invalidates the result of the partition's last call.
func (w *workspace) BeginCall() {
	for _, version := range w.versions[:w.usedCount] {
		*version = wire.KeyVersion{EarlierSequences: version.EarlierSequences[:0]}
	}
	w.buffer, w.usedCount, w.callWork = w.buffer[:0], 0, callWork{}
}

// allocate returns byteCount bytes of any content.
func (w *workspace) allocate(byteCount int) []byte {
	if byteCount > maxWorkspaceBytes/2 {
		return make([]byte, byteCount)
	}
	if byteCount > cap(w.buffer)-len(w.buffer) {
		w.buffer = make([]byte, 0, min(2*(cap(w.buffer)+byteCount), maxWorkspaceBytes))
	}
	start := len(w.buffer)
	w.buffer = w.buffer[:start+byteCount]
	return w.buffer[start : start+byteCount : start+byteCount]
}

// newKeyVersion returns an empty message.
func (w *workspace) newKeyVersion() *wire.KeyVersion {
	if w.usedCount == maxWorkspaceVersionCount {
		return new(wire.KeyVersion)
	}
	if w.usedCount == len(w.versions) {
		w.versions = append(w.versions, new(wire.KeyVersion))
	}
	w.usedCount++
	return w.versions[w.usedCount-1]
}

type encodable interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

func (w *workspace) encode(message encodable) []byte {
	encoded := w.allocate(message.SizeVT())
	if _, err := message.MarshalToSizedBufferVT(encoded); err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return encoded
}
