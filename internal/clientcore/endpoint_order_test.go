package clientcore

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

const rackedNodeCount, rackCount = 18, 3

func listRackedEndpoints() (endpoints []string) {
	for node := range rackedNodeCount {
		endpoints = append(endpoints, fmt.Sprintf("node%02d", node))
	}
	return endpoints
}

// measureRackLoss returns the longest wait of a read, for each endpoint at which a client can be when that one's rack goes silent.
func measureRackLoss(t *testing.T, isSingleConnection bool, getRack func(node int) int) (longestWait time.Duration) {
	endpoints := listRackedEndpoints()
	for firstNode, firstAddress := range endpoints {
		h := newHarness(t, 1, Config{SingleConnection: isSingleConnection, Endpoints: endpoints})
		h.setFirstEndpoint(firstAddress)
		if isSingleConnection {
			h.host = &singleConnectionHost{harness: h}
			h.Serve = func(attempt) *api.Response { return &api.Response{RetryAfterMs: 20} }
			h.warmUp()
		}
		lostRack := getRack(firstNode)
		for node, address := range endpoints {
			h.Silent[address] = getRack(node) == lostRack
		}
		longestWait = max(longestWait, h.measureWait(h.start(newGet("k"), 0)))
	}
	return longestWait
}

func TestEndpointsOfALostRackDelayNoCallForLong(t *testing.T) {
	for name, getRack := range map[string]func(node int) int{
		"consecutive": func(node int) int { return node * rackCount / rackedNodeCount },
		"alternating": func(node int) int { return node % rackCount },
	} {
		t.Run(name+", first route", func(t *testing.T) {
			expectAtMost(t, "wait", measureRackLoss(t, false, getRack), 2*time.Second)
		})
		t.Run(name+", single connection under load", func(t *testing.T) {
			expectAtMost(t, "wait", measureRackLoss(t, true, getRack), 9*time.Second)
		})
	}
}

func TestFailedEndpointsThatAreAdjacentInTheOrderDelayNoCallForLong(t *testing.T) {
	endpoints := listRackedEndpoints()
	var order []string
	for _, peer := range newHarness(t, 1, Config{Endpoints: endpoints}).core.pool.Peers {
		order = append(order, peer.Address)
	}
	getRack := func(node int) int { return slices.Index(order, endpoints[node]) * rackCount / rackedNodeCount }
	if wait := measureRackLoss(t, true, getRack); wait > 10*time.Second {
		t.Errorf("a read waited %v, expected at most 10s", wait)
	}
}
