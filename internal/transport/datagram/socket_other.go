//go:build !linux

package datagram

import (
	"errors"
)

// IsSupported reports whether Listen works on this system.
const IsSupported = false

// Socket needs Linux. Listen fails elsewhere, so its methods are not reached.
type Socket struct{}

// Listen returns errors.ErrUnsupported.
func Listen(SocketConfig) (*Socket, error) { return nil, errors.ErrUnsupported }

// ListenGroup returns errors.ErrUnsupported.
func ListenGroup(string, int) ([]*Socket, error) { return nil, errors.ErrUnsupported }

func (*Socket) GetDescriptor() int                    { return -1 }
func (*Socket) GetReceiveBufferBytes() int            { return 0 }
func (*Socket) Close() error                          { return nil }
func (*Socket) SendBatch(*Batch)                      {}
func (*Socket) SendRun(Run)                           {}
func (*Socket) Receive(Handler, ...func([]byte)) bool { return false }
func (*Socket) ReceiveUntilClosed(Handler)            {}
