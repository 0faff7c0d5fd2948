package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/epochkv/epochkv/internal/admin"
)

type safeToStopResult struct {
	IDs []string `json:"safe_to_stop"`
}

func newSafeToStopCommand(g *globals) *cobra.Command {
	var waits bool
	var zone string
	command := &cobra.Command{
		Use:   "safe-to-stop {ID... | --whole-zone ZONE}",
		Short: "Check that nodes and controller members can stop together, and lose their disks",
		Long: `Check that the named nodes and controller members can stop together, and lose their disks.

That is so if no copies differ, each of their partitions has two other copies in sync, and the controller keeps an
up-to-date majority. At most one controller member passes, and while a partition is changing or a node is draining, at most one
node. The exit status is then 0, and otherwise 3. The check reserves nothing: let one operator or program at a time
stop processes.`,
		Example: "  epochkv safe-to-stop --wait n2 c2 && ssh machine2 reboot\n  epochkv safe-to-stop --wait --whole-zone z1",
		Args: func(command *cobra.Command, names []string) error {
			if zone != "" {
				return nil
			}
			return cobra.MinimumNArgs(1)(command, names)
		},
		RunE: g.withAdminClient(func(command *cobra.Command, client *admin.Client, names []string) (err error) {
			switch {
			case zone != "" && waits:
				names, err = client.WaitUntilZoneIsSafeToStop(command.Context(), zone, names, g.getWait(command))
			case zone != "":
				names, err = client.CheckZoneIsSafeToStop(command.Context(), zone, names, g.getWait(command))
			case waits:
				err = client.WaitUntilSafeToStop(command.Context(), names, g.getWait(command))
			default:
				err = client.CheckSafeToStop(command.Context(), names, g.timeout)
			}
			switch {
			case errors.Is(err, admin.ErrUnsafeToStop):
				return withExitStatus(exitConditionFailed, err)
			case errors.Is(err, admin.ErrUnknownMember):
				return withExitStatus(exitNotFound, err)
			case err != nil:
				return err
			}
			return g.printResult(command, safeToStopResult{names}, func(output io.Writer) {
				fmt.Fprintln(output, "safe to stop:", strings.Join(names, " "))
			})
		}),
	}
	command.Flags().BoolVar(&waits, "wait", false, "repeat the check until it succeeds; --timeout bounds only each call")
	// The name is not "zone", because a server's EPOCHKV_ZONE would then set it in a hook that stops only that server.
	command.Flags().StringVar(&zone, "whole-zone", "", "check all nodes and controller members of this `zone`")
	return command
}
