package sim

import (
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/controller"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/node"
	"github.com/epochkv/epochkv/internal/security/ticket"
	"github.com/epochkv/epochkv/internal/storage/restartmarker"
	"github.com/epochkv/epochkv/internal/storage/vfs"
)

// indefinitely is the duration of a fault that lasts until the scenario ends it.
const indefinitely = 1000 * time.Hour

// machine has a disk and an address, and runs a node or a controller member.
type machine struct {
	endpoint
	simulation          *simulation
	address, zone, rack string
	isController        bool
	// process is nil while none runs.
	process *process
	// stopCount identifies the latest stop, whose restart is the one that counts.
	stopCount    int
	isPoweredOff bool
	// isLeaving is set from the request to remove the machine from the cluster. isRetired is set for a machine that never restarts.
	isLeaving, isRetired bool
	// costs, if not nil, gives each of the machine's processes a meter. meteredUsage is their sum.
	costs        *costs
	meteredUsage usage
	// onLog, if set, gets each record that a process logs.
	onLog func(slog.Record)

	disk                               *vfs.Memory
	marker                             restartmarker.Memory
	stalledUntil, fullUntil, slowUntil time.Duration
	slowLatency                        time.Duration
	// diskBytesPerSecond, if not 0, limits the writes of each disk queue.
	diskBytesPerSecond int
	// hasDiskFault is set once a fault can have made a disk operation fail.
	hasDiskFault bool
	// crashCutsPower makes a crash at a disk operation a power loss.
	crashCutsPower bool
	// backup is an earlier image of disk, or nil. backupMarker is the marker of that moment.
	backup       *vfs.Memory
	backupMarker restartmarker.Memory
}

func (s *simulation) addMachine(isController bool) *machine {
	m := &machine{simulation: s, isController: isController, disk: vfs.NewMemory(s.random)}
	index := len(s.nodes)
	if isController {
		index = len(s.controllers)
		m.endpoint = newEndpoint(fmt.Sprintf("c%d", len(s.controllers)+1))
		s.controllers = append(s.controllers, m)
	} else {
		m.endpoint, m.rack = newEndpoint(fmt.Sprintf("n%d", len(s.nodes)+1)), fmt.Sprintf("r%d", len(s.nodes)%s.config.rackCount+1)
		s.nodes = append(s.nodes, m)
	}
	if s.config.zoneCount > 0 {
		m.zone = fmt.Sprintf("z%d", index%s.config.zoneCount+1)
	}
	m.address = m.name + ":1"
	s.machines, s.machinesByAddress[m.address] = append(s.machines, m), m
	return m
}

// listMembers returns the machines that are not retired.
func listMembers(machines []*machine) []*machine {
	return filter(machines, func(m *machine) bool { return !m.isRetired })
}

// filter returns a new slice of the items for which isKept holds.
func filter[T any](items []T, isKept func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(items), func(item T) bool { return !isKept(item) })
}

func listAddresses(machines []*machine) (addresses []string) {
	for _, m := range machines {
		addresses = append(addresses, m.address)
	}
	return addresses
}

func (m *machine) hasRegistered() bool {
	return slices.Contains(slices.Collect(maps.Values(m.simulation.observer.nodes)), m)
}

// start starts the machine's process, unless it runs or is retired.
func (m *machine) start() {
	if m.process != nil || m.isRetired {
		return
	}
	s, p := m.simulation, newProcess(m)
	s.log("%s starts", m.name)
	m.isPoweredOff = false
	err := m.runOnDisk(p.createProgram)
	switch {
	case err == nil && !m.disk.IsCrashed():
		m.process = p
		s.observer.checkRecoveredCopies(p)
		s.schedule(s.drawDuration(time.Microsecond, host.TickInterval), p.onTick)
	case m.disk.IsCrashed():
		s.counters.add("disk.crashes_in_recovery", 1)
		p.isDead = true
		m.finishDiskCrash()
	case m.hasDiskFault && isInjected(err), m.isLeaving:
		s.log("%s fails to start: %v", m.name, err)
		m.kill(s.drawDuration(10*time.Millisecond, s.config.maxFaultDuration))
	default:
		s.fail("%s cannot start: %v", m.name, err)
	}
}

func (p *process) createProgram() (err error) {
	s, m := p.simulation, p.machine
	controllers, logger := listMembers(s.controllers), s.newLogger(m.name)
	if m.onLog != nil {
		logger = slog.New(slog.NewMultiHandler(logger.Handler(), logObserver{onLog: m.onLog}))
	}
	p.configuredControllers = controllers
	if !m.isController {
		var clusterKeys *ticket.Keyring
		var keySource io.Reader
		if s.clientsUseDatagrams {
			p.sessions = newSessionServer(p)
			clusterKeys, keySource = &p.sessions.keys, p.sessions.random
		}
		return p.createNode(node.Config{
			Name: m.name, Zone: m.zone, Rack: m.rack, Machine: m.name, Address: m.address, Controllers: listAddresses(controllers),
			FS: m.disk, Marker: &m.marker, Nonce: s.random.Uint64(), Logger: logger, Tuning: s.config.getNodeTuning(),
			UsesReadLeases: s.config.usesReadLeases, DiskQuotaBytes: s.config.diskQuotaBytes, MemoryQuotaBytes: s.config.memoryQuotaBytes,
			ReadWallClock: s.readWallClock, ClusterKeys: clusterKeys, KeySource: keySource,
			CountDroppedDatagrams: func() (uint64, error) { return 0, nil }, // Simulated sockets have no limit.
		})
	}
	config := controller.Config{
		Name: m.name, Zone: m.zone, Address: m.address, FS: m.disk, Marker: &m.marker, Nonce: s.random.Uint64(), Logger: logger,
		Policy: s.config.policy, Tuning: s.config.controllerTuning,
	}
	config.Policy.ReadWallClock = s.readWallClock
	if s.clientsUseDatagrams {
		config.Policy.KeySource = s.newRandomBytes()
	}
	for _, peer := range controllers {
		config.Peers = append(config.Peers, controller.Peer{Name: peer.name, Address: peer.address})
	}
	p.member, err = controller.New(config, p)
	p.program = p.member
	return err
}

func (m *machine) runOnDisk(work func() error) error {
	m.disk.SetFull(m.simulation.isActive(m.fullUntil))
	return work()
}

// stop ends the process without telling anyone, and starts another after downtime.
func (m *machine) stop(downtime time.Duration) {
	s := m.simulation
	if p := m.process; p != nil {
		p.isDead, m.process = true, nil
		s.counters.addProcess(p)
		if p.node != nil {
			// The process can be in the call that stopped it.
			s.schedule(0, p.node.Close)
		}
	}
	m.disk.Restart()
	m.stopCount++
	stopCount := m.stopCount
	if s.isHealed {
		downtime = min(downtime, host.TickInterval)
	}
	s.schedule(downtime, func() {
		if m.stopCount == stopCount {
			m.start()
		}
	})
}

// kill ends the process as SIGKILL does: its connections are reset, and the page cache and the marker survive.
func (m *machine) kill(downtime time.Duration) {
	s, p := m.simulation, m.process
	s.log("%s is killed for %v", m.name, downtime)
	m.stop(downtime)
	if p == nil {
		return
	}
	for _, c := range p.connections {
		c.sendReset()
	}
	for _, other := range s.machines {
		if other.process != nil && other.links[&m.endpoint] != nil {
			s.reportLinkFailure(other.process, m)
		}
	}
}

// cutPower ends the process silently, with the loss of unsynced writes and of the marker.
func (m *machine) cutPower(downtime time.Duration) {
	m.simulation.log("%s loses power for %v", m.name, downtime)
	m.stop(downtime)
	m.isPoweredOff = true
	m.disk.PowerLoss()
	m.marker.Delete()
}

// finishDiskCrash ends a process that has reached the disk operation at which it was due to crash.
func (m *machine) finishDiskCrash() {
	s := m.simulation
	s.counters.add("disk.crashes_at_operation", 1)
	if downtime := s.drawDuration(time.Millisecond, s.config.maxFaultDuration); m.crashCutsPower {
		m.cutPower(downtime)
	} else {
		m.kill(downtime)
	}
}

func (m *machine) pause(duration time.Duration, freezesClock bool) {
	if m.process != nil {
		m.simulation.log("%s pauses for %v, clock frozen: %t", m.name, duration, freezesClock)
		m.process.pause(duration, freezesClock)
	}
}

// shutDown asks the process for a graceful exit. It restarts afterwards.
func (m *machine) shutDown() {
	if p := m.process; p != nil {
		m.simulation.log("%s shuts down", m.name)
		p.run(p.program.Shutdown)
	}
}

// heal ends the machine's faults.
func (m *machine) heal() {
	m.disk.FailAt(0, nil)
	if m.process != nil && m.process.isPaused {
		m.process.resume()
	}
	m.start()
}
