package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/clientcore"
)

// eventOutput is the JSON form of an event. Only the last event of a batch, or of the output, has a cursor.
type eventOutput struct {
	Type string `json:"type"`
	recordOutput
	IsRevocation bool          `json:"is_revocation,omitempty"`
	Cursor       client.Cursor `json:"cursor,omitzero"`
}

func newWatchCommand(g *globals) *cobra.Command {
	var options client.WatchOptions
	var cursor string
	var eventLimit uint
	command := &cobra.Command{
		Use:   "watch KEY",
		Short: "Print the changes of a key or a prefix as they happen",
		Long: `Print the changes of a key or a prefix, one line each, until interrupted. The watch continues through
failovers, moves and splits with no gap. --timeout limits only its start.

A text line holds the type (put, delete, acquire, renew, release or expire), and then the fields of 'epochkv list'.
The release of a revoked lease has the further field 'revoked'.
In JSON, the last event of each batch has a cursor, from which a later watch can resume.
So has the last event of --count, which in JSON includes the further events of the same transaction.`,
		Example: `  epochkv watch leader --skip-renewals
  cursor=$(epochkv list jobs/ -o json | jq -r .cursor)
  epochkv watch jobs/ --prefix --cursor "$cursor"`,
		Args: requireArguments("KEY"),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := options.After.UnmarshalText([]byte(cursor)); err != nil {
				return newUsageError("--cursor: %w", err)
			}
			store, err := g.newClient()
			if err != nil {
				return err
			}
			defer store.Close()
			watcher, err := store.Watch(command.Context(), arguments[0], options)
			if err != nil {
				return err
			}
			defer watcher.Close()
			err = g.printEvents(command, watcher, eventLimit)
			switch {
			case command.Context().Err() == nil || !errors.Is(err, command.Context().Err()):
				return err
			case eventLimit > 0:
				return fmt.Errorf("interrupted before event %d: %w", eventLimit, err)
			default:
				return nil
			}
		},
	}
	command.Flags().BoolVar(&options.Prefix, "prefix", false, "watch every key that starts with KEY")
	command.Flags().BoolVar(&options.SkipRenewals, "skip-renewals", false, "leave out lease renewals")
	command.Flags().StringVar(&cursor, "cursor", "", "resume after this cursor of a list or a watch")
	command.Flags().UintVar(&eventLimit, "count", 0, "exit after this many events; 0 means never")
	return command
}

// printEvents returns after eventLimit events, unless that is 0.
func (g *globals) printEvents(command *cobra.Command, watcher *client.Watcher, eventLimit uint) error {
	var eventCount uint
	for {
		events, err := watcher.Next(command.Context())
		if err != nil {
			return err
		}
		for index, event := range events {
			line := eventOutput{
				Type:         strings.ToLower(strings.TrimPrefix(event.Type.String(), "EVENT_TYPE_")),
				recordOutput: newRecordOutput(event.Record, 0),
				IsRevocation: event.IsRevocation,
			}
			// No cursor lies between the events of one version.
			isLastOfBatch := index == len(events)-1
			hasCursor := isLastOfBatch || events[index+1].Version > event.Version
			eventCount++
			isLast := eventLimit > 0 && eventCount >= eventLimit && (hasCursor || g.output == outputText)
			if isLastOfBatch {
				line.Cursor = watcher.Cursor()
			} else if isLast {
				var unprintedKeys []string
				for _, unprinted := range events[index+1:] {
					unprintedKeys = append(unprintedKeys, unprinted.Key)
				}
				line.Cursor = clientcore.RewindCursor(watcher.Cursor(), unprintedKeys, event.Version)
			}
			err := g.printResult(command, line, func(output io.Writer) {
				text := line.Type + "\t" + formatRecord(event.Record)
				if event.IsRevocation {
					text += "\trevoked"
				}
				fmt.Fprintln(output, text)
			})
			if err != nil || isLast {
				return err
			}
		}
	}
}
