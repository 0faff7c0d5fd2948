package records

import (
	"encoding/binary"

	"github.com/epochkv/epochkv/internal/node/kv/codec"
)

// Marks is a set of states of a lease.
type Marks uint8

const (
	// MarkSession means that records may be attached to the lease.
	MarkSession Marks = 1 << iota
	// MarkOffered means that a transfer has granted the lease, and that its holder has not renewed it.
	MarkOffered
	// MarkRevoked means that the token of a shared key's holder has ended, and that its permit is not free yet.
	MarkRevoked
	// MarkActor means that Extension.Actor is encoded.
	MarkActor
	// MarkAcquisition means that Extension.Acquisition is encoded. It needs ids.ClusterVersion5.
	MarkAcquisition
)

// Acquisition identifies the write that has attached a lease to its session.
type Acquisition struct {
	// RequestHash is the hash of the write's request ID, and Version its version.
	RequestHash, Version uint64
}

// Extension holds the fields that most records lack. It is encoded only if one of its numbers is not 0.
type Extension struct {
	// SessionKey and SessionToken name the session to which the record is attached.
	SessionKey   []byte
	SessionToken uint64
	// PermitCount is set in a shared key, which also has a HolderCount, and in its holders and waiters.
	PermitCount, HolderCount uint32
	Marks                    Marks
	// Actor is the identity that has revoked the lease.
	Actor       []byte
	Acquisition Acquisition
}

// maxExtensionBytes bounds an encoded Extension without its SessionKey and Actor.
const maxExtensionBytes = 4*binary.MaxVarintLen32 + 2 + 2*binary.MaxVarintLen64 + numberBytes

// HasExtension reports whether any field is set.
func (x *Extension) HasExtension() bool {
	return x.SessionToken|uint64(x.PermitCount)|uint64(x.Marks) != 0
}

func (x *Extension) encodeExtension(buffer []byte) []byte {
	for _, number := range [...]uint64{uint64(x.Marks), uint64(x.PermitCount), uint64(x.HolderCount), x.SessionToken} {
		buffer = binary.AppendUvarint(buffer, number)
	}
	if buffer = codec.AppendBytes(buffer, x.SessionKey); x.Marks&MarkActor != 0 {
		buffer = codec.AppendBytes(buffer, x.Actor)
	}
	if x.Marks&MarkAcquisition != 0 {
		buffer = binary.AppendUvarint(binary.LittleEndian.AppendUint64(buffer, x.Acquisition.RequestHash), x.Acquisition.Version)
	}
	return buffer
}

func (x *Extension) decodeExtension(reader *codec.Reader) {
	x.Marks, x.PermitCount, x.HolderCount = Marks(reader.ReadUvarint()), uint32(reader.ReadUvarint()), uint32(reader.ReadUvarint())
	x.SessionToken, x.SessionKey = reader.ReadUvarint(), reader.ReadBytes()
	if x.Marks&MarkActor != 0 {
		x.Actor = reader.ReadBytes()
	}
	if x.Marks&MarkAcquisition != 0 {
		x.Acquisition = Acquisition{RequestHash: reader.ReadUint64(), Version: reader.ReadUvarint()}
	}
}

// SetActor sets Actor, unless name is empty.
func (x *Extension) SetActor(name []byte) {
	if len(name) > 0 {
		x.Actor, x.Marks = name, x.Marks|MarkActor
	}
}
