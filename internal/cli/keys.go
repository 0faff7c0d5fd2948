package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
)

func newGetCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use:   "get KEY",
		Short: "Print the value of a key",
		Long: `Print the value of a key. The read is linearizable.

The text output is the value's exact bytes. Only a terminal gets a final newline added.`,
		Example: `  epochkv get config/mode
  epochkv get config/mode --output json     # with the version`,
		Args: requireArguments("KEY"),
		RunE: func(command *cobra.Command, arguments []string) error {
			result, err := g.execute(command, arguments[0], client.OpGet(arguments[0]))
			if err != nil {
				return err
			}
			return g.printResult(command, newRecordOutput(result.Record, result.Epoch), func(output io.Writer) {
				_, _ = output.Write(result.Value) // printResult returns the error.
				if isTerminal(command.OutOrStdout()) {
					fmt.Fprintln(output)
				}
			})
		},
	}
}

func newPutCommand(g *globals) *cobra.Command {
	var flags writeFlags
	var session sessionFlags
	command := &cobra.Command{
		Use:   "put KEY VALUE",
		Short: "Set the value of a key",
		Long:  "Set the value of a key, and print its new version. A VALUE of - is read from standard input.",
		Example: `  epochkv put config/mode fast
  epochkv put config/mode safe --if-version 12
  epochkv put jobs/7 - --if-absent < job.json`,
		Args: requireArguments("KEY", "VALUE"),
		RunE: func(command *cobra.Command, arguments []string) error {
			value, err := readValue(command, arguments[1])
			if err != nil {
				return err
			}
			attachment, err := g.findSession(command, session)
			if err != nil {
				return err
			}
			return g.write(command, arguments[0], client.OpPut(arguments[0], value, append(flags.getOptions(command), attachment)...))
		},
	}
	session.add(command)
	flags.add(command)
	command.Flags().BoolVar(&flags.ifAbsent, "if-absent", false, "write only if the key does not exist")
	command.MarkFlagsMutuallyExclusive("if-version", "if-absent")
	return command
}

func newDeleteCommand(g *globals) *cobra.Command {
	var flags writeFlags
	var isPrefix, allowsEmptyPrefix bool
	command := &cobra.Command{
		Use:   "delete KEY",
		Short: "Remove a key, or the keys with a prefix",
		Long: `Remove a key, and print the version of the removal.

With --prefix, remove each plain key that starts with KEY, and print their number. That is not atomic.
Leases remain, and give exit status 3.`,
		Example: `  epochkv delete config/mode
  epochkv delete config/mode --if-version 12
  epochkv delete --prefix results/`,
		Args: requireArguments("KEY"),
		RunE: func(command *cobra.Command, arguments []string) error {
			switch {
			case !isPrefix && allowsEmptyPrefix:
				return newUsageError("--allow-empty-prefix needs --prefix")
			case !isPrefix:
				return g.write(command, arguments[0], client.OpDelete(arguments[0], flags.getOptions(command)...))
			case arguments[0] == "" && !allowsEmptyPrefix:
				return newUsageError("the prefix is empty: to delete every key, add --allow-empty-prefix")
			default:
				return g.withClient(g.deletePrefix)(command, arguments)
			}
		},
	}
	flags.add(command)
	command.Flags().BoolVar(&isPrefix, "prefix", false, "remove every plain key that starts with KEY")
	command.Flags().BoolVar(&allowsEmptyPrefix, "allow-empty-prefix", false, "let --prefix '' remove every plain key")
	ignoreEnvironment(command, "prefix", "allow-empty-prefix")
	for _, name := range []string{"if-version", "lease-token", "idempotency-key"} {
		command.MarkFlagsMutuallyExclusive("prefix", name)
	}
	return command
}

// writeFlags holds the conditions of put and delete.
type writeFlags struct {
	ifVersion      uint64
	ifAbsent       bool
	token          uint64
	idempotencyKey string
}

func (f *writeFlags) add(command *cobra.Command) {
	command.Flags().Uint64Var(&f.ifVersion, "if-version", 0, "write only if the key has this version")
	// The name is not "token", because lock sets EPOCHKV_TOKEN for commands that write other keys.
	command.Flags().Uint64Var(&f.token, "lease-token", 0, "fencing token, needed if the key is a lease")
	addIdempotencyFlag(command, &f.idempotencyKey)
}

func addIdempotencyFlag(command *cobra.Command, key *string) {
	command.Flags().StringVar(key, "idempotency-key", "",
		fmt.Sprintf("unique name of this write; repeating it within %v returns the first outcome", api.IdempotencyRetention))
}

// checkIdempotencyCluster fails if command has an idempotency key, and a restore has replaced the cluster of --cluster-id.
func (g *globals) checkIdempotencyCluster(command *cobra.Command, store *client.Client) error {
	if g.clusterID == 0 || !command.Flags().Changed("idempotency-key") {
		return nil
	}
	routes, err := store.Do(command.Context(), &api.Request{Operation: api.Operation_OPERATION_ROUTES})
	if err == nil && routes.ClusterId != uint64(g.clusterID) {
		err = fmt.Errorf("a restore has replaced cluster %v by %016x, which lacks its idempotency keys: pass the new --cluster-id for a new write",
			&g.clusterID, routes.ClusterId)
	}
	if err != nil {
		return withExitStatus(exitUnknown, err)
	}
	return nil
}

// newIdempotencyOption returns the option for --idempotency-key, whose key is empty if the flag is absent.
func newIdempotencyOption(key string) client.Option {
	if key == "" {
		return client.Option{}
	}
	return client.WithIdempotencyKey(key)
}

func (f *writeFlags) getOptions(command *cobra.Command) []client.Option {
	options := []client.Option{newIdempotencyOption(f.idempotencyKey)}
	if command.Flags().Changed("lease-token") {
		options = append(options, client.WithToken(f.token))
	}
	if command.Flags().Changed("if-version") {
		options = append(options, client.IfVersion(f.ifVersion))
	}
	if f.ifAbsent {
		options = append(options, client.IfAbsent())
	}
	return options
}

// readValue returns argument, or the standard input if argument is "-".
func readValue(command *cobra.Command, argument string) ([]byte, error) {
	if argument != "-" {
		return []byte(argument), nil
	}
	return readInput(command, api.MaxValueBytes)
}

// readInput returns the standard input, and stops reading once it exceeds limit bytes.
func readInput(command *cobra.Command, limit int64) ([]byte, error) {
	// Only the pages that the input fills are ever mapped, whereas a growing buffer would map and copy each size.
	data := bytes.NewBuffer(make([]byte, 0, limit+1+bytes.MinRead))
	err := awaitRead(command.Context(), func() error {
		_, err := data.ReadFrom(io.LimitReader(command.InOrStdin(), limit+1))
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("reading standard input: %w", err)
	}
	if int64(data.Len()) > limit {
		return nil, fmt.Errorf("%w: standard input has at least %d bytes, and the limit is %d", client.ErrTooLarge, data.Len(), limit)
	}
	return data.Bytes(), nil
}

// awaitRead runs read, which nothing can interrupt, and returns its result unless ctx ends first.
func awaitRead(ctx context.Context, read func() error) error {
	done := make(chan error, 1)
	go func() { done <- read() }()
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case err := <-done:
		return err
	}
}

// execute runs operation on key with a new client.
func (g *globals) execute(command *cobra.Command, key string, operation client.Operation) (client.Result, error) {
	store, err := g.newOrderedClient()
	if err != nil {
		return client.Result{}, err
	}
	defer store.Close()
	if err := g.checkIdempotencyCluster(command, store); err != nil {
		return client.Result{}, err
	}
	result, err := store.Execute(command.Context(), operation)
	switch {
	case err == nil:
		return result, nil
	case result.Token != 0:
		return result, fmt.Errorf("key %.100q: %w (holder %q, version %d)", key, err, result.Holder, result.Version)
	case result.Sharing.HolderCount != 0:
		return result, fmt.Errorf("key %.100q: %w (%d holders)", key, err, result.Sharing.HolderCount)
	case result.Version != 0 && !errors.Is(err, client.ErrLeaseLost):
		return result, fmt.Errorf("key %.100q: %w (a plain value with version %d)", key, err, result.Version)
	default:
		return result, fmt.Errorf("key %.100q: %w", key, err)
	}
}

// write executes operation and prints the version that it wrote.
func (g *globals) write(command *cobra.Command, key string, operation client.Operation) error {
	result, err := g.execute(command, key, operation)
	if err != nil {
		return err
	}
	return g.printWriteResult(command, writeOutput{result.Version, result.Epoch}, func(output io.Writer) {
		fmt.Fprintf(output, "version %d\n", result.Version)
	})
}
