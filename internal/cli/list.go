package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/epochkv/epochkv/client"
)

// listOutput is the JSON form of a list.
type listOutput struct {
	Records []recordOutput `json:"records"`
	HasMore bool           `json:"has_more"`
	Cursor  client.Cursor  `json:"cursor"`
}

func newListCommand(g *globals) *cobra.Command {
	var options client.ListOptions
	command := &cobra.Command{
		Use:   "list PREFIX",
		Short: "Print the keys that start with a prefix, in order",
		Long: `Print the keys that start with a prefix, in order. An empty PREFIX lists every key.

A text line holds the key, version and value, and for a lease its holder and token, separated by tabs.
The JSON output has a cursor from which 'epochkv watch --prefix --cursor' misses no later change.`,
		Example: `  epochkv list jobs/
  epochkv list jobs/ --keys-only --limit 100 --start-after jobs/0099
  epochkv list '{job-7}/'     # reads one partition`,
		Args: requireArguments("PREFIX"),
		RunE: func(command *cobra.Command, arguments []string) error {
			if options.Limit < 0 {
				return newUsageError("--limit %d: expected 0 or more", options.Limit)
			}
			store, err := g.newClient()
			if err != nil {
				return err
			}
			defer store.Close()
			if g.output == outputText {
				return printListPages(command, store.NewLister(arguments[0], options), options.KeysOnly)
			}
			result, err := store.List(command.Context(), arguments[0], options)
			if err != nil {
				return err
			}
			return g.printResult(command, listOutput{newRecordOutputs(result.Records), result.HasMore, result.Cursor}, nil)
		},
	}
	command.Flags().IntVar(&options.Limit, "limit", 0, "highest number of keys; 0 means all")
	command.Flags().StringVar(&options.StartAfter, "start-after", "", "skip the keys up to and including this one")
	command.Flags().BoolVar(&options.KeysOnly, "keys-only", false, "leave out the values")
	return command
}

func newRecordOutputs(records []client.Record) []recordOutput {
	outputs := make([]recordOutput, len(records))
	for index, record := range records {
		outputs[index] = newRecordOutput(record, 0)
	}
	return outputs
}

func printListPages(command *cobra.Command, lister *client.Lister, keysOnly bool) error {
	defer lister.Close()
	output := bufio.NewWriter(interruptibleWriter{command})
	for {
		page, err := lister.Next(command.Context())
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		for _, record := range page {
			if keysOnly {
				fmt.Fprintln(output, quoteIfNeeded(record.Key))
			} else {
				fmt.Fprintln(output, formatRecord(record))
			}
		}
		if err := output.Flush(); err != nil {
			return err
		}
	}
}
