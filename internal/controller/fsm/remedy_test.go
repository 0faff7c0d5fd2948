package fsm

import (
	"strings"
	"testing"
	"time"
)

func TestStatusDoesNotAdviseDeclaringRunningNodesLost(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 3, rackCount: 3, partitionCount: 3})
	for _, n := range c.nodes[:2] {
		n.start()
		n.dropsInbound = true
	}
	c.run(10 * time.Second)
	for _, problem := range c.leader.leader.status.getClusterStatus().Problems {
		if strings.Contains(problem.Remedy, "--lost") {
			t.Errorf("problem {%v}, expected no --lost while the nodes try to register", problem)
		}
	}
	c.expectProblem("partition_waiting", "reach it at n")
}

func TestRemedyAwaitsTheFirstReportOfANode(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	c.nodes[0].dropsOutbound = true
	c.changeLeader()
	for _, expected := range []string{"wait a moment", "--lost"} {
		c.run(1500 * time.Millisecond)
		if remedy := c.leader.leader.status.describeRemedy(c.leader.NodesByName["n1"]); !strings.Contains(remedy, expected) {
			t.Errorf("remedy %q, expected %q", remedy, expected)
		}
	}
}
