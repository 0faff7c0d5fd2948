package cli

import (
	"github.com/spf13/cobra"

	"github.com/epochkv/epochkv/client"
)

func newLeaseTransferCommand(g *globals) *cobra.Command {
	var token uint64
	var successor string
	command := &cobra.Command{
		Use:   "transfer KEY --token N --to ID",
		Short: "Pass a lease to a successor, under a higher token",
		Long: `Pass a lease to a successor. The token stops working, and the key is never free in between.
The successor must run 'epochkv lease claim' within the TTL, or the lease expires.`,
		Example: `  epochkv lease transfer jobs/7 --token 41 --to worker-2`,
		Args:    requireArguments("KEY"),
		RunE: func(command *cobra.Command, arguments []string) error {
			return g.write(command, arguments[0], client.OpTransfer(arguments[0], token, successor))
		},
	}
	addTokenFlag(command, &token)
	command.Flags().StringVar(&successor, "to", "", "name of the next holder")
	cobra.CheckErr(command.MarkFlagRequired("to"))
	return command
}

func newLeaseClaimCommand(g *globals) *cobra.Command {
	var holder, idempotencyKey string
	var session sessionFlags
	command := &cobra.Command{
		Use:     "claim KEY --holder ID",
		Short:   "Take a lease that has been transferred to ID, and print its token",
		Example: `  token=$(epochkv lease claim jobs/7 --holder worker-2 -o json | jq -r .token)`,
		Args:    requireArguments("KEY"),
		RunE: func(command *cobra.Command, arguments []string) error {
			attachment, err := g.findSession(command, session)
			if err != nil {
				return err
			}
			return g.startTTL(command, arguments[0], client.OpClaim(arguments[0], holder, attachment, newIdempotencyOption(idempotencyKey)))
		},
	}
	command.Flags().StringVar(&holder, "holder", "", "name that the transfer stated")
	session.add(command)
	addIdempotencyFlag(command, &idempotencyKey)
	cobra.CheckErr(command.MarkFlagRequired("holder"))
	return command
}
