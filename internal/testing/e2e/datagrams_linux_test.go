package e2e

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/epochkv/epochkv/client"
)

func TestDatagramsHaveTheRightsAndLifetimeOfTheirConnection(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t)
	monitor, user := c.issue("monitor", "--role", "admin"), c.issue("user", "--role", "client", "--write", "own/")
	largeValue := strings.Repeat("v", 5000)
	c.put("own/small", "v")
	c.put("own/large", largeValue)
	check(t, c.client.Close())
	poller, err := client.NewPoller(2, 0)
	check(t, err)
	t.Cleanup(poller.Close)

	for _, config := range []client.Config{{TCPOnly: true}, {}, {Poller: poller}, {SingleConnection: true}} {
		config.Endpoints, config.TLS = c.ListEndpoints(), user.tlsConfig
		c.client = c.newClient(config)
		previousCount := monitor.sumNodeMetric("datagram_requests_total")
		waitUntil(t, "reads went over UDP", func() bool {
			for range 20 {
				c.expectValue("own/small", "v")
				c.expectValue("own/large", largeValue)
				expectDenial(t, "a read of another prefix", getError(c.client.Get(c.ctx, "other")), "other")
			}
			return config.TCPOnly || monitor.sumNodeMetric("datagram_requests_total") > previousCount+100
		})
		if count := monitor.sumNodeMetric("datagram_sessions"); config.TCPOnly != (count == 0) {
			t.Errorf("%v sessions with TCPOnly %v", count, config.TCPOnly)
		}
		check(t, c.client.Close())
		waitUntil(t, "the sessions ended", func() bool { return monitor.sumNodeMetric("datagram_sessions") == 0 })
	}
}

// firewall forwards the TCP connections and the UDP packets of one client to a node.
type firewall struct {
	address string
	// isBlocking discards the client's packets, which blockedCount counts.
	isBlocking                  atomic.Bool
	blockedCount, returnedCount atomic.Int64
}

func startFirewall(t *testing.T, target string) *firewall {
	// The cluster has reserved the node's port number, so that is free on another loopback address.
	f := &firewall{address: strings.Replace(target, "127.0.0.1", "127.0.0.9", 1)}
	listener, err := net.Listen("tcp", f.address)
	check(t, err)
	outer, err := net.ListenPacket("udp", f.address)
	check(t, err)
	t.Cleanup(func() { _ = errors.Join(listener.Close(), outer.Close()) })
	go f.forwardPackets(outer, net.UDPAddrFromAddrPort(netip.MustParseAddrPort(target)))
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			dialed, err := net.Dial("tcp", target)
			if err == nil {
				go copyAndClose(dialed, accepted)
				go copyAndClose(accepted, dialed)
			}
		}
	}()
	return f
}

func copyAndClose(destination, source net.Conn) {
	_, _ = io.Copy(destination, source)
	destination.Close()
}

func (f *firewall) forwardPackets(socket net.PacketConn, nodeAddress net.Addr) {
	var clientAddress net.Addr
	buffer := make([]byte, 2048)
	for count, source, err := socket.ReadFrom(buffer); err == nil; count, source, err = socket.ReadFrom(buffer) {
		switch {
		case source.String() == nodeAddress.String():
			f.returnedCount.Add(1)
			_, _ = socket.WriteTo(buffer[:count], clientAddress)
		case f.isBlocking.Load():
			f.blockedCount.Add(1)
		default:
			clientAddress = source
			_, _ = socket.WriteTo(buffer[:count], nodeAddress)
		}
	}
}

func TestReadsSucceedWhileUDPIsBlockedAndReturnToIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	f := startFirewall(t, c.ListEndpoints()[0])
	c.client = c.newClient(client.Config{Endpoints: []string{f.address}, SingleConnection: true})
	c.put("key", "v")
	for _, isBlocking := range []bool{true, false, true, false} {
		f.isBlocking.Store(isBlocking)
		counter, increase := &f.returnedCount, int64(100)
		if isBlocking {
			counter, increase = &f.blockedCount, 3
		}
		expectedCount := counter.Load() + increase
		waitUntil(t, "the client sent further packets", func() bool {
			for range 20 {
				c.expectValue("key", "v")
			}
			return counter.Load() >= expectedCount
		})
	}
}
