package cli

import (
	"fmt"
	"io"
	"os/signal"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochkv/epochkv/internal/backup"
	"github.com/epochkv/epochkv/internal/cli/lockexec"
)

// backupOutput is the JSON form of a backup's summary.
type backupOutput struct {
	ClusterID      string    `json:"cluster_id"`
	StartedAt      time.Time `json:"started_at"`
	HighestVersion uint64    `json:"highest_version,string"`
	RecordCount    uint64    `json:"record_count"`
	LeaseCount     uint64    `json:"lease_count"`
	NamespaceCount uint64    `json:"namespace_count,omitempty"`
	// VersionFloor is set by a restore.
	VersionFloor uint64 `json:"version_floor,string,omitempty"`
	// LeaseDelayMs is set by a restore that the cluster awaited.
	LeaseDelayMs *uint64 `json:"lease_delay_ms,omitempty"`
}

func newBackupCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use:   "backup FILE",
		Short: "Copy every key of a running cluster to a file",
		Long: `Copy every key of a running cluster to FILE, which is replaced only once the backup is complete.

The backup holds every write acknowledged before it began. The keys of one {tag} are from one moment,
except that a lease's value can lack a renewal made during the backup.`,
		Example: "  epochkv backup /var/backups/epochkv.backup",
		Args:    requireArguments("FILE"),
		RunE: func(command *cobra.Command, arguments []string) error {
			store, err := g.newClient()
			if err != nil {
				return err
			}
			defer store.Close()
			ctx, stop := signal.NotifyContext(command.Context(), lockexec.ListSignals()...) // SIGHUP would leave a temporary file.
			defer stop()
			summary, err := backup.Create(ctx, store, arguments[0])
			if err != nil {
				return err
			}
			return printBackup(command, g.printWriteResult, "saved", newBackupOutput(summary))
		},
	}
}

func newBackupOutput(summary backup.Summary) *backupOutput {
	return &backupOutput{
		ClusterID: fmt.Sprintf("%016x", summary.ClusterID), StartedAt: summary.StartedAt,
		HighestVersion: summary.HighestVersion, RecordCount: summary.RecordCount, LeaseCount: summary.LeaseCount,
		NamespaceCount: summary.NamespaceCount,
	}
}

func printBackup(command *cobra.Command, printResult resultPrinter, action string, result *backupOutput) error {
	return printResult(command, result, func(output io.Writer) {
		fmt.Fprintf(output, "%s %d records (%d leases) of cluster %s, from %s\n",
			action, result.RecordCount, result.LeaseCount, result.ClusterID, result.StartedAt.Format(time.RFC3339))
		if result.NamespaceCount != 0 {
			fmt.Fprintf(output, "%s %d etcd namespaces\n", action, result.NamespaceCount)
		}
		if result.VersionFloor != 0 {
			fmt.Fprintf(output, "versions and fencing tokens are now above %d\n", result.VersionFloor)
		}
		if result.LeaseDelayMs != nil {
			fmt.Fprintf(output, "this cluster replaces %s, and grants leases %v after the end of the restore\n",
				result.ClusterID, time.Duration(*result.LeaseDelayMs)*time.Millisecond)
		}
	})
}
