package node_test

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// safe-to-stop knows of a node's disk only from its reports.
func TestIdleNodeReportsItsStalledDisk(t *testing.T) {
	for name, causeWrite := range map[string]func(*cluster){
		"disk probe": func(c *cluster) {
			envelope := c.buildMapUpdate(nil, false)
			envelope.MapUpdate.RequestsDiskProbe = true
			c.machines[2].receive(encodeMessage(t, envelope))
		},
		"put": func(c *cluster) {
			c.callOwner(c.machines[0], &api.Request{Operation: api.Operation_OPERATION_PUT, Key: []byte("key"), ClientId: 1, Sequence: 1})
		},
	} {
		c := newCluster(t)
		c.settle(c.machines, 8*time.Second)
		replica := c.machines[2]
		replica.isDiskStalled = true
		causeWrite(c)
		if c.settle(c.machines, 3*time.Second); !replica.node.IsDiskStalled() {
			t.Errorf("is_disk_stalled is false 3 s after a %s, expected true", name)
		}
		replica.isDiskStalled = false
	}
}

func TestIdleNodeReportsItsStalledDiskWithoutAProbe(t *testing.T) {
	c := newCluster(t)
	c.settle(c.machines, 8*time.Second)
	replica := c.machines[2]
	replica.isDiskStalled = true
	defer func() { replica.isDiskStalled = false }()
	if c.settle(c.machines, 12*time.Second); !replica.node.IsDiskStalled() {
		t.Errorf("is_disk_stalled is false after 12 s without a write, expected true")
	}
}
