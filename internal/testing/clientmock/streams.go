package clientmock

import (
	"slices"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/routing"
)

// Stream is a node's side of a stream.
type Stream struct {
	cluster *Cluster
	// Opening is the request that has opened the stream, at Owner.
	Opening  Attempt
	Owner    string
	Sequence uint64
	// Keys holds the key of each watch, by its ID.
	Keys     map[uint64]string
	IsClosed bool
}

// Push completes update, and delivers it as the next one.
func (s *Stream) Push(update *api.StreamUpdate) {
	s.Sequence++
	s.Deliver(s.Sequence, update)
}

// Deliver completes update, and delivers it with sequence.
func (s *Stream) Deliver(sequence uint64, update *api.StreamUpdate) {
	update.StreamId, update.Sequence = s.Opening.CallId, sequence
	s.cluster.Client.HandleResponse(s.Opening.Address, &api.Response{CallId: api.StreamUpdateCallID, StreamUpdate: update})
}

// getOwner returns an empty string if partition has no route.
func (c *Cluster) getOwner(partition uint64) string {
	if route, _ := c.Routes.Get(routing.Partition(partition)); route != nil {
		return route.Members[0].Name
	}
	return ""
}

// AnswerStream serves a STREAM as an owner without events does. With fallsBack, each added watch is told to poll.
func (c *Cluster) AnswerStream(sent Attempt, fallsBack bool) *api.Response {
	change, owner := sent.Stream, c.getOwner(sent.Partition)
	if change.StreamId == 0 {
		change.StreamId = sent.CallId
		c.Streams = append(c.Streams, &Stream{cluster: c, Opening: sent, Owner: owner, Keys: map[uint64]string{}})
	}
	index := slices.IndexFunc(c.Streams, func(s *Stream) bool {
		return s.Opening.CallId == change.StreamId && s.Owner == owner && s.Opening.Link == sent.Link && !s.IsClosed
	})
	if index < 0 {
		return &api.Response{Status: api.Status_STATUS_NOT_FOUND}
	}
	s, update := c.Streams[index], &api.StreamUpdate{AdditionNumber: change.AdditionNumber}
	var served []uint64
	for _, watch := range change.Watches {
		s.Keys[watch.Id] = string(watch.Key)
		positions := change.Positions[watch.PositionsIndex]
		for index, partition := range positions.Partitions {
			if c.getOwner(partition) != owner {
				continue
			}
			batch := &api.EventBatch{Partition: partition, WatchIds: []uint64{watch.Id}, AfterVersion: c.CommitVersion}
			if served = append(served, partition); len(positions.Versions) > 0 {
				batch.AfterVersion = positions.Versions[index]
			}
			if fallsBack {
				update.Batches = append(update.Batches, batch)
			}
		}
	}
	for _, id := range change.RemovedIds {
		delete(s.Keys, id)
	}
	if s.IsClosed = change.IsClosed; !s.IsClosed {
		served = slices.Compact(slices.Sorted(slices.Values(served)))
		update.Progress = &api.Positions{Partitions: served, Versions: slices.Repeat([]uint64{c.CommitVersion}, len(served))}
		s.Push(update)
	}
	return &api.Response{}
}

// ServeStreams passes STREAM requests to AnswerStream, and others to the present Serve.
func (c *Cluster) ServeStreams(fallsBack bool) {
	serve := c.Serve
	c.Serve = func(sent Attempt) *api.Response {
		if sent.Operation == api.Operation_OPERATION_STREAM {
			return c.AnswerStream(sent, fallsBack)
		}
		return serve(sent)
	}
}
