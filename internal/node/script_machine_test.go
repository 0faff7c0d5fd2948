package node_test

import (
	"bytes"
	"log/slog"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/node"
	"github.com/epochkv/epochkv/internal/security/ticket"
	"github.com/epochkv/epochkv/internal/storage/restartmarker"
	"github.com/epochkv/epochkv/internal/storage/vfs"
	"github.com/epochkv/epochkv/internal/testing/serialhost"
	"github.com/epochkv/epochkv/internal/wire"
)

// machine runs one node, whose messages and disk writes wait until a script lets them happen. It implements host.Host.
type machine struct {
	cluster *cluster
	// name is also the address.
	name        string
	number      uint32
	incarnation uint64
	// node is nil once the machine is destroyed.
	node *node.Node
	// process takes the input for node.
	process     *serialhost.Process
	disk        *vfs.Memory
	backup      *vfs.Memory
	marker      restartmarker.Memory
	clusterKeys ticket.Keyring
	authorities [][]byte
	diskJobs    []func()
	// isDiskStalled keeps syncDisk from running diskJobs.
	isDiskStalled bool
	// stopCause is the error with which the node has stopped itself.
	stopCause error
	mayStop   bool
}

func startNode(config node.Config, h host.Host) (started *node.Node, process *serialhost.Process, err error) {
	process, err = serialhost.New(h, func(h host.StrandHost) (serialhost.Program, error) {
		started, err = node.New(config, h)
		return started, err
	})
	return started, process, err
}

// start replaces the machine's process, whose unsynced writes are lost, and registers the new one.
func (m *machine) start() {
	c := m.cluster
	m.stop()
	var err error
	m.node, m.process, err = startNode(node.Config{
		Name: m.name, Address: m.name, Controllers: []string{controllerName}, FS: m.disk, Marker: &m.marker,
		Logger: slog.New(slog.DiscardHandler), ClusterKeys: &m.clusterKeys, ListAuthorities: func() [][]byte { return m.authorities },
		Tuning: node.Tuning{SegmentBytes: 64 << 10, ActivationTimeout: activationTimeout, ShardCount: 2},
	}, m)
	if err != nil {
		c.t.Fatalf("start %s: %v", m.name, err)
	}
	c.register(m)
}

func (m *machine) stop() {
	if m.node != nil {
		m.node.Close()
	}
	m.node, m.diskJobs, m.stopCause = nil, nil, nil
	m.disk.Restart()
}

func (m *machine) isRunning() bool { return m.node != nil && m.stopCause == nil }

// run gives the node one input, as a host does.
func (m *machine) run(input func()) {
	if m.isRunning() {
		input()
	}
	if m.isRunning() {
		m.process.Flush()
		m.cluster.checker.checkCopies(m)
	}
}

func (m *machine) receive(payload []byte) {
	m.run(func() {
		if err := m.process.HandleMessage(bytes.Clone(payload)); err != nil {
			m.cluster.checker.fail("rejected message", "%s: %v", m.name, err)
		}
	})
}

// syncDisk completes all disk writes, and reports whether there were any.
func (m *machine) syncDisk() (hasWritten bool) {
	for len(m.diskJobs) > 0 && m.isRunning() && !m.isDiskStalled {
		m.finishDiskJob()
		hasWritten = true
	}
	return hasWritten
}

func (m *machine) finishDiskJob() {
	job := m.diskJobs[0]
	m.diskJobs = m.diskJobs[1:]
	m.run(job)
}

func (m *machine) Now() time.Duration { return m.cluster.now }

func (m *machine) Send(address string, channel host.Channel, message host.Message) {
	if channel == host.ChannelHeartbeat {
		return
	}
	switch envelope := message.(*wire.Envelope); {
	case envelope.Peer != nil, envelope.AsksForRestore, envelope.Restore != nil, envelope.MapUpdate != nil:
		m.cluster.enqueue(m.name, address, envelope)
	case envelope.RouteQuery != nil:
		m.cluster.enqueue(controllerName, m.name, m.cluster.buildMapUpdate(m.cluster.partitions.List(), true))
	}
}

func (m *machine) Reply(connection host.Connection, payload []byte) {
	response := &api.Response{}
	if err := response.UnmarshalVT(payload); err != nil {
		m.cluster.checker.fail("invalid response", "%s sent %x: %v", m.name, payload, err)
	}
	m.cluster.highVersion = max(m.cluster.highVersion, response.CommitVersion)
	if connection == scriptConnection {
		m.cluster.handleResponse(response)
	}
}

func (m *machine) SubmitJob(_ host.Queue, work func() error, done func(error)) {
	m.diskJobs = append(m.diskJobs, func() { done(work()) })
}

func (m *machine) Stop(err error) {
	m.stopCause = err
	if !m.mayStop {
		m.cluster.checker.fail("stopped node", "%s: %v", m.name, err)
	}
}
