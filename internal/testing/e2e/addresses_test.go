package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/epochkv/epochkv/internal/harness/localcluster"
)

func TestNodesFindTheControllerThroughAliases(t *testing.T) {
	config := localcluster.Config{Layout: localcluster.GetDefaultLayout()}
	config.Prepare = func(process *localcluster.Process) {
		if process.Role == localcluster.RoleNode {
			index := slices.Index(process.Command, "--controllers") + 1
			process.Command[index] = strings.ReplaceAll(process.Command[index], "127.0.0.1", "localhost")
		}
	}
	c := startClusterWithConfig(t, config)
	c.put("key", "value")
	c.Kill(c.getOwner("key"))
	c.expectValue("key", "value")
}

func TestControllerMemberOnAnotherClustersDirectoryStops(t *testing.T) {
	c, other := startCluster(t), startCluster(t)
	other.Kill(other.listIDs()...)
	peers := []string{
		"c1=" + other.GetProcess("c1").Address, "c2=" + c.GetProcess("c2").Address, "c3=" + c.GetProcess("c3").Address,
	}
	arguments := other.getArguments("c1")
	arguments[slices.Index(arguments, "--peers")+1] = strings.Join(peers, ",")
	expectFailure(t, 6, "but its peers belong to cluster", "", arguments...)
}
