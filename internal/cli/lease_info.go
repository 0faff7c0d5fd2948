package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochkv/epochkv/client"
)

// unknownText stands for a value that the cluster has not recorded.
const unknownText = "-"

// leaseInfoOutput is the JSON form of a client.LeaseInfo.
type leaseInfoOutput struct {
	recordOutput
	State       client.LeaseState `json:"state"`
	RemainingMs int64             `json:"remaining_ms"`
	AgeMs       *int64            `json:"age_ms,omitempty"`
	AcquiredAt  time.Time         `json:"acquired_at,omitzero"`
	EndedAt     time.Time         `json:"ended_at,omitzero"`
}

type leaseHistoryOutput struct {
	Leases     []leaseInfoOutput `json:"leases"`
	IsComplete bool              `json:"is_complete"`
}

func newLeaseInfoOutput(lease client.LeaseInfo) leaseInfoOutput {
	output := leaseInfoOutput{
		recordOutput: newRecordOutput(lease.Record, lease.Epoch), State: lease.State,
		RemainingMs: lease.Remaining.Milliseconds(), AcquiredAt: lease.AcquiredAt, EndedAt: lease.EndedAt,
	}
	if !lease.AcquiredAt.IsZero() {
		output.AgeMs = new(lease.Age.Milliseconds())
	}
	return output
}

func formatLeaseAge(lease client.LeaseInfo) string {
	if lease.AcquiredAt.IsZero() {
		return unknownText
	}
	return lease.Age.Truncate(time.Second).String()
}

// formatRemainingTime has no time for an attached lease, which ends with its session.
func formatRemainingTime(lease client.LeaseInfo) string {
	if lease.Session != "" && lease.Remaining == 0 {
		return unknownText
	}
	return lease.Remaining.String()
}

func formatLeaseState(lease client.LeaseInfo) string {
	if lease.RevokedBy != "" {
		return fmt.Sprintf("%s by %s", lease.State, quoteIfNeeded(lease.RevokedBy))
	}
	return string(lease.State)
}

func formatLeaseTime(instant time.Time) string {
	if instant.IsZero() {
		return unknownText
	}
	return instant.Format(time.RFC3339)
}

func newLeaseGetCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use:     "get KEY",
		Short:   "Print the holder, token, remaining time and age of a lease",
		Example: `  epochkv lease get jobs/7`,
		Args:    requireArguments("KEY"),
		RunE: g.withClient(func(command *cobra.Command, store *client.Client, key string) error {
			lease, err := store.GetLease(command.Context(), key)
			if err != nil {
				return fmt.Errorf("key %.100q: %w", key, err)
			}
			return g.printResult(command, newLeaseInfoOutput(lease), func(output io.Writer) {
				printLeaseText(output, lease.Record)
				if lease.Token != 0 {
					fmt.Fprintf(output, "remaining %s\nage %s\n", formatRemainingTime(lease), formatLeaseAge(lease))
				}
			})
		}),
	}
}

func newLeaseListCommand(g *globals) *cobra.Command {
	var holder string
	command := &cobra.Command{
		Use:   "list [PREFIX]",
		Short: "Print the leases, in key order",
		Long: `Print the leases whose keys start with PREFIX, or all leases, one line each.

A text line holds the key, holder, token, TTL, remaining time and age, separated by tabs.`,
		Example: `  epochkv lease list jobs/
  epochkv lease list --holder worker-1`,
		Args: cobra.MaximumNArgs(1),
		RunE: g.withClient(func(command *cobra.Command, store *client.Client, prefix string) error {
			if command.Flags().Changed("holder") && holder == "" {
				return newUsageError("--holder is empty")
			}
			options := client.ListOptions{KeysOnly: g.output == outputText}
			leases := store.ListLeases(command.Context(), prefix, holder, options)
			return printSequence(g, command, leases, newLeaseInfoOutput, formatLeaseLine)
		}),
	}
	command.Flags().StringVar(&holder, "holder", "", "print only the leases of this holder")
	ignoreEnvironment(command, "holder")
	return command
}

func formatLeaseLine(lease client.LeaseInfo) string {
	return fmt.Sprintf("%s\t%s\t%d\t%v\t%s\t%s", quoteIfNeeded(lease.Key), quoteIfNeeded(lease.Holder),
		lease.Token, lease.TTL, formatRemainingTime(lease), formatLeaseAge(lease))
}

// printSequence prints a line for each of items, as JSON or as text.
func printSequence[Item, Output any](
	g *globals, command *cobra.Command, items iter.Seq2[Item, error],
	newOutput func(Item) Output, formatText func(Item) string,
) error {
	output := bufio.NewWriter(interruptibleWriter{command})
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	for item, err := range items {
		if err == nil && g.output == outputText {
			_, err = fmt.Fprintln(output, formatText(item))
		} else if err == nil {
			err = encoder.Encode(newOutput(item))
		}
		if err != nil {
			return errors.Join(err, output.Flush())
		}
	}
	return output.Flush()
}

func newLeaseHistoryCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use:     "history KEY",
		Short:   "Print the recent holders of a key, and why each lease ended",
		Example: `  epochkv lease history jobs/7`,
		Args:    requireArguments("KEY"),
		RunE: g.withClient(func(command *cobra.Command, store *client.Client, key string) error {
			history, err := store.GetLeaseHistory(command.Context(), key)
			if err != nil {
				return fmt.Errorf("key %.100q: %w", key, err)
			}
			var rows []string
			result := leaseHistoryOutput{[]leaseInfoOutput{}, history.IsComplete}
			for _, lease := range history.Leases {
				result.Leases = append(result.Leases, newLeaseInfoOutput(lease))
				rows = append(rows, fmt.Sprintf("%s\t%d\t%v\t%s\t%s\t%s\t%s",
					quoteIfNeeded(lease.Holder), lease.Token, lease.TTL, formatLeaseTime(lease.AcquiredAt),
					formatLeaseTime(lease.EndedAt), formatLeaseAge(lease), formatLeaseState(lease)))
			}
			return g.printResult(command, result, func(output io.Writer) {
				printTable(output, "HOLDER\tTOKEN\tTTL\tACQUIRED\tENDED\tAGE\tSTATE", rows)
				if !history.IsComplete {
					fmt.Fprintln(output, "Earlier leases of this key, if there were any, are no longer available.")
				}
			})
		}),
	}
}
