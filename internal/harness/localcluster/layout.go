package localcluster

import (
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"strings"
)

// The roles of a Process.
const (
	RoleController = "controller"
	RoleNode       = "node"
)

const (
	maxPort      = 65535
	maxNodeCount = 1000
	loopbackHost = "127.0.0.1"
)

// Layout is the shape of a cluster. It is fixed when the cluster is created.
type Layout struct {
	ControllerCount int `json:"controllers"`
	NodeCount       int `json:"nodes"`
	RackCount       int `json:"racks"`
	PartitionCount  int `json:"partitions"`
	// ZoneCount is 0 for a cluster without zones.
	ZoneCount int `json:"zones,omitempty"`
	// BasePort starts a block of ports: the nodes' native ports, their HTTP ports, and the same for the controllers.
	// 0 selects a free block.
	BasePort int `json:"base_port"`
	// UsesTLS enables mutual TLS, with an authority in the cluster's directory.
	UsesTLS bool `json:"tls,omitempty"`
	// ServesEtcd gives each node an etcd listener, on the ports after the block, and creates their namespace.
	ServesEtcd bool `json:"etcd,omitempty"`
}

// GetDefaultLayout returns a layout of three controller members and three nodes, on free ports.
func GetDefaultLayout() Layout {
	return Layout{ControllerCount: 3, NodeCount: 3, RackCount: 3, PartitionCount: 16}
}

// Validate returns an error that names the first value out of range.
func (l Layout) Validate() error {
	switch {
	case l.ControllerCount != 1 && l.ControllerCount != 3 && l.ControllerCount != 5:
		return fmt.Errorf("%d controllers: expected 1, 3 or 5", l.ControllerCount)
	case l.NodeCount < 3 || l.NodeCount > maxNodeCount:
		return fmt.Errorf("%d nodes: expected 3 to %d, because each partition has three copies", l.NodeCount, maxNodeCount)
	case l.RackCount < 1:
		return fmt.Errorf("%d racks: expected at least 1", l.RackCount)
	case l.ZoneCount < 0 || l.ZoneCount > l.NodeCount:
		return fmt.Errorf("%d zones: expected 0 to %d, the number of nodes", l.ZoneCount, l.NodeCount)
	case l.PartitionCount < 1:
		return fmt.Errorf("%d partitions: expected at least 1", l.PartitionCount)
	case l.BasePort < 0 || l.BasePort > maxPort+1-l.countPorts():
		return fmt.Errorf("base port %d: the cluster needs %d consecutive ports up to %d", l.BasePort, l.countPorts(), maxPort)
	}
	return nil
}

func (l Layout) getEtcdPortOffset() int { return 2 * (l.NodeCount + l.ControllerCount) }

func (l Layout) countPorts() int {
	if l.ServesEtcd {
		return l.getEtcdPortOffset() + l.NodeCount
	}
	return l.getEtcdPortOffset()
}

func (l Layout) getAddress(host string, portOffset int) string {
	return net.JoinHostPort(host, strconv.Itoa(l.BasePort+portOffset))
}

// Process describes one process of the cluster, as cluster.json does.
type Process struct {
	ID   string `json:"id"`
	Role string `json:"role"`
	Zone string `json:"zone,omitempty"`
	Rack string `json:"rack"`
	PID  int    `json:"pid"`
	// Address is the advertised address of the native protocol.
	Address       string `json:"address"`
	HTTPAddress   string `json:"http_address"`
	EtcdAddress   string `json:"etcd_address,omitempty"`
	DataDirectory string `json:"data_dir"`
	// Command starts the process.
	Command []string `json:"command"`
	LogFile string   `json:"log_file"`
	// ListenAddress differs from Address only if Config.Advertise is set.
	ListenAddress string `json:"-"`
	// Environment holds NAME=value pairs that are added to the parent's.
	Environment []string `json:"-"`
}

// listProcesses returns the controller members c1, c2, ... and the nodes n1, n2, ..., without their commands.
// The members of each role take the racks r1, r2, ... in turn, and the zones z1, z2, ... likewise.
func (l Layout) listProcesses(directory string, rackHosts []string) []Process {
	var processes []Process
	addRole := func(role string, count, portOffset int) {
		for index := range count {
			id, host := role[:1]+strconv.Itoa(index+1), loopbackHost
			if rackHosts != nil {
				host = rackHosts[index%l.RackCount]
			}
			zone := ""
			if l.ZoneCount > 0 {
				zone = "z" + strconv.Itoa(index%l.ZoneCount+1)
			}
			processes = append(processes, Process{
				ID:            id,
				Role:          role,
				Zone:          zone,
				Rack:          "r" + strconv.Itoa(index%l.RackCount+1),
				Address:       l.getAddress(host, portOffset+index),
				ListenAddress: l.getAddress(host, portOffset+index),
				HTTPAddress:   l.getAddress(host, portOffset+count+index),
				DataDirectory: filepath.Join(directory, id),
				LogFile:       filepath.Join(directory, id+".log"),
			})
			if role == RoleNode && l.ServesEtcd {
				processes[len(processes)-1].EtcdAddress = l.getAddress(host, l.getEtcdPortOffset()+index)
			}
		}
	}
	addRole(RoleController, l.ControllerCount, 2*l.NodeCount)
	addRole(RoleNode, l.NodeCount, 0)
	return processes
}

// buildCommand returns the command line of process, which is one of processes.
func buildCommand(executable string, process Process, processes []Process) []string {
	command := []string{executable, process.Role, "--id", process.ID, "--data-dir", process.DataDirectory,
		"--listen", process.ListenAddress, "--http-listen", process.HTTPAddress, "--unsafe-volatile-storage"}
	if process.Address != process.ListenAddress {
		command = append(command, "--advertise", process.Address)
	}
	if process.Zone != "" {
		command = append(command, "--zone="+process.Zone)
	}
	var peers []string
	for _, peer := range processes {
		if peer.Role == RoleController {
			peers = append(peers, peer.ID+"="+peer.Address)
		}
	}
	if process.Role == RoleController {
		return append(command, "--peers", strings.Join(peers, ","))
	}
	if process.EtcdAddress != "" {
		command = append(command, "--etcd-listen", process.EtcdAddress, "--etcd-members", strings.Join(listEtcdAddresses(processes), ","))
	}
	return append(command, "--rack", process.Rack, "--controllers", strings.Join(listAddresses(processes, RoleController), ","))
}

func listAddresses(processes []Process, role string) []string {
	var addresses []string
	for _, process := range processes {
		if process.Role == role {
			addresses = append(addresses, process.Address)
		}
	}
	return addresses
}
