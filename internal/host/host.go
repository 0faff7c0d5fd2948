// Package host defines the boundary between a deterministic process (a storage node or a controller member)
// and whatever runs it (a server or the simulator).
//
// A host calls a Process from one goroutine at a time. A Process starts no goroutine after its construction,
// reads no clock, and does not let map iteration order affect its behavior. To use several cores, it has Strands.
package host

import (
	"time"

	"github.com/epochkv/epochkv/internal/transport/frame"
)

// TickInterval is the period at which a host calls Tick.
const TickInterval = 10 * time.Millisecond

// MaxMemberFrameBytes bounds a message between members. It is the limit of a record in a node's log, so that a member
// accepts every entry that another has stored. An owner of release 0.4.0 could write entries of any size.
const MaxMemberFrameBytes = 1 << 30

// Connection identifies a client's connection. A process never sees the same value for two connections.
type Connection uint64

// Channel selects one of the connections to a member.
type Channel uint8

const (
	// ChannelMain carries replication and control messages.
	ChannelMain Channel = iota
	// ChannelBulk carries snapshots and relayed payloads that are large or numerous, so that they do not delay ChannelMain.
	ChannelBulk
	// ChannelDiscovery carries the messages by which a process finds its cluster from configured addresses. They reach
	// whichever server answers. The other channels reach only the member of the cluster that advertises the address.
	ChannelDiscovery
	// ChannelHeartbeat carries single datagrams to a HeartbeatHandler, once ChannelMain has reached the same address.
	ChannelHeartbeat
	// ChannelCount is the number of channels.
	ChannelCount
)

// Queue selects a worker. The jobs of one queue run in order, one at a time.
type Queue uint8

const (
	// QueueLog writes the write-ahead log.
	QueueLog Queue = iota
	// QueueFiles writes local snapshots and prepares or removes files.
	QueueFiles
	// QueueLogReads reads the write-ahead log for lagging peers.
	QueueLogReads
	// QueueSplits divides the records of split partitions.
	QueueSplits
	// QueueTransfers is the first of TransferQueueCount queues that load and write the snapshots from peers.
	QueueTransfers
	// QueueCount is the number of queues.
	QueueCount = QueueTransfers + TransferQueueCount
)

// TransferQueueCount is the number of snapshots from peers that a node can store in parallel.
const TransferQueueCount = 8

// Message is a protobuf message that a Host can encode.
type Message = frame.Message

// Host provides a Process with a clock, a network and disk workers. No method blocks or calls the Process.
type Host interface {
	// Now returns a monotonic time, sampled after the input that is being handled was received.
	Now() time.Duration
	// Send encodes message before it returns, and queues it for the member at address.
	// Messages can be lost, delayed, duplicated and reordered.
	Send(address string, channel Channel, message Message)
	// Reply copies an encoded api.Response to a client's connection. It drops the reply if the connection has closed.
	Reply(connection Connection, payload []byte)
	// SubmitJob runs work concurrently with the Process. It then calls done with the result, as it calls the Process's methods.
	SubmitJob(queue Queue, work func() error, done func(error))
	// Stop ends the process: with a failure if err is not nil. The host makes no further call to the Process.
	Stop(err error)
}

// FrameHandler receives the input from the network. A payload is valid only during the call that receives it.
type FrameHandler interface {
	// HandleMessage receives an encoded wire.Envelope. On an error the host logs it and closes the connection.
	HandleMessage(payload []byte) error
	// HandleRequest receives an encoded api.Request, at most once. On an error the host answers
	// with STATUS_INVALID and closes the connection. Otherwise the process calls Reply at most once for it.
	HandleRequest(connection Connection, caller Caller, payload []byte) error
}

// Process is a deterministic state machine.
type Process interface {
	FrameHandler
	// HandleLinkFailure reports that the ChannelMain connection to address was reset, closed or refused.
	HandleLinkFailure(address string)
	// GetClusterID returns the ID of the process's cluster, or 0 while it belongs to none.
	GetClusterID() uint64
	// Tick advances timeouts.
	Tick()
	// Flush emits what earlier calls have queued. The host calls it after each batch of other calls, done included.
	Flush()
	// Shutdown starts a graceful exit, which ends with a call to Stop.
	Shutdown()
}

// HeartbeatHandler is a Process that receives the messages of ChannelHeartbeat. With TLS, only members can send them.
type HeartbeatHandler interface {
	HandleHeartbeat(payload []byte)
}

// ReplacementObserver is a Process that learns when a ChannelMain link moves to a new connection without a failure.
type ReplacementObserver interface {
	// HandleLinkReplacement precedes the first message on the new connection to address. That can pass earlier ones.
	// It must send nothing.
	HandleLinkReplacement(address string)
}

// Prefetcher is a FrameHandler that handles requests faster if it sees a few dozen of them first.
type Prefetcher interface {
	// PrefetchRequests announces the payloads of the next calls of HandleRequest. It changes no behavior.
	PrefetchRequests(payloads [][]byte)
}

// QueueObserver is a FrameHandler that slows its clients down when their requests queue.
type QueueObserver interface {
	// ObserveQueueDelay tells how long the next requests have waited, in their sockets and in the host.
	ObserveQueueDelay(delay time.Duration)
}
