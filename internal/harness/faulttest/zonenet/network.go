// Package zonenet joins the network namespaces of three zones, and that of their clients, by links with delay and faults.
//
// Each site has one address and a TUN device. A relay copies IP packets between those devices, so faults apply to TCP,
// TLS and UDP alike, and the kernel's own timers run. The clients' packets pass a relay only while their link has a
// fault. Otherwise they take a veth pair, which has no delay and needs no core.
package zonenet

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// Site is Clients, or a zone from 1 to ZoneCount.
type Site int

const (
	// Clients is the namespace of the calling process.
	Clients Site = 0
	// ZoneCount is the number of zones.
	ZoneCount = 3
	siteCount = ZoneCount + 1

	// zoneDelay is the one-way delay between zones. With the relays' polling, a round trip takes about 1.5 ms.
	zoneDelay = 600 * time.Microsecond
	// tunnelQueueLength is so high that a slow relay shows as late packets long before it loses any.
	tunnelQueueLength = 32_000
	tunnelName        = "relay"
	// clientPrefix holds the addresses of ListClientHosts.
	clientPrefix = "10.201.128.0/17"
)

// GetHost returns the site's IP address, which exists only in the Network's namespaces.
func (s Site) GetHost() string { return fmt.Sprintf("10.201.0.%d", s+1) }

// ListClientHosts returns count further addresses of Clients, up to 128.
func ListClientHosts(count int) (hosts []string) {
	for index := range count {
		hosts = append(hosts, fmt.Sprintf("10.201.%d.%d", 128+index, Clients+1))
	}
	return hosts
}

// getDestination returns the site to which an IP packet is addressed.
func getDestination(packet []byte) (_ Site, exists bool) {
	const headerBytes = 20
	if len(packet) < headerBytes || packet[0]>>4 != 4 {
		return 0, false
	}
	site := Site(packet[headerBytes-1]) - 1
	return site, site >= 0 && site < siteCount
}

// Fault is the state of a link, in both directions. The zero value is a working link.
type Fault struct {
	// LossShare is the probability that a packet is lost. 1 cuts the link.
	LossShare float64
	// Delay is added to each direction.
	Delay time.Duration
}

// Network holds the namespaces and the relays. Its methods are for one goroutine.
type Network struct {
	namespaces, tunnels [siteCount]*os.File
	faults              [siteCount][siteCount]atomic.Pointer[Fault]
	relays              []*relay
	isClosed            atomic.Bool
	tasks               sync.WaitGroup
}

// CheckSupport returns an error unless this system and user can run a Network.
func CheckSupport() error {
	for _, program := range []string{"ip", "ss", "nsenter"} {
		if _, err := exec.LookPath(program); err != nil {
			return err
		}
	}
	command := exec.Command("ip", "tuntap", "add", "mode", "tun", tunnelName)
	if err := Isolate(command); err != nil {
		return err
	}
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("creating a TUN device in a user namespace: %w: %s", err, output)
	}
	return nil
}

// New creates the zones, and starts a relay on each of relayCores. The calling process must have been started
// with Isolate. If New succeeds, the caller must call Close.
func New(relayCores []int) (*Network, error) {
	interfaces, err := net.Interfaces()
	if err != nil || slices.ContainsFunc(interfaces, func(i net.Interface) bool { return i.Flags&net.FlagUp != 0 }) {
		return nil, errors.Join(errors.New("the process's network namespace is in use, expected a new one"), err)
	}
	n := &Network{}
	if err := n.createSites(); err != nil {
		n.Close()
		return nil, err
	}
	for index, core := range relayCores {
		r := &relay{network: n}
		for site := index; site < siteCount; site += len(relayCores) {
			r.inputs = append(r.inputs, &input{site: Site(site)})
		}
		n.relays = append(n.relays, r)
		n.tasks.Go(func() { r.run(core) })
	}
	return n, nil
}

func (n *Network) createSites() (err error) {
	for site := range Site(siteCount) {
		if n.namespaces[site], n.tunnels[site], err = openSite(site); err != nil {
			return fmt.Errorf("creating site %d: %w", site, err)
		}
		commands := []string{
			"link set lo up", "address add " + site.GetHost() + " dev lo",
			fmt.Sprintf("link set %s txqueuelen %d up", tunnelName, tunnelQueueLength),
		}
		if site == Clients {
			commands = append(commands, "route add local "+clientPrefix+" dev lo")
		}
		for other := range Site(siteCount) {
			n.faults[site][other].Store(&Fault{})
			if other != site {
				commands = append(commands, formatRoute(site, other, tunnelName))
			}
		}
		if err := n.configure(site, commands...); err != nil {
			return err
		}
	}
	for zone := Site(1); zone <= ZoneCount; zone++ {
		device := getDirectDevice(zone)
		create := fmt.Sprintf("link add %s up type veth peer name %[1]s netns %s", device, n.getNamespacePath(zone))
		if err := n.configure(Clients, create); err != nil {
			return err
		}
		if err := errors.Join(n.configure(zone, "link set "+device+" up"), n.routeClients(zone, device)); err != nil {
			return err
		}
	}
	return nil
}

func getDirectDevice(zone Site) string { return fmt.Sprint("zone", zone) }

func formatRoute(from, to Site, device string) string {
	return fmt.Sprintf("route replace %s dev %s src %s", to.GetHost(), device, from.GetHost())
}

// routeClients sends the packets between zone and the clients through device.
func (n *Network) routeClients(zone Site, device string) error {
	return errors.Join(
		n.configure(Clients, formatRoute(Clients, zone, device)),
		n.configure(zone, formatRoute(zone, Clients, device), fmt.Sprintf("route replace %s dev %s src %s", clientPrefix, device, zone.GetHost())))
}

// BlockClientDatagrams discards the UDP packets from the clients to the zones from now on.
func (n *Network) BlockClientDatagrams() error {
	return n.configure(Clients, "rule add ipproto udp blackhole")
}

func (n *Network) getNamespacePath(site Site) string {
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), n.namespaces[site].Fd())
}

// WrapCommand returns a command that runs command in site, with the same process ID.
func (n *Network) WrapCommand(site Site, command ...string) []string {
	return append([]string{"nsenter", "--net=" + n.getNamespacePath(site)}, command...)
}

// configure runs commands of ip(8) in site.
func (n *Network) configure(site Site, commands ...string) error {
	return n.runCommand(site, strings.Join(commands, "\n")+"\n", "ip", "-batch", "-")
}

func (n *Network) runCommand(site Site, input string, arguments ...string) error {
	wrapped := n.WrapCommand(site, arguments...)
	command, log := exec.Command(wrapped[0], wrapped[1:]...), &strings.Builder{}
	command.Stdin, command.Stderr = strings.NewReader(input), log
	if err := command.Run(); err != nil {
		return fmt.Errorf("%q with the input %q in site %d: %w: %s", arguments, input, site, err, log)
	}
	return nil
}

// SetFault replaces the fault of the link between site and each of others, or every other site if others is empty.
func (n *Network) SetFault(fault Fault, site Site, others ...Site) (err error) {
	for other := range Site(siteCount) {
		if other == site || len(others) > 0 && !slices.Contains(others, other) {
			continue
		}
		n.faults[site][other].Store(&fault)
		n.faults[other][site].Store(&fault)
		if zone := max(site, other); min(site, other) == Clients {
			device := tunnelName
			if fault == (Fault{}) {
				device = getDirectDevice(zone)
			}
			err = errors.Join(err, n.routeClients(zone, device))
		}
	}
	return err
}

// AbortClientConnections aborts both ends of each TCP connection between the clients and a zone.
func (n *Network) AbortClientConnections() error {
	var tasks errgroup.Group
	abort := func(site, peer Site) {
		tasks.Go(func() error {
			return n.runCommand(site, "", "ss", "--kill", "--tcp", "--numeric", "dst", peer.GetHost())
		})
	}
	for zone := Site(1); zone <= ZoneCount; zone++ {
		abort(Clients, zone)
		abort(zone, Clients)
	}
	return tasks.Wait()
}

// Counts describes the relays' work.
type Counts struct {
	// LateCount counts the packets of ForwardedCount that may have been over MaxLateness late.
	ForwardedCount, LateCount, DroppedCount int64
}

// GetCounts returns the totals since New.
func (n *Network) GetCounts() (total Counts) {
	for _, r := range n.relays {
		total.ForwardedCount += r.forwardedCount.Load()
		total.LateCount += r.lateCount.Load()
		total.DroppedCount += r.droppedCount.Load()
	}
	return total
}

// Close stops the relays. A zone's namespace ends with its last process.
func (n *Network) Close() {
	n.isClosed.Store(true)
	n.tasks.Wait()
	for _, file := range slices.Concat(n.tunnels[:], n.namespaces[:]) {
		file.Close()
	}
}
