package child

import (
	"context"
	"fmt"
	"net"
	"net/rpc"

	"github.com/epochkv/epochkv/internal/harness/faulttest/faultfs"
)

// Client controls the child that has DataDirectory.
type Client struct{ DataDirectory string }

// GetState returns the child's state.
func (c Client) GetState(ctx context.Context) (state State, err error) {
	err = c.call(ctx, "GetState", struct{}{}, &state)
	return state, err
}

// SetDiskFaults replaces the faults of the child's disk. A restart ends them.
func (c Client) SetDiskFaults(ctx context.Context, faults faultfs.Faults) error {
	return c.call(ctx, "SetDiskFaults", faults, &struct{}{})
}

// SetClientOutage starts or ends the closing of all client connections.
func (c Client) SetClientOutage(ctx context.Context, isActive bool) error {
	return c.call(ctx, "SetClientOutage", isActive, &struct{}{})
}

// CutPower returns once the child's disk has lost power. The caller must then kill the child.
func (c Client) CutPower(ctx context.Context, loss faultfs.PowerLoss) (damage faultfs.Damage, err error) {
	err = c.call(ctx, "CutPower", loss, &damage)
	return damage, err
}

func (c Client) call(ctx context.Context, method string, argument, result any) error {
	socket, err := (&net.Dialer{}).DialContext(ctx, "unix", getSocketPath(c.DataDirectory))
	if err == nil {
		client := rpc.NewClient(socket)
		defer client.Close()
		defer context.AfterFunc(ctx, func() { socket.Close() })()
		err = client.Call(serviceName+"."+method, argument, result)
	}
	if err != nil {
		return fmt.Errorf("%s of the process in %q: %w", method, c.DataDirectory, err)
	}
	return nil
}
