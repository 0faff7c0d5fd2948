// Package faultnet puts a proxy in front of each process of a local cluster, and injects faults into single links.
//
// A link is directed, and joins two names. A member's name comes from its Hello frame. A client has no name in the
// protocol, so each named client gets its own listeners, and the routes that it receives are rewritten to them.
package faultnet

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// Anonymous names every client that dials an advertised address: the nodes' gateways and administrative calls.
	Anonymous = "anonymous"
	// Everyone in a Link matches each name.
	Everyone = "*"
)

// Link is the direction from one name to another.
type Link struct{ From, To string }

// String returns the two names with an arrow between them.
func (l Link) String() string { return l.From + "->" + l.To }

// Fault is the state of a link. The zero value is a working link.
type Fault struct {
	// IsCut discards every frame. Neither end sees a reset or a close until the cut ends.
	IsCut bool
	// IsReset closes the connections that From has dialed, and every further one.
	IsReset bool
	Delay   time.Duration
}

// Filter intercepts the frames of one named client. A nil field passes everything. The functions run concurrently.
type Filter struct {
	// OnRequest returns a response with which the proxy answers instead of the node, or nil. request is valid only during the call.
	OnRequest func(request *api.Request) *api.Response
	// OnResponse returns false to discard response, which is valid only during the call.
	OnResponse func(response *api.Response) bool
}

// Network holds the proxies. It is safe for concurrent use.
type Network struct {
	Datagrams DatagramCounts

	onEnvelope func(Link, *wire.Envelope)
	ctx        context.Context
	cancel     context.CancelFunc
	tasks      sync.WaitGroup

	mutex sync.RWMutex
	// listenAddresses maps each process to the address on which it really listens.
	listenAddresses map[string]string
	// wrongTargets overrides listenAddresses for new connections.
	wrongTargets   map[string]string
	proxyAddresses map[Link]string
	faults         map[Link]Fault
	filters        map[string]Filter
	// changed is closed and replaced at each change of faults.
	changed chan struct{}
}

// New returns a Network without proxies. onEnvelope is called concurrently for each message between members, before
// its delivery. The envelope is valid only during the call.
func New(onEnvelope func(Link, *wire.Envelope)) *Network {
	ctx, cancel := context.WithCancel(context.Background())
	return &Network{
		onEnvelope: onEnvelope, ctx: ctx, cancel: cancel, changed: make(chan struct{}), wrongTargets: map[string]string{},
		listenAddresses: map[string]string{}, proxyAddresses: map[Link]string{}, faults: map[Link]Fault{}, filters: map[string]Filter{},
	}
}

// Close closes every listener and connection.
func (n *Network) Close() {
	n.cancel()
	n.tasks.Wait()
}

// AddProcess returns the address that the process must advertise.
func (n *Network) AddProcess(name, listenAddress string) (string, error) {
	n.mutex.Lock()
	n.listenAddresses[name] = listenAddress
	n.mutex.Unlock()
	return n.GetAddress(Link{Anonymous, name})
}

// GetAddress returns the address at which the client link.From reaches the process link.To.
func (n *Network) GetAddress(link Link) (string, error) {
	n.mutex.RLock()
	address, exists := n.proxyAddresses[link]
	n.mutex.RUnlock()
	if exists {
		return address, nil
	}
	return n.addProxy(link)
}

func (n *Network) addProxy(link Link) (string, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if address, exists := n.proxyAddresses[link]; exists {
		return address, nil
	}
	if _, exists := n.listenAddresses[link.To]; !exists {
		return "", fmt.Errorf("the network has no process %q", link.To)
	}
	listener, packetSocket, err := listenOnBothProtocols()
	if err != nil {
		return "", fmt.Errorf("proxy from %s to %s: %w", link.From, link.To, err)
	}
	context.AfterFunc(n.ctx, func() { listener.Close() })
	context.AfterFunc(n.ctx, func() { packetSocket.Close() })
	n.tasks.Go(func() { n.servePackets(packetSocket, link) })
	n.tasks.Go(func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			n.tasks.Go(func() { n.serveConnection(socket, link) })
		}
	})
	n.proxyAddresses[link] = listener.Addr().String()
	return n.proxyAddresses[link], nil
}

// Misdirect makes new connections to the process name lead to listenAddress, as an outdated DNS record does.
// An empty listenAddress corrects the record. Open connections stay with the server that they have reached.
func (n *Network) Misdirect(name, listenAddress string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.wrongTargets[name] = listenAddress
}

// resolveName returns the address to which a new connection to name leads, and whether no process of the network has it.
func (n *Network) resolveName(name string) (listenAddress string, isForeign bool) {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	listenAddress = cmp.Or(n.wrongTargets[name], n.listenAddresses[name])
	return listenAddress, !slices.Contains(slices.Collect(maps.Values(n.listenAddresses)), listenAddress)
}

// SetFault replaces the fault of each of links.
func (n *Network) SetFault(fault Fault, links ...Link) {
	n.changeFaults(func() {
		for _, link := range links {
			n.faults[link] = fault
		}
	})
}

// Isolate cuts every link from and to each of names, until Heal.
func (n *Network) Isolate(names ...string) {
	var links []Link
	for _, name := range names {
		links = append(links, Link{name, Everyone}, Link{Everyone, name})
	}
	n.SetFault(Fault{IsCut: true}, links...)
}

// Heal removes the faults that were set with name at either end, or all faults if name is Everyone.
func (n *Network) Heal(name string) {
	n.changeFaults(func() {
		maps.DeleteFunc(n.faults, func(link Link, _ Fault) bool { return name == Everyone || link.From == name || link.To == name })
	})
}

func (n *Network) changeFaults(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
	close(n.changed)
	n.changed = make(chan struct{})
}

// SetFilter replaces the filter of the named client.
func (n *Network) SetFilter(client string, filter Filter) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.filters[client] = filter
}

func (n *Network) getFilter(client string) Filter {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	return n.filters[client]
}

// getFault returns the sum of the faults that match link, and a channel that is closed at the next change.
func (n *Network) getFault(link Link) (sum Fault, changed <-chan struct{}) {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	for _, pattern := range [...]Link{link, {link.From, Everyone}, {Everyone, link.To}} {
		fault := n.faults[pattern]
		sum = Fault{IsCut: sum.IsCut || fault.IsCut, IsReset: sum.IsReset || fault.IsReset, Delay: sum.Delay + fault.Delay}
	}
	return sum, n.changed
}

// waitForFault blocks until isAccepted accepts the fault of link, or ctx ends.
func (n *Network) waitForFault(ctx context.Context, link Link, isAccepted func(Fault) bool) {
	for fault, changed := n.getFault(link); !isAccepted(fault); fault, changed = n.getFault(link) {
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}
