// Package child runs a node or a controller member for a fault run: the production daemon, over a disk that can fail,
// with a control socket beside its data directory.
package child

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/rpc"
	"os"
	"runtime"
	"syscall"

	"github.com/prometheus/procfs"

	"github.com/epochkv/epochkv/internal/controller"
	"github.com/epochkv/epochkv/internal/controller/fsm"
	"github.com/epochkv/epochkv/internal/daemon"
	"github.com/epochkv/epochkv/internal/harness/faulttest/faultfs"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/node"
	"github.com/epochkv/epochkv/internal/storage/vfs"
)

// The hidden command under which `node` and `controller` run as a child, and its flag that holds the Options.
const (
	CommandName = "verify-child"
	OptionsFlag = "options"
)

// Options holds the settings of a child that the server commands have no flag for. Its flag value is JSON.
type Options struct {
	Tuning node.Tuning
	Policy fsm.Policy
	// TracksUnsynced enables CutPower.
	TracksUnsynced bool
}

// String implements pflag.Value.
func (o *Options) String() string {
	text, _ := json.Marshal(o) // The fields are finite numbers and booleans.
	return string(text)
}

// Set implements pflag.Value.
func (o *Options) Set(text string) error { return json.Unmarshal([]byte(text), o) }

// Type implements pflag.Value.
func (o *Options) Type() string { return "json" }

// StartNode is like daemon.StartNode.
func (o *Options) StartNode(settings daemon.NodeSettings) (*daemon.Daemon, error) {
	settings.Tuning = o.Tuning
	return o.start(&settings.Settings, func() (*daemon.Daemon, error) { return daemon.StartNode(settings) })
}

// StartController is like daemon.StartController.
func (o *Options) StartController(settings daemon.ControllerSettings) (*daemon.Daemon, error) {
	settings.Policy = o.Policy
	return o.start(&settings.Settings, func() (*daemon.Daemon, error) { return daemon.StartController(settings) })
}

func (o *Options) start(settings *daemon.Settings, startDaemon func() (*daemon.Daemon, error)) (_ *daemon.Daemon, err error) {
	receiver := &service{}
	settings.WrapFS = func(directory vfs.FS) vfs.FS {
		receiver.disk = faultfs.New(directory, o.TracksUnsynced)
		return receiver.disk
	}
	if receiver.daemon, err = startDaemon(); err != nil {
		return nil, err
	}
	if err := receiver.listen(getSocketPath(settings.DataDirectory)); err != nil {
		receiver.daemon.Kill()
		_ = receiver.daemon.Run(context.Background()) // It only releases the daemon's resources.
		return nil, fmt.Errorf("control socket: %w", err)
	}
	return receiver.daemon, nil
}

func getSocketPath(dataDirectory string) string { return dataDirectory + ".socket" }

// State is a view of a child at one moment. The fields of the other role are zero.
type State struct {
	Node       node.Stats
	Copies     []node.CopyView
	Controller controller.Stats
	// DiskFaultCount counts the disk operations that were stalled or failed.
	DiskFaultCount  int
	PeakMemoryBytes int64
}

const serviceName = "child"

// service holds the methods that Client calls.
type service struct {
	daemon *daemon.Daemon
	disk   *faultfs.FS
}

// listen serves calls until the process exits.
func (s *service) listen(path string) error {
	server := rpc.NewServer()
	if err := server.RegisterName(serviceName, s); err != nil {
		return err
	}
	_ = os.Remove(path) // The socket of an earlier start may be there. Listen reports any other error.
	listener, err := net.Listen("unix", path)
	if err == nil {
		go server.Accept(listener)
	}
	return err
}

// readPeakMemory returns the peak RSS in bytes. On Linux, getrusage would include that of the parent before the exec.
func readPeakMemory() (int64, error) {
	if runtime.GOOS == "darwin" {
		var usage syscall.Rusage
		err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return usage.Maxrss, err
	}
	process, err := procfs.Self()
	if err != nil {
		return 0, err
	}
	status, err := process.NewStatus()
	return int64(status.VmHWM), err
}

func (s *service) GetState(_ struct{}, state *State) (err error) {
	if state.PeakMemoryBytes, err = readPeakMemory(); err != nil {
		return err
	}
	state.DiskFaultCount = s.disk.GetHitCount()
	return s.daemon.Inspect(func(process host.Process) error {
		switch process := process.(type) {
		case *node.Node:
			state.Node, state.Copies = process.GetStats(), process.AppendCopyViews(nil)
		case *controller.Member:
			state.Controller = process.GetStats()
		}
		return nil
	})
}

func (s *service) SetDiskFaults(faults faultfs.Faults, _ *struct{}) error {
	s.disk.SetFaults(faults)
	return nil
}

func (s *service) SetClientOutage(isActive bool, _ *struct{}) error {
	s.daemon.SetClientOutage(isActive)
	return nil
}

func (s *service) CutPower(loss faultfs.PowerLoss, damage *faultfs.Damage) (err error) {
	*damage, err = s.disk.CutPower(loss)
	return err
}
