package localcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
)

const (
	// Random ports come from below the ephemeral range, so that no outgoing connection takes one while its process is down.
	minRandomPort   = 10000
	maxRandomPort   = 32000
	portSearchCount = 100
)

// choosePorts checks that the layout's ports are free. If BasePort is 0, it searches for a free block and reserves it.
func (c *Cluster) choosePorts() error {
	if c.layout.BasePort != 0 {
		return c.layout.checkPorts()
	}
	for range portSearchCount {
		c.layout.BasePort = minRandomPort + rand.IntN(maxRandomPort-minRandomPort-c.layout.countPorts())
		if c.reservePorts() == nil && c.layout.checkPorts() == nil {
			return nil
		}
		c.releasePorts()
	}
	return errors.New("found no block of free ports")
}

func (l Layout) checkPorts() error {
	for offset := range l.countPorts() {
		listener, err := net.Listen("tcp", l.getAddress(loopbackHost, offset))
		if err != nil {
			return fmt.Errorf("the cluster needs ports %d to %d (is it already running? --base-port selects others for a new cluster): %w",
				l.BasePort, l.BasePort+l.countPorts()-1, err)
		}
		listener.Close()
	}
	return nil
}

// reservePorts holds a socket for each of the layout's ports, so that no other search takes the port of a process that is down.
func (c *Cluster) reservePorts() error {
	for offset := range c.layout.countPorts() {
		network, address := "udp", c.layout.getAddress(loopbackHost, offset)
		if runtime.GOOS == "linux" { // A node needs the UDP port itself.
			network, address = "unixgram", "@epochkv-port-"+address
		}
		reservation, err := net.ListenPacket(network, address)
		if err != nil {
			return err
		}
		c.portReservations = append(c.portReservations, reservation)
	}
	return nil
}

func (c *Cluster) releasePorts() {
	for _, reservation := range c.portReservations {
		reservation.Close()
	}
}
