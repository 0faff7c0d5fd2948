package e2e

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

var onePartitionLayout = localcluster.Layout{ControllerCount: 1, NodeCount: 3, RackCount: 3, PartitionCount: 1}

func TestClientsThatStopReadingLeaveANodeItsReservedDescriptors(t *testing.T) {
	skipUnlessHeavy(t)
	// The node keeps 512 descriptors, and needs fewer than half of them here.
	const openFileLimit, maxDescriptorCount, connectionCount = 2048, 2048 - 256, 920
	c := startClusterWithConfig(t, localcluster.Config{Layout: onePartitionLayout, Prepare: func(process *localcluster.Process) {
		process.Command = slices.Concat([]string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, openFileLimit), "sh"}, process.Command)
	}})
	put := &api.Request{Operation: api.Operation_OPERATION_PUT, Key: []byte("key"), Value: make([]byte, 100_000)}
	check(t, getError(c.client.Do(c.ctx, put)))
	owner := c.GetProcess(c.getOwner("key"))
	get := frame.AppendMessage(nil, &api.Request{
		CallId: 1, Operation: api.Operation_OPERATION_GET, Key: put.Key, ClusterId: put.ClusterId, Partition: put.Partition, Epoch: put.Epoch,
	})
	for range connectionCount {
		connection, err := dialWithSmallBuffer(owner.Address)
		check(t, err)
		defer connection.Close()
		_, _ = connection.Write(append(frame.AppendMessage(nil, transport.Dialer{}.NewHello()), get...)) // The node may reject the connection.
	}
	<-time.After(time.Second)
	descriptors, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", owner.PID))
	if check(t, err); len(descriptors) > maxDescriptorCount {
		t.Errorf("%d connections took %d of %d descriptors, expected at most %d", connectionCount, len(descriptors), openFileLimit, maxDescriptorCount)
	}
}

// dialWithSmallBuffer returns a connection whose sockets take less than 100 KB, as they do on Ethernet.
func dialWithSmallBuffer(address string) (net.Conn, error) {
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4096)
			_ = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1460)
		})
	}}
	return dialer.Dial("tcp", address)
}

// getStatusCode sends a GET on the connection that connections keeps open.
func getStatusCode(t *testing.T, connections *http.Transport, url string) int {
	response, err := (&http.Client{Transport: connections}).Get(url)
	check(t, err)
	defer response.Body.Close()
	check(t, getError(io.Copy(io.Discard, response.Body)))
	return response.StatusCode
}

func TestGatewayServesItsConnectedCallersWhileAllNodesAreFull(t *testing.T) {
	skipUnlessHeavy(t)
	const maxConnectionCount = 16
	c := startClusterWithFlags(t, localcluster.Config{Layout: onePartitionLayout}, localcluster.RoleNode, fmt.Sprint("--max-connections=", maxConnectionCount))
	c.put("key", "value")
	check(t, c.client.Close())
	newConnection := func() *http.Transport {
		connections := &http.Transport{}
		t.Cleanup(connections.CloseIdleConnections)
		return connections
	}
	owner, caller := c.getOwner("key"), newConnection()
	url := "http://" + c.GetProcess(map[string]string{"n1": "n2", "n2": "n3", "n3": "n1"}[owner]).HTTPAddress + "/v1/kv/key?timeout=10s"
	for range 4 { // The gateway closes its unused connections meanwhile.
		if status := getStatusCode(t, caller, url); status != http.StatusOK {
			t.Fatalf("status %d before the nodes are full, expected 200", status)
		}
		<-time.After(2 * time.Second)
	}
	for _, id := range []string{"n1", "n2", "n3"} {
		waitUntil(t, id+" is full", func() bool {
			return getStatusCode(t, newConnection(), "http://"+c.GetProcess(id).HTTPAddress+"/healthz") == http.StatusServiceUnavailable
		})
	}
	c.Kill(owner)
	if status := getStatusCode(t, caller, url); status != http.StatusOK {
		t.Errorf("status %d on an established connection after a failover, expected 200", status)
	}
}

func TestStatusAnswersWhileTheControllerIsAtItsConnectionLimit(t *testing.T) {
	c := startClusterWithFlags(t, localcluster.Config{Layout: onePartitionLayout}, localcluster.RoleController, "--max-connections=16")
	// A slot can still belong to a call of the set-up, so the limit must hold twice, around the command.
	isFull := func() bool {
		connection, err := transport.Dialer{}.Dial(c.ctx, c.GetProcess("c1").Address)
		check(t, err)
		t.Cleanup(func() { connection.Close() })
		response, err := transport.ReadResponseOrGreeting(frame.NewReader(connection, api.MaxClientFrameBytes))
		check(t, err)
		return response.Status == api.Status_STATUS_OVERLOADED
	}
	waitUntil(t, "c1 is full before and after status", func() bool {
		if !isFull() {
			return false
		}
		c.mustRun("status")
		return isFull()
	})
}
