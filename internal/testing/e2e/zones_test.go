package e2e

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/epochkv/epochkv/internal/harness/localcluster"
)

// getZoneVerdicts returns the state of each zone in the output of status, and its verdicts as "z1 copies".
func getZoneVerdicts(t *testing.T) map[string]string {
	var status struct {
		Zones []struct {
			Name, State string
			CanLose     map[string]struct{ Verdict string } `json:"can_lose"`
		}
	}
	output, _ := runCommand(t, "", "status", "--output", "json")
	_ = json.Unmarshal([]byte(output), &status) // Without a leader, the result is empty.
	verdicts := map[string]string{}
	for _, zone := range status.Zones {
		verdicts[zone.Name] = zone.State
		for subject, result := range zone.CanLose {
			verdicts[zone.Name+" "+subject] = result.Verdict
		}
	}
	return verdicts
}

func TestClusterServesWithoutAZoneAndSaysThatItCannotLoseAnother(t *testing.T) {
	c := startClusterWithLayout(t, localcluster.Layout{ControllerCount: 3, NodeCount: 6, ZoneCount: 3, RackCount: 1, PartitionCount: 12})
	t.Setenv("EPOCHKV_ENDPOINTS", strings.Join(c.ListEndpoints(), ","))
	c.put("key", "before")
	canLoseZ2 := func(state, expected string) func() bool {
		return func() bool {
			verdicts := getZoneVerdicts(t)
			return verdicts["z1"] == state && verdicts["z2 copies"] == expected && verdicts["z2 controller"] == expected
		}
	}
	waitUntil(t, "the cluster could lose z2", canLoseZ2("up", "yes"))
	if output, _ := runCommand(t, "", "safe-to-stop", "--wait", "--whole-zone", "z1"); !strings.Contains(output, "c1 n1 n4\n") {
		t.Fatalf("safe-to-stop printed %q, expected c1, n1 and n4", output)
	}
	expectFailure(t, 4, `in zone "z4"`, "", "safe-to-stop", "--whole-zone", "z4")

	c.Kill("c1", "n1", "n4")
	waitUntil(t, "z1 was down, and z2 indispensable", canLoseZ2("down", "no"))
	c.expectValue("key", "before")
	c.put("key", "without z1")
	expectFailure(t, 3, "not safe to stop", "", "safe-to-stop", "--whole-zone", "z2")

	c.restart("c1", "n1", "n4")
	waitUntil(t, "the cluster could lose z2 again", canLoseZ2("up", "yes"))
	c.expectValue("key", "without z1")
}
