package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochkv/epochkv/internal/admin"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// leaderWait is how long status waits for an election, unless --timeout is given.
	leaderWait = 5 * time.Second
	// groupWait bounds the call that describes the controller's members.
	groupWait = 2 * time.Second
	// printedChangeCount is the number of recent epoch changes in the text output.
	printedChangeCount = 5
)

type statusResult struct {
	Healthy                bool               `json:"healthy"`
	ControllerLeader       string             `json:"controller_leader"`
	ClusterID              string             `json:"cluster_id"`
	ClusterVersion         uint32             `json:"cluster_version,omitempty"`
	Controllers            []controllerHealth `json:"controllers"`
	NodeCount              uint32             `json:"node_count"`
	UpNodeCount            uint32             `json:"up_node_count"`
	PartitionCount         uint32             `json:"partition_count"`
	ServingPartitionCount  uint32             `json:"serving_partition_count"`
	DegradedPartitionCount uint32             `json:"degraded_partition_count"`
	ChangingPartitionCount uint32             `json:"changing_partition_count"`
	RecordCount            uint64             `json:"record_count"`
	LiveBytes              uint64             `json:"live_bytes"`
	RequestsPerSecond      uint64             `json:"requests_per_second"`
	Zones                  []zoneResult       `json:"zones,omitempty"`
	Problems               []problemResult    `json:"problems"`
	RecentChanges          []changeResult     `json:"recent_changes"`
}

type controllerHealth struct {
	ID      string `json:"id"`
	Address string `json:"address"`
	State   string `json:"state"`
	Zone    string `json:"zone,omitempty"`
}

type problemResult struct {
	Code        string `json:"code"`
	Description string `json:"description"`
	Remedy      string `json:"remedy"`
}

type changeResult struct {
	Partition     uint64 `json:"partition,string"`
	Epoch         uint64 `json:"epoch,string"`
	PreviousOwner string `json:"previous_owner"`
	Owner         string `json:"owner"`
	Reason        string `json:"reason"`
	AgeMS         uint64 `json:"age_ms"`
}

func newStatusCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "Show the cluster's health, its problems and their remedies",
		Long: `Show the cluster's health, its problems and their remedies.

The cluster is healthy if every partition serves and has three equal copies in sync, and every controller member
votes. The exit status is 0 if the controller's leader answered, healthy or not.
With zones, it also says whether the cluster could lose each of them now.
--endpoints may also name controller members.`,
		Args: cobra.NoArgs,
		RunE: g.withAdminClient(g.runStatus),
	}
}

func (g *globals) runStatus(command *cobra.Command, client *admin.Client, _ []string) error {
	timeout := leaderWait
	if command.Flags().Changed("timeout") {
		timeout = g.timeout
	}
	statusContext, cancel := context.WithTimeout(command.Context(), timeout)
	defer cancel()
	status, statusErr := client.GetStatus(statusContext)

	groupContext, cancel := context.WithTimeout(command.Context(), min(groupWait, timeout))
	defer cancel()
	group, groupErr := client.DescribeGroup(groupContext)
	if statusErr != nil && groupErr != nil {
		return statusErr
	}
	result := newStatusResult(status, group)
	if err := g.printResult(command, result, result.printText); err != nil || statusErr == nil {
		return err
	}
	return statusErr
}

// newStatusResult accepts a nil status if no leader answered, and a nil group if no member did.
func newStatusResult(status *wire.ClusterStatus, group *wire.GroupStatus) *statusResult {
	result := &statusResult{
		Healthy: admin.IsHealthy(status, group), ControllerLeader: status.GetLeaderName(),
		ClusterID: fmt.Sprintf("%016x", cmp.Or(status.GetClusterId(), group.GetClusterId())),
		NodeCount: status.GetNodeCount(), UpNodeCount: status.GetUpNodeCount(),
		PartitionCount: status.GetPartitionCount(), ServingPartitionCount: status.GetServingPartitionCount(),
		DegradedPartitionCount: status.GetDegradedPartitionCount(), ChangingPartitionCount: status.GetChangingPartitionCount(),
		RecordCount: status.GetRecordCount(), LiveBytes: status.GetLiveBytes(), RequestsPerSecond: status.GetRequestsPerSecond(),
		ClusterVersion: status.GetClusterVersion(), Zones: newZoneResults(status.GetZones(), group),
		Controllers: []controllerHealth{}, Problems: []problemResult{}, RecentChanges: []changeResult{},
	}
	for _, problem := range admin.ListProblems(status, group) {
		result.Problems = append(result.Problems, problemResult{problem.Code, problem.Description, problem.Remedy})
	}
	for _, member := range group.GetMembers() {
		result.Controllers = append(result.Controllers, controllerHealth{member.Name, member.Address, member.State, member.Zone})
	}
	for _, change := range status.GetRecentChanges() {
		result.RecentChanges = append(result.RecentChanges,
			changeResult{change.Partition, change.Epoch, change.PreviousOwner, change.Owner, change.Reason, change.AgeMs})
	}
	return result
}

func (r *statusResult) printText(output io.Writer) {
	health := "healthy"
	if !r.Healthy {
		health = "NOT HEALTHY"
	}
	var controllers []string
	for _, controller := range r.Controllers {
		controllers = append(controllers, controller.ID+" "+controller.State)
	}
	fmt.Fprintf(output, "cluster     %s, %s\n", r.ClusterID, health)
	fmt.Fprintf(output, "controller  %s\n", cmp.Or(strings.Join(controllers, ", "), r.ControllerLeader, "none"))
	if r.NodeCount > 0 {
		fmt.Fprintf(output, "version     %d\n", r.ClusterVersion)
		fmt.Fprintf(output, "nodes       %d of %d up\n", r.UpNodeCount, r.NodeCount)
		fmt.Fprintf(output, "partitions  %d of %d serving, %d degraded, %d changing\n",
			r.ServingPartitionCount, r.PartitionCount, r.DegradedPartitionCount, r.ChangingPartitionCount)
		fmt.Fprintf(output, "data        %d records, %s, %d requests/s\n", r.RecordCount, formatMegabytes(r.LiveBytes), r.RequestsPerSecond)
	}
	printZones(output, r.Zones)
	for _, problem := range r.Problems {
		fmt.Fprintf(output, "\nproblem     %s\nremedy      %s\n", problem.Description, problem.Remedy)
	}
	var rows []string
	for _, change := range r.RecentChanges[:min(len(r.RecentChanges), printedChangeCount)] {
		if change.PreviousOwner != "" {
			age := (time.Duration(change.AgeMS) * time.Millisecond).Round(time.Second)
			rows = append(rows, fmt.Sprintf("%v ago\t%d\t%d\t%s\t%s", age, change.Partition, change.Epoch, change.Owner, change.Reason))
		}
	}
	if len(rows) > 0 {
		fmt.Fprintln(output)
		printTable(output, "CHANGED\tPARTITION\tEPOCH\tOWNER\tREASON", rows)
	}
}
