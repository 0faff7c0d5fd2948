package e2e

import (
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/epochkv/epochkv/internal/harness/localcluster"
)

// firewall forwards the TCP connections and the UDP packets to each node.
type firewall struct {
	t             *testing.T
	nodeAddresses []string
	// isBlocking discards the clients' packets. returnedCount counts those of the nodes.
	isBlocking    atomic.Bool
	returnedCount atomic.Int64
}

// addProcess is localcluster.Config.Advertise.
func (f *firewall) addProcess(process localcluster.Process) (string, error) {
	if process.Role != localcluster.RoleNode {
		return process.ListenAddress, nil
	}
	for {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return "", err
		}
		outer, err := net.ListenPacket("udp", listener.Addr().String())
		if err != nil {
			listener.Close()
			continue
		}
		f.t.Cleanup(func() { _ = errors.Join(listener.Close(), outer.Close()) })
		go f.forwardPackets(outer, process.ListenAddress)
		go forwardConnections(listener, process.ListenAddress)
		f.nodeAddresses = append(f.nodeAddresses, listener.Addr().String())
		return listener.Addr().String(), nil
	}
}

func forwardConnections(listener net.Listener, target string) {
	copyAndClose := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		destination.Close()
	}
	for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
		if dialed, err := net.Dial("tcp", target); err == nil {
			go copyAndClose(dialed, accepted)
			go copyAndClose(accepted, dialed)
		} else {
			accepted.Close()
		}
	}
}

func (f *firewall) forwardPackets(outer net.PacketConn, target string) {
	upstreams, buffer := map[string]net.Conn{}, make([]byte, 2048)
	for count, source, err := outer.ReadFrom(buffer); err == nil; count, source, err = outer.ReadFrom(buffer) {
		if upstreams[source.String()] == nil {
			upstream, err := net.Dial("udp", target)
			if err != nil {
				continue
			}
			defer upstream.Close()
			upstreams[source.String()] = upstream
			go f.returnPackets(upstream, outer, source)
		}
		if !f.isBlocking.Load() {
			_, _ = upstreams[source.String()].Write(buffer[:count])
		}
	}
}

func (f *firewall) returnPackets(upstream net.Conn, outer net.PacketConn, destination net.Addr) {
	buffer := make([]byte, 2048)
	for count, err := upstream.Read(buffer); err == nil; count, err = upstream.Read(buffer) {
		f.returnedCount.Add(1)
		_, _ = outer.WriteTo(buffer[:count], destination)
	}
}
