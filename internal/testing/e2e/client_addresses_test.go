package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/admin"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
)

// startLoadBalancer returns the address of a TCP proxy that passes its connection number index to chooseBackend(index).
func startLoadBalancer(t *testing.T, chooseBackend func(index int) string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	var group sync.WaitGroup
	t.Cleanup(func() {
		listener.Close()
		group.Wait()
	})
	copyAndClose := func(to, from net.Conn) {
		defer context.AfterFunc(t.Context(), func() { from.Close() })()
		_, _ = io.Copy(to, from)
		to.Close()
	}
	group.Go(func() {
		for index := 0; ; index++ {
			frontend, err := listener.Accept()
			if err != nil {
				return
			}
			backend, err := net.Dial("tcp", chooseBackend(index))
			if err != nil {
				frontend.Close()
				continue
			}
			group.Go(func() { copyAndClose(backend, frontend) })
			group.Go(func() { copyAndClose(frontend, backend) })
		}
	})
	return listener.Addr().String()
}

func TestClientRedialsALoadBalancerThatLeadsToAPausedNode(t *testing.T) {
	c := startCluster(t)
	backends := c.ListEndpoints()
	check(t, c.Signal("n1", syscall.SIGSTOP))
	defer c.Kill("n1")
	for _, usesSingleConnection := range []bool{false, true} {
		endpoint := startLoadBalancer(t, func(index int) string { return backends[index%len(backends)] })
		store := c.newClient(client.Config{Endpoints: []string{endpoint}, SingleConnection: usesSingleConnection, FailFast: true})
		if _, err := store.Put(t.Context(), "key", nil); err != nil {
			t.Errorf("Put with SingleConnection %t: %v", usesSingleConnection, err)
		}
	}
}

func TestClientsKeepTheirClusterWhenAnotherTakesItsAddresses(t *testing.T) {
	own := startCluster(t)
	_, err := own.client.AcquireLease(own.ctx, "job", "first", time.Hour, nil)
	check(t, err)
	own.Kill(own.listIDs()...)
	other := startClusterWithLayout(t, own.Layout())
	for range 2 {
		limited, cancel := context.WithTimeout(own.ctx, 500*time.Millisecond)
		_, err := own.client.AcquireLease(limited, "job", "second", time.Hour, nil)
		cancel()
		if !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("AcquireLease: error %v, expected %v", err, client.ErrUnavailable)
		}
	}
	limited, cancel := context.WithTimeout(own.ctx, 500*time.Millisecond)
	defer cancel()
	if _, err := own.Admin().GetStatus(limited); !errors.Is(err, admin.ErrUnreachable) {
		t.Errorf("GetStatus: error %v, expected %v", err, admin.ErrUnreachable)
	}

	other.Kill(other.listIDs()...)
	own.restart(own.listIDs()...)
	if _, err := own.client.AcquireLease(own.ctx, "job", "second", time.Hour, nil); !errors.Is(err, client.ErrLeaseHeld) {
		t.Errorf("AcquireLease after the cluster's return: error %v, expected %v", err, client.ErrLeaseHeld)
	}
}

func TestClusterIDFlagPinsCommands(t *testing.T) {
	c := startCluster(t)
	status, err := c.Admin().GetStatus(c.ctx)
	check(t, err)
	ownID, otherID := fmt.Sprintf("%016x", status.ClusterId), fmt.Sprintf("%016x", ^status.ClusterId)
	c.mustRun("--cluster-id", ownID, "put", "key", "own")
	c.mustRun("--cluster-id", ownID, "node", "list")
	for _, command := range [][]string{{"put", "key", "other"}, {"node", "list"}, {"status"}} {
		expectFailure(t, 1, ownID, "", append(command, c.getEndpointsFlag(), "--cluster-id", otherID)...)
	}
	c.expectValue("key", "own")
	for _, invalid := range []string{"0", "n1", "10000000000000000"} {
		expectFailure(t, 2, "hexadecimal", "", "get", "key", c.getEndpointsFlag(), "--cluster-id", invalid)
	}
	expectFailure(t, 2, "--cluster-id", "", "bootstrap", c.getEndpointsFlag(), "--cluster-id", otherID)
}

func TestGatewayStaysInTheClusterOfItsNode(t *testing.T) {
	other := startCluster(t)
	other.put("key", "other")
	var backend atomic.Pointer[string]
	advertised := startLoadBalancer(t, func(int) string { return *backend.Load() })
	own := startClusterWithConfig(t, localcluster.Config{
		Layout: localcluster.GetDefaultLayout(),
		Prepare: func(process *localcluster.Process) {
			if process.ID == "n1" {
				backend.Store(new(process.Address))
				process.Command = append(process.Command, "--advertise", advertised)
			}
		},
	})
	own.put("key", "own")
	node := own.GetProcess("n1")
	backend.Store(&other.ListEndpoints()[0])
	defer time.AfterFunc(500*time.Millisecond, func() { backend.Store(&node.Address) }).Stop()
	response, err := http.Get("http://" + node.HTTPAddress + "/v1/kv/key")
	check(t, err)
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err != nil || string(body) != "own" {
		t.Errorf("GET: body %q and error %v, expected the value in the node's own cluster", body, err)
	}
}
