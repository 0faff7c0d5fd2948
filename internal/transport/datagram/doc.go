// Package datagram carries a client's small requests and their responses over UDP, without a connection to each node.
//
// A client gets a ticket with the greeting of one TCP connection. A join of one round trip then opens a session with any
// node, or a further connection (see transport.Dialer). A session delivers each request at most once, and retransmits
// nothing: the client's core repeats what is lost.
//
// Client decides what travels in packets and when to use TCP, and Table holds a node's sessions. Neither has sockets or
// clocks, so the simulator runs them too. docs/internals/protocol.md has the formats, and journal/tickets.md the reasons.
package datagram
