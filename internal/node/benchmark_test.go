package node_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/memory/fifo"
	"github.com/epochkv/epochkv/internal/node"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/storage/restartmarker"
	"github.com/epochkv/epochkv/internal/storage/vfs"
	"github.com/epochkv/epochkv/internal/testing/serialhost"
	"github.com/epochkv/epochkv/internal/transport/frame"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	benchmarkLayout     = routing.Layout(16)
	benchmarkLeaseCount = 600_000
)

// directHost connects a node to two others without sockets, and measures only the time inside the node.
type directHost struct {
	cluster  *directCluster
	node     *node.Node
	process  *serialhost.Process
	inbox    fifo.Queue[byte]
	requests [][]byte
	jobs     []func() func()
}

type directCluster struct {
	b             *testing.B
	hosts         [3]*directHost
	now, busyTime time.Duration
	sequence      uint64
	tokens, seen  []uint64
	pendingCount  int
	replies       [][]byte
	replyBytes    []byte
	requestBytes  []byte
}

func (h *directHost) Now() time.Duration { return h.cluster.now }
func (h *directHost) Stop(err error)     { h.cluster.b.Fatal(err) }

func (h *directHost) Send(address string, channel host.Channel, message host.Message) {
	// A heartbeat is no envelope.
	if index, err := strconv.Atoi(address); err == nil && channel != host.ChannelHeartbeat {
		frame.AppendMessage(h.cluster.hosts[index].inbox.Extend(frame.HeaderBytes + message.SizeVT())[:0], message)
	}
}

func (h *directHost) Reply(_ host.Connection, payload []byte) {
	c := h.cluster
	c.replyBytes = append(c.replyBytes, payload...)
	c.replies = append(c.replies, c.replyBytes[len(c.replyBytes)-len(payload):])
}

func (h *directHost) SubmitJob(_ host.Queue, work func() error, done func(error)) {
	h.jobs = append(h.jobs, func() func() {
		err := work()
		return func() { done(err) }
	})
}

func (c *directCluster) check(err error) {
	if err != nil {
		c.b.Fatal(err)
	}
}

func (h *directHost) deliver(envelope *wire.Envelope) {
	envelope.ClusterId = clusterID
	payload, err := envelope.MarshalVT()
	h.cluster.check(err)
	h.cluster.check(h.process.HandleMessage(payload))
}

// runIteration handles the node's finished disk jobs, messages and requests, as one iteration of a server.
func (h *directHost) runIteration(isTick bool) {
	var completions []func()
	for _, job := range h.jobs {
		completions = append(completions, job())
	}
	h.jobs = h.jobs[:0]
	start := time.Now()
	for _, complete := range completions {
		complete()
	}
	for h.inbox.Len() > 0 {
		size, _ := frame.GetFrameBytes(h.inbox.Items(), host.MaxMemberFrameBytes)
		h.cluster.check(h.process.HandleMessage(h.inbox.Items()[frame.HeaderBytes:size]))
		h.inbox.Drop(size)
	}
	h.cluster.check(h.process.HandleRequests(1, h.requests))
	if h.requests = h.requests[:0]; isTick {
		h.process.Tick()
	}
	h.process.Flush()
	h.cluster.busyTime += time.Since(start)
}

func (c *directCluster) runRound(elapsed time.Duration) {
	isTick := c.now/host.TickInterval != (c.now+elapsed)/host.TickInterval
	c.now += elapsed
	for _, h := range c.hosts {
		h.runIteration(isTick)
	}
	for _, payload := range c.replies {
		var response api.Response
		if c.check(response.UnmarshalVTUnsafe(payload)); response.Status != api.Status_STATUS_OK {
			c.b.Fatalf("lease %d: %v %s", response.CallId>>8, response.Status, response.Message)
		}
		c.tokens[response.CallId>>8], c.seen[response.CallId&0xff] = response.Token, response.CommitVersion
		c.pendingCount--
	}
	c.replies, c.replyBytes, c.requestBytes = c.replies[:0], c.replyBytes[:0], c.requestBytes[:0]
}

func (c *directCluster) submit(request *api.Request, lease int) {
	request.Key = fmt.Appendf(nil, "bench/0123456789abcdef/lease/%08d", lease)
	partition := uint64(benchmarkLayout.Locate(routing.HashKey(request.Key), 0))
	request.ClusterId, request.Partition, request.Epoch, request.CallId = clusterID, partition, 1, uint64(lease)<<8|partition
	if request.IsWrite() {
		c.sequence++
		request.ClientId, request.Sequence, request.SeenVersion, request.Token = 1, c.sequence, c.seen[partition], c.tokens[lease]
	}
	start := len(c.requestBytes) + frame.HeaderBytes
	c.requestBytes = frame.AppendMessage(c.requestBytes, request)
	owner := c.hosts[partition%3]
	owner.requests = append(owner.requests, c.requestBytes[start:])
	c.pendingCount++
}

func newDirectCluster(b *testing.B) *directCluster {
	c := &directCluster{b: b, tokens: make([]uint64, benchmarkLeaseCount), seen: make([]uint64, 256)}
	update := &wire.MapUpdate{Revision: 2}
	for index := range c.hosts {
		directory, err := vfs.OpenDirectory(b.TempDir())
		c.check(err)
		h, address := &directHost{cluster: c}, strconv.Itoa(index)
		h.node, h.process, err = startNode(node.Config{
			Name: address, Address: address, Controllers: []string{controllerName}, FS: directory, Marker: &restartmarker.Memory{},
			Logger: slog.New(slog.DiscardHandler),
		}, h)
		c.check(err)
		b.Cleanup(func() { h.node.Close(); directory.Close() })
		c.hosts[index] = h
		h.deliver(&wire.Envelope{RegisterReply: &wire.RegisterReply{
			Node: uint32(index + 1), Incarnation: 1, RootCount: uint32(benchmarkLayout), ClusterVersion: uint32(ids.MaxClusterVersion),
		}})
		update.Nodes = append(update.Nodes, &wire.NodeInfo{Node: uint32(index + 1), Revision: 1, Address: address, Incarnation: 1})
	}
	for _, id := range benchmarkLayout.Roots() {
		update.Partitions = append(update.Partitions, &wire.PartitionInfo{Partition: uint64(id), Revision: 1, Target: &wire.EpochInfo{
			Number: 1, Owner: uint32(id%3 + 1), OwnerIncarnation: 1, Members: []uint32{1, 2, 3},
		}})
	}
	for range 2 {
		for _, h := range c.hosts {
			h.deliver(&wire.Envelope{MapUpdate: update})
		}
		for range 10 {
			c.runRound(time.Millisecond)
		}
		for _, info := range update.Partitions {
			info.Revision, info.Active, info.Target = 2, info.Target, nil
		}
	}
	return c
}

func (c *directCluster) drain() {
	for c.pendingCount > 0 {
		c.runRound(time.Millisecond)
	}
}

// BenchmarkMainJob reports the time that three nodes spend on one operation of the fleet profile, without their I/O.
func BenchmarkMainJob(b *testing.B) {
	c, random, value := newDirectCluster(b), rand.New(rand.NewPCG(1, 2)), make([]byte, 512)
	drawValue := func() []byte { return value[:128+random.IntN(385)] }
	for lease := range benchmarkLeaseCount {
		c.submit(&api.Request{Operation: api.Operation_OPERATION_LEASE_ACQUIRE, Holder: []byte("bench"), TtlMs: 3600_000, Value: drawValue()}, lease)
		if lease%1000 == 0 {
			c.runRound(time.Millisecond)
		}
	}
	c.drain()
	popularity := rand.NewZipf(random, 1.01, 1, benchmarkLeaseCount-1)
	for _, iterationLength := range []int{8, 64, 512} {
		b.Run(fmt.Sprintf("requests-per-iteration=%d", iterationLength), func(b *testing.B) {
			c.b, c.busyTime = b, 0
			for index := range b.N {
				if random.IntN(520) < 120 {
					c.submit(&api.Request{Operation: api.Operation_OPERATION_LEASE_RENEW, HasValue: true, Value: drawValue()}, random.IntN(benchmarkLeaseCount))
				} else {
					c.submit(&api.Request{Operation: api.Operation_OPERATION_GET}, int(popularity.Uint64()*7919%benchmarkLeaseCount))
				}
				if roundLength := len(c.hosts) * iterationLength; index%roundLength == 0 {
					c.runRound(time.Second * time.Duration(roundLength) / 520_000)
				}
			}
			c.drain()
			b.ReportMetric(float64(c.busyTime)/float64(b.N), "ns/op")
		})
	}
}
