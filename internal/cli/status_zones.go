package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/epochkv/epochkv/internal/wire"
)

type zoneResult struct {
	Name        string `json:"name"`
	State       string `json:"state"`
	NodeCount   uint32 `json:"node_count"`
	UpNodeCount uint32 `json:"up_node_count"`
	OwnerCount  uint32 `json:"owner_count"`
	// CanLose has the verdict for each of lossSubjects.
	CanLose map[string]lossResult `json:"can_lose"`
}

type lossResult struct {
	Verdict string `json:"verdict"`
	Reason  string `json:"reason,omitempty"`
}

var lossSubjects = []string{"copies", "memory", "load", "controller"}

func newZoneResults(zones []*wire.ZoneStatus, group *wire.GroupStatus) (results []zoneResult) {
	group.AddControllerChecks(zones)
	for _, zone := range zones {
		result := zoneResult{zone.Name, zone.State, zone.NodeCount, zone.UpNodeCount, zone.OwnerCount, map[string]lossResult{}}
		for _, check := range zone.LossChecks {
			result.CanLose[check.Subject] = lossResult{check.Verdict, check.Reason}
		}
		results = append(results, result)
	}
	return results
}

func printZones(output io.Writer, zones []zoneResult) {
	if len(zones) == 0 {
		return
	}
	var rows, reasons []string
	for _, zone := range zones {
		var verdicts []string
		for _, subject := range lossSubjects {
			result := zone.CanLose[subject]
			if verdicts = append(verdicts, subject+" "+result.Verdict); result.Reason != "" {
				reasons = append(reasons, fmt.Sprintf("without %s: %s", zone.Name, result.Reason))
			}
		}
		rows = append(rows, fmt.Sprintf("%s\t%s\t%d of %d\t%d\t%s",
			zone.Name, zone.State, zone.UpNodeCount, zone.NodeCount, zone.OwnerCount, strings.Join(verdicts, ", ")))
	}
	fmt.Fprintln(output)
	printTable(output, "ZONE\tSTATE\tNODES UP\tOWNS\tCOULD BE LOST NOW", rows)
	for _, reason := range reasons {
		fmt.Fprintln(output, reason)
	}
}
