package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochkv/epochkv/internal/backup"
)

// backupOutput is the JSON form of a backup's summary.
type backupOutput struct {
	ClusterID      string    `json:"cluster_id"`
	StartedAt      time.Time `json:"started_at"`
	HighestVersion uint64    `json:"highest_version,string"`
	RecordCount    uint64    `json:"record_count"`
	LeaseCount     uint64    `json:"lease_count"`
	// VersionFloor is set by a restore.
	VersionFloor uint64 `json:"version_floor,string,omitempty"`
}

func newBackupCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use:   "backup FILE",
		Short: "Copy every key of a running cluster to a file",
		Long: `Copy every key of a running cluster to FILE, which is replaced only once the backup is complete.

The backup holds every write acknowledged before it began. The keys of one {tag} are from one moment.`,
		Example: "  epochkv backup /var/backups/epochkv.backup",
		Args:    requireArguments("FILE"),
		RunE: func(command *cobra.Command, arguments []string) error {
			store, err := g.newClient()
			if err != nil {
				return err
			}
			defer store.Close()
			summary, err := backup.Create(command.Context(), store, arguments[0])
			if err != nil {
				return err
			}
			return g.printBackup(command, "saved", summary, 0)
		},
	}
}

func newRestoreCommand(g *globals) *cobra.Command {
	var isCheckOnly bool
	var aboveVersion uint64
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Write a backup into a running, empty cluster",
		Long: `Write a backup into a running, empty cluster of any size. Stop the old cluster first.

A damaged FILE is refused before anything is written. To continue an interrupted restore, repeat the command.
Every key gets a new version, above any that the old cluster issued. A lease gets a token that nobody holds,
and so keeps others out for one TTL.`,
		Example: "  epochkv restore /var/backups/epochkv.backup\n  epochkv restore --check /var/backups/epochkv.backup",
		Args:    requireArguments("FILE"),
		RunE: func(command *cobra.Command, arguments []string) error {
			file, err := backup.Open(arguments[0])
			if err != nil {
				return err
			}
			defer file.Close()
			if isCheckOnly {
				return g.printBackup(command, "verified", file.Summary, 0)
			}
			store, err := g.newClient()
			if err != nil {
				return err
			}
			defer store.Close()
			versionFloor := max(aboveVersion, file.GetVersionFloor(time.Now()))
			if err := file.Restore(command.Context(), store, versionFloor); err != nil {
				return err
			}
			return g.printBackup(command, "restored", file.Summary, versionFloor)
		},
	}
	command.Flags().BoolVar(&isCheckOnly, "check", false, "only verify FILE; needs no cluster")
	command.Flags().Uint64Var(&aboveVersion, "above-version", 0, "also keep every new version and fencing token above this number")
	return command
}

func (g *globals) printBackup(command *cobra.Command, action string, summary backup.Summary, versionFloor uint64) error {
	result := backupOutput{
		ClusterID: fmt.Sprintf("%016x", summary.ClusterID), StartedAt: summary.StartedAt, HighestVersion: summary.HighestVersion,
		RecordCount: summary.RecordCount, LeaseCount: summary.LeaseCount, VersionFloor: versionFloor,
	}
	return g.printResult(command, result, func(output io.Writer) {
		fmt.Fprintf(output, "%s %d records (%d leases) of cluster %s, from %s\n",
			action, result.RecordCount, result.LeaseCount, result.ClusterID, result.StartedAt.Format(time.RFC3339))
		if versionFloor != 0 {
			fmt.Fprintf(output, "versions and fencing tokens are now above %d\n", versionFloor)
		}
	})
}
