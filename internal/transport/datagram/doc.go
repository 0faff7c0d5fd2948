// Package datagram carries small reads and renewals over UDP, beside a client's connection, which it calls the stream.
//
// A session is opened through the stream, takes its keys from it, and ends with it. Nothing is retransmitted as a
// datagram. If a response is overdue, the client suspends the session, and both sides repeat on the stream whatever may
// have been lost. The server's replay window filters the repeated requests, so each arrives exactly once for as long
// as the stream works. The layers above see a connection that can reorder frames, and repeat a response.
//
// ClientSession and ServerSession have no sockets or clocks, so the simulator runs them too. docs/internals/protocol.md has the
// formats, and journal/datagram-path.md the measurements.
package datagram
