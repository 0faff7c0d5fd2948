package datagram

import "net/netip"

// SocketConfig holds the settings of a Socket.
type SocketConfig struct {
	// Network and Address are the arguments of net.ListenPacket.
	Network, Address string
	// IsDetached keeps the socket out of the Go runtime's poller, for an event loop.
	IsDetached bool
	// HandleClosedPort makes the socket a client's. A receiving call passes it the start of each packet that has found its
	// port closed. The kernel may then also deliver several packets as one message (generic receive offload).
	HandleClosedPort func(quoted []byte)
}

// Handler receives a packet, which it may overwrite, and which is valid only during the call. localIP is the packet's
// destination if the socket is a node's and has a wildcard address, and is otherwise invalid.
type Handler func(packet []byte, source netip.AddrPort, localIP netip.Addr)
