package node

import (
	"errors"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/node/admission"
	"github.com/epochkv/epochkv/internal/node/kv"
)

// changeStream applies a STREAM, and answers it like a PROBE. It must be a call of Node.
func (o *ownerState) changeStream(source replyAddress, ticket admission.Ticket, request *api.Request) {
	p, s := o.partition, o.partition.shard
	response := &api.Response{CommitVersion: uint64(p.store.CommitVersion())}
	switch err := p.set.feed.ChangeStream(request.Stream, newCallRef(source, request), s.host.Now(), o.SendUpdate); {
	case errors.Is(err, kv.ErrUnknownStream):
		response.Status, response.Message = api.Status_STATUS_NOT_FOUND, err.Error()
	case err != nil:
		s.responder.rejectRequest(source, request, api.Status_STATUS_OVERLOADED, err.Error())
		return
	}
	p.markDirty()
	o.queueRead(pendingResponse{destination: source, callID: request.CallId, ticket: ticket}, response, 0)
}

// chargeStream is kv.Feed.Charge.
func (n *Node) chargeStream(client kv.CallRef) {
	client.Weight = -client.Weight
	n.shards[0].releaseParkedCall(client) // All shards share the accounts.
}

// sendStreamUpdate is a kv.UpdateSender. If a frame or a relay's window has no room for update, the client finds a gap
// in the sequence, and resumes its watches from their cursors.
func (r *responder) sendStreamUpdate(client kv.CallRef, update *api.StreamUpdate) {
	r.rejection = api.Response{CallId: api.StreamUpdateCallID, StreamUpdate: update}
	pending := pendingResponse{destination: getReplyAddress(client), callID: api.StreamUpdateCallID, round: 1}
	if payload := r.encodeReply(&r.rejection); len(payload) <= api.MaxClientFrameBytes {
		r.sendWithinWindow(&pending, payload)
	}
}

// SendUpdate implements kv.Owner.
func (o *ownerState) SendUpdate(client kv.CallRef, update *api.StreamUpdate) {
	o.partition.shard.responder.sendStreamUpdate(client, update)
}

// RequestConfirmation implements kv.Owner.
func (o *ownerState) RequestConfirmation() (round uint64) {
	p := o.partition
	round = p.shard.peers.getNextRound()
	p.copy.RequestConfirmation(round)
	p.markDirty()
	o.feedRound = round
	return round
}

// GetConfirmedRound implements kv.Owner.
func (o *ownerState) GetConfirmedRound() uint64 { return o.partition.copy.GetConfirmedRound() }

// advanceFeed publishes the applied events, and lets Node's Flush start the additions whose round is confirmed.
func (o *ownerState) advanceFeed() {
	o.evaluator.PublishEvents()
	if confirmedRound := o.GetConfirmedRound(); o.feedRound != 0 && confirmedRound > o.notifiedRound {
		if o.notifiedRound = confirmedRound; confirmedRound >= o.feedRound {
			o.feedRound = 0
		}
		o.partition.shard.node.host.RequestFlush()
	}
}
