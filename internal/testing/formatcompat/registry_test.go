package formatcompat

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochkv/epochkv/internal/admin"
	"github.com/epochkv/epochkv/internal/wire"
)

const removedNodeName = "n4"

func getZone(processName string) string { return "z" + processName[1:] }

// addAndRemoveNode leaves a removed node in the controller's registry, and in that of each node.
func (c *cluster) addAndRemoveNode() {
	added := newCluster(c.t, c.t.TempDir())
	added.memberSecurity, added.hasZones = c.memberSecurity, c.hasZones
	_, err := added.startProcess(removedNodeName)
	check(c.t, err)
	c.waitUntil(func() bool { return c.describeNodes()[removedNodeName] != "" })
	added.stop()
	_, err = c.admin.RemoveNode(c.ctx, &wire.RemoveNodeRequest{Name: removedNodeName}, admin.Wait{})
	check(c.t, err)
}

// describeNodes returns the zone and the removal of each registered node, by name.
func (c *cluster) describeNodes() map[string]string {
	nodes, err := c.admin.ListNodes(c.ctx)
	check(c.t, err)
	descriptions := map[string]string{}
	for _, node := range nodes {
		descriptions[node.Name] = fmt.Sprintf("zone %s, removed %t", node.Zone, node.IsRemoved)
	}
	return descriptions
}

func (c *cluster) checkRegistry() {
	c.t.Helper()
	expected := map[string]string{
		"n1": "zone z1, removed false", "n2": "zone z2, removed false", "n3": "zone z3, removed false", removedNodeName: "zone z4, removed true",
	}
	if nodes := c.describeNodes(); !maps.Equal(nodes, expected) {
		c.t.Errorf("nodes %v, expected %v", nodes, expected)
	}
}

func TestStoredControllerHasTheZonesAndTheRemovedNode(t *testing.T) {
	directory, _ := extractFixture(t, version4Fixture)
	c := newCluster(t, directory)
	c.startControllerAlone()
	c.checkRegistry()
}

func TestStoredNodesRecoverALostController(t *testing.T) {
	directory, expected := extractFixture(t, version4Fixture)
	check(t, os.RemoveAll(filepath.Join(directory, controllerName)))
	c := newCluster(t, directory)
	c.enableTLSAndZones()
	c.startControllerAlone()
	endpoints := c.startNodes()
	_, err := c.admin.RecoverController(c.ctx, 0, admin.Wait{})
	check(t, err)
	c.connectWhenHealthy(endpoints)
	c.checkRegistry()
	expectSameJSON(t, "records", listRecords(t, c.client), expected)
}

func TestNodesThatStoreNoRegistryRecoverNoController(t *testing.T) {
	directory, _ := extractFixture(t, "format-3")
	check(t, os.RemoveAll(filepath.Join(directory, controllerName)))
	c := newCluster(t, directory)
	c.startControllerAlone()
	c.startNodes()
	if _, err := c.admin.RecoverController(c.ctx, 0, admin.Wait{}); err == nil || !strings.Contains(err.Error(), "version 4") {
		t.Errorf("error %v, expected a rejection that names cluster version 4", err)
	}
}
