package node

import (
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// announcementDuration outlasts the default period of a lease's renewals.
	announcementDuration = 10 * time.Second
	// maxAnnouncingBytes is the size up to which a response is copied in order to carry an announcement.
	maxAnnouncingBytes = 1 << 10
)

// routeAnnouncement tells clients that some node has lost its last partition. They then fetch their changed routes, and
// so send no request to a node that has failed or is slow. Only Node's calls write it.
type routeAnnouncement struct {
	// suffix is an encoded api.Response with only route_revision, or nil. Appending it to a response sets that field.
	suffix    []byte
	revision  uint64
	expiresAt time.Duration
}

// formerOwners maps each node that a map update has taken partitions from to the revision of the last such change.
type formerOwners map[uint32]uint64

func (f *formerOwners) addChange(previous, current *wire.PartitionInfo) {
	if owner := previous.GetActive().GetOwner(); owner != 0 && owner != current.Active.GetOwner() {
		if *f == nil {
			*f = formerOwners{}
		}
		(*f)[owner] = max((*f)[owner], current.Revision)
	}
}

// announceVacatedNodes starts an announcement if one of owners has no partition left. That takes the whole map.
func (n *Node) announceVacatedNodes(owners formerOwners) {
	if len(owners) == 0 || !n.controller.isMapShared {
		return
	}
	for _, info := range n.partitionMap.List() {
		delete(owners, info.Active.GetOwner())
	}
	if len(owners) == 0 {
		return
	}
	a := &n.announcement
	for _, revision := range owners {
		a.revision = max(a.revision, revision)
	}
	response := &api.Response{RouteRevision: a.revision}
	a.suffix, a.expiresAt = make([]byte, response.SizeVT()), n.host.Now()+announcementDuration
	encodeResponse(response, a.suffix)
}

// addAnnouncement returns the encoded response payload with the current announcement.
func (r *responder) addAnnouncement(payload []byte) []byte {
	if len(payload) > maxAnnouncingBytes {
		return payload
	}
	r.announcingBuffer = append(append(r.announcingBuffer[:0], payload...), r.announcement.suffix...)
	return r.announcingBuffer
}
