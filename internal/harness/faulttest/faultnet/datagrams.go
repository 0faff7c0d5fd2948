package faultnet

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/epochkv/epochkv/internal/transport/datagram"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

// Every link loses, duplicates and reorders packets.
const (
	lossProbability      = 0.002
	duplicateProbability = 0.05
	reorderProbability   = 0.05
	maxReorderDelay      = 3 * time.Millisecond
	// maxDuplicateDelay lets a duplicate arrive after the end of its session.
	maxDuplicateDelay = 500 * time.Millisecond
)

// DatagramCounts counts the packets that the proxies have received outside of cuts, and those that they have lost.
type DatagramCounts struct{ Received, Lost atomic.Int64 }

// packetProxy is the UDP port of one proxy. The cluster has no TLS, so the proxy has the sessions' keys, and treats the
// frames in packets like all others.
type packetProxy struct {
	network *Network
	link    Link
	socket  net.PacketConn

	// mutex guards the maps and their values.
	mutex    sync.Mutex
	flows    map[flowKey]*packetFlow
	sessions map[uint64]*proxiedSession
}

type flowKey struct{ client, target string }

// packetFlow joins one socket of a client to one process.
type packetFlow struct {
	frameFilter
	proxy    *packetProxy
	source   net.Addr
	upstream net.Conn
	// rejection is the answer to the last packet, should the process turn out to be down.
	rejection []byte
}

type proxiedSession struct {
	*datagram.Interceptor
	flow *packetFlow
}

// listenOnBothProtocols opens a TCP and a UDP port with the same number.
func listenOnBothProtocols() (listener net.Listener, socket net.PacketConn, err error) {
	const maxAttemptCount = 100
	for range maxAttemptCount {
		listener, err = net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			break
		}
		socket, err = net.ListenPacket("udp", listener.Addr().String())
		if err == nil {
			return listener, socket, nil
		}
		listener.Close()
	}
	return nil, nil, err
}

// servePackets serves the UDP port of the proxy for link until it is closed.
func (n *Network) servePackets(socket net.PacketConn, link Link) {
	p := &packetProxy{network: n, link: link, socket: socket, flows: map[flowKey]*packetFlow{}, sessions: map[uint64]*proxiedSession{}}
	buffer := make([]byte, datagram.MaxPacketBytes)
	for count, source, err := socket.ReadFrom(buffer); err == nil; count, source, err = socket.ReadFrom(buffer) {
		p.handleRequestPacket(bytes.Clone(buffer[:count]), source)
	}
}

func (p *packetProxy) handleRequestPacket(packet []byte, source net.Addr) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	fault, _ := p.network.getFault(p.link)
	session := p.sessions[datagram.GetSessionID(packet)]
	f := p.findFlow(session, source)
	if f == nil || fault.IsCut {
		return
	}
	if f.rejection = datagram.Reject(packet); fault.IsReset {
		f.sendToClient(f.rejection)
		return
	}
	if session != nil {
		packet = session.FilterRequests(packet, func(frames []byte) (forwarded []byte) {
			for whole := range frame.Split(frames) {
				forwarded = f.appendRequest(forwarded, whole[frame.HeaderBytes:], func(response []byte) { f.sendToClient(session.SealResponses(response)...) })
			}
			return forwarded
		})
	}
	rejection := f.rejection
	p.network.carryPacket(p.link, packet, func(packet []byte) {
		if _, err := f.upstream.Write(packet); errors.Is(err, syscall.ECONNREFUSED) {
			f.sendToClient(rejection)
		}
	})
}

// findFlow returns the flow of session, which can be nil, or else that to the process which the proxy's name now stands for.
func (p *packetProxy) findFlow(session *proxiedSession, source net.Addr) *packetFlow {
	if session != nil {
		return session.flow
	}
	n := p.network
	target, isForeign := n.resolveName(p.link.To)
	key := flowKey{source.String(), target}
	if p.flows[key] == nil {
		upstream, err := net.Dial("udp", target)
		if err != nil {
			return nil
		}
		p.flows[key] = &packetFlow{frameFilter: newFrameFilter(n, p.link.From, isForeign), proxy: p, source: source, upstream: upstream}
		context.AfterFunc(n.ctx, func() { upstream.Close() })
		n.tasks.Go(p.flows[key].readResponsePackets)
	}
	return p.flows[key]
}

func (f *packetFlow) readResponsePackets() {
	for buffer := make([]byte, datagram.MaxPacketBytes); ; {
		count, err := f.upstream.Read(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		f.proxy.mutex.Lock()
		if err == nil {
			f.handleResponsePacket(bytes.Clone(buffer[:count]))
		} else {
			f.sendToClient(f.rejection)
		}
		f.proxy.mutex.Unlock()
	}
}

func (f *packetFlow) handleResponsePacket(packet []byte) {
	p, id := f.proxy, datagram.GetSessionID(packet)
	if fault, _ := p.network.getFault(Link{p.link.To, p.link.From}); fault.IsCut {
		return
	}
	session := p.sessions[id]
	if session == nil {
		if interceptor := datagram.Intercept(packet); interceptor != nil {
			p.sessions[id] = &proxiedSession{interceptor, f}
		}
		f.sendToClient(packet)
		return
	}
	var forwarded []byte
	for whole := range frame.Split(session.OpenResponses(packet)) {
		forwarded, _ = f.appendResponse(forwarded, whole[frame.HeaderBytes:]) // A response that fails counts as lost.
	}
	f.sendToClient(session.SealResponses(forwarded)...)
}

func (f *packetFlow) sendToClient(packets ...[]byte) {
	p := f.proxy
	for _, packet := range packets {
		p.network.carryPacket(Link{p.link.To, p.link.From}, packet, func(packet []byte) { _, _ = p.socket.WriteTo(packet, f.source) })
	}
}

// carryPacket applies the faults of link to packet, which can be nil, and calls send up to twice.
func (n *Network) carryPacket(link Link, packet []byte, send func([]byte)) {
	fault, _ := n.getFault(link)
	if fault.IsCut || packet == nil {
		return
	}
	sendAfter := func(delay time.Duration) {
		time.AfterFunc(fault.Delay+delay, func() {
			if fault, _ := n.getFault(link); !fault.IsCut {
				send(packet)
			}
		})
	}
	n.Datagrams.Received.Add(1)
	switch {
	case rand.Float64() < lossProbability:
		n.Datagrams.Lost.Add(1)
		return
	case rand.Float64() < reorderProbability || fault.Delay > 0:
		sendAfter(rand.N(maxReorderDelay))
	default:
		send(packet)
	}
	if rand.Float64() < duplicateProbability {
		sendAfter(rand.N(maxDuplicateDelay) >> rand.N(16))
	}
}
