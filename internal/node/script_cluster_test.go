package node_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/storage/vfs"
	"github.com/epochkv/epochkv/internal/validation"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	clusterID      = 7
	controllerName = "controller"
	layout         = routing.Layout(1)
	// settleDuration exceeds every timeout and period of a node but that of the state hashes.
	settleDuration = 1100 * time.Millisecond

	// The responses on scriptConnection are printed and checked, and those on unrecordedConnection are not.
	scriptConnection, unrecordedConnection host.Connection = 1, 2
)

type message struct {
	from, to string
	payload  []byte
}

// call is a client's request, with what the client could know when it sent it.
type call struct {
	description string
	request     *api.Request
	// knownVersion is the highest version of the key in any earlier response.
	knownVersion uint64
	activeEpoch  uint64
	response     *api.Response
}

// cluster is four real nodes, A to D. The script acts as their controller, network, disks and clock.
type cluster struct {
	t        testing.TB
	random   *rand.Rand
	now      time.Duration
	machines []*machine
	checker  *checker
	output   strings.Builder

	revision       uint64
	partitions     *routing.Table[*wire.PartitionInfo]
	mapBackup      []*wire.PartitionInfo
	lostNodes      []uint32
	clusterVersion uint32
	// isEarlierRelease lets the cluster version in a RegisterReply be below ids.MinClusterVersion.
	isEarlierRelease bool

	// inFlight holds the undelivered messages, and sent all messages. marks holds named lengths of sent.
	inFlight, sent []message
	marks          map[string]int
	calls          []*call

	// highVersion is the highest commit version in any response.
	highVersion uint64
}

// newCluster returns a cluster in which A serves epoch 1 of partition 1, with the current replicas B and C.
func newCluster(t testing.TB) *cluster {
	c := &cluster{t: t, random: rand.New(rand.NewPCG(1, 1)), checker: newChecker(t), partitions: routing.NewTable[*wire.PartitionInfo](layout)}
	for index, name := range []string{"A", "B", "C", "D"} {
		m := &machine{cluster: c, name: name, number: uint32(index + 1), disk: vfs.NewMemory(c.random)}
		c.machines = append(c.machines, m)
		m.start()
		t.Cleanup(m.stop)
	}
	info := &wire.PartitionInfo{Partition: 1}
	c.publish(info)
	c.beginEpoch(info, c.machines[0], c.machines[:3], false)
	c.finishChange(info, c.machines)
	c.marks = map[string]int{"start": len(c.sent)}
	c.output.Reset()
	return c
}

func (c *cluster) printLine(format string, arguments ...any) {
	fmt.Fprintf(&c.output, format+"\n", arguments...)
}

func (c *cluster) findMachine(name string) *machine {
	index := slices.IndexFunc(c.machines, func(m *machine) bool { return m.name == name })
	if index < 0 {
		c.t.Fatalf("node %q is unknown, expected A, B, C or D", name)
	}
	return c.machines[index]
}

func encodeMessage(t testing.TB, value interface{ MarshalVT() ([]byte, error) }) []byte {
	payload, err := value.MarshalVT()
	if err != nil {
		t.Fatalf("encode %v: %v", value, err)
	}
	return payload
}

func (c *cluster) enqueue(from, to string, envelope *wire.Envelope) {
	added := message{from, to, encodeMessage(c.t, envelope)}
	c.inFlight, c.sent = append(c.inFlight, added), append(c.sent, added)
}

// deliver delivers the messages in flight that isSelected accepts, but not those that they cause. It returns their count.
func (c *cluster) deliver(isSelected func(message) bool) int {
	var selected []message
	c.inFlight = slices.DeleteFunc(c.inFlight, func(candidate message) bool {
		if isSelected(candidate) {
			selected = append(selected, candidate)
		}
		return isSelected(candidate)
	})
	for _, delivered := range selected {
		c.findMachine(delivered.to).receive(delivered.payload)
	}
	return len(selected)
}

func (c *cluster) deliverBetween(from, to string) {
	c.deliver(func(candidate message) bool { return candidate.from == from && candidate.to == to })
}

// settle runs machines, with working disks and links, for duration. All other machines are paused, and their messages are lost.
func (c *cluster) settle(machines []*machine, duration time.Duration) {
	isRunning := func(name string) bool {
		return name == controllerName || slices.ContainsFunc(machines, func(m *machine) bool { return m.name == name })
	}
	for end := c.now + duration; c.now < end; {
		c.now += host.TickInterval
		for _, m := range machines {
			m.run(func() { m.process.Tick() })
		}
		for isBusy := true; isBusy; {
			isBusy = c.deliver(func(candidate message) bool { return isRunning(candidate.from) && isRunning(candidate.to) }) > 0
			for _, m := range machines {
				isBusy = m.syncDisk() || isBusy
			}
		}
		c.inFlight = nil
	}
}

// sendRequest sends request to m, for the partition and the epoch that m has for its key.
func (c *cluster) sendRequest(m *machine, request *api.Request, description string) *call {
	hash := routing.HashKey(validation.GetRoutedKey(request))
	id, info, _ := c.partitions.Find(hash)
	request.Partition = uint64(id)
	epoch := info.Active.Number
	for _, report := range m.node.ListCopyReports() {
		if layout.Range(routing.Partition(report.Partition)).Contains(hash) && report.OwnerPhase == wire.OwnerPhase_OWNER_PHASE_SERVING {
			request.Partition, epoch = report.Partition, report.OwnerEpoch
		}
	}
	if request.Epoch == 0 {
		request.Epoch = epoch
	}
	request.ClusterId, request.CallId, request.ClientId, request.Sequence = clusterID, uint64(len(c.calls)), 1, uint64(len(c.calls))
	sent := &call{description: description, request: request, knownVersion: c.checker.versions[string(request.Key)], activeEpoch: info.Active.Number}
	c.calls = append(c.calls, sent)
	m.run(func() {
		if err := m.process.HandleRequest(scriptConnection, nil, encodeMessage(c.t, request)); err != nil {
			c.t.Fatalf("%s: %v", description, err)
		}
	})
	return sent
}

func (c *cluster) handleResponse(response *api.Response) {
	answered := c.calls[response.CallId]
	answered.response = response
	result := strings.TrimPrefix(response.Status.String(), "STATUS_")
	if len(response.Value) > 0 {
		result += fmt.Sprintf(", value %s", response.Value)
	}
	if response.Version != 0 {
		result += fmt.Sprintf(", version %d", response.Version)
	}
	c.printLine("%s -> %s", answered.description, result)
	c.checker.checkResponse(answered)
}

// printCopies prints each node's promise, last log position (index@epoch), state and phase.
func (c *cluster) printCopies() {
	for _, m := range c.machines {
		if m.node == nil {
			continue
		}
		for _, report := range m.node.ListCopyReports() {
			state := "no copy"
			if report.HasCopy {
				state = fmt.Sprintf("last %d@%d, %s", report.Last.Index, report.Last.Epoch, map[bool]string{false: "recovering", true: "current"}[report.IsCurrent])
			}
			if report.OwnerPhase != wire.OwnerPhase_OWNER_PHASE_NONE {
				state += ", " + strings.ToLower(strings.TrimPrefix(report.OwnerPhase.String(), "OWNER_PHASE_"))
			}
			c.printLine("%s: partition %d, promised %d, %s", m.name, report.Partition, report.PromisedEpoch, state)
		}
	}
}
