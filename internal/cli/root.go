// Package cli implements the epochkv command line. Each command group has its own file.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/epochkv/epochkv/internal/cli/lockexec"
	"github.com/epochkv/epochkv/internal/daemon"
)

const environmentPrefix = "EPOCHKV_"

const rootHelp = `epochkv is a replicated key-value store for leases, locks and ownership.

A flag can also be set by a variable: --data-dir is EPOCHKV_DATA_DIR. The flag wins.

Exit status: 0 success; 1 error, certainly not applied; 2 usage; 3 condition failed or lease held;
4 not found; 5 outcome unknown; 6 a server stopped for a reason that no restart removes.`

// listCommands returns the top-level commands.
func listCommands(g *globals) []*cobra.Command {
	return []*cobra.Command{
		g.withHeapHeadroom(newGetCommand(g)),
		g.withHeapHeadroom(newPutCommand(g)),
		newDeleteCommand(g),
		newLeaseCommand(g),
		newSessionCommand(g),
		newFenceCommand(g),
		g.withHeapHeadroom(newListCommand(g)),
		g.withHeapHeadroom(newWatchCommand(g)),
		g.withHeapHeadroom(newTxnCommand(g)),
		newLockCommand(g),
		newLockSubprocessCommand(),
		newBootstrapCommand(g),
		newStatusCommand(g),
		newTopCommand(g),
		newSafeToStopCommand(g),
		newPartitionCommand(g),
		newNamespaceCommand(g),
		newNodeCommand(g, daemon.StartNode),
		newControllerCommand(g, daemon.StartController),
		newBackupCommand(g),
		newRestoreCommand(g),
		newImportCommand(g),
		newCertsCommand(g),
		newDevCommand(),
		newDemoCommand(g),
		newBenchCommand(g),
		newCheckCommand(g),
		newVerifyCommand(g),
		newVerifyChildCommand(g), newVerifyIsolatedCommand(),
		newVersionCommand(g),
	}
}

// withHeapHeadroom lets command handle a large value without a garbage collection, whose start takes milliseconds.
func (g *globals) withHeapHeadroom(command *cobra.Command) *cobra.Command {
	command.PreRun = func(command *cobra.Command, _ []string) { g.tuneGarbageCollector(command.Context()) }
	return command
}

// tuneGarbageCollector leaves the collector alone if the process runs other code too. See journal/unreliable-tests.md.
func (g *globals) tuneGarbageCollector(ctx context.Context) {
	if g.ownsProcess {
		daemon.TuneGarbageCollector(ctx)
	}
}

// signalError is the cause of a context that a signal has cancelled. That of signal.NotifyContext hides the signal.
type signalError struct{ signal os.Signal }

func (e signalError) Error() string { return e.signal.String() + " signal received" }

func (signalError) Unwrap() error { return context.Canceled }

// Main runs the process's command line and returns its exit status.
// The first SIGINT or SIGTERM cancels the command's context, and a second one ends the process.
func Main() int {
	signals := []os.Signal{syscall.SIGTERM}
	if !lockexec.PrepareSignals(func() bool { return isLockProcess(os.Args[1:]) }) {
		signals = append(signals, os.Interrupt)
	}
	received := make(chan os.Signal, 1)
	signal.Notify(received, signals...)
	defer signal.Stop(received)
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	go func() {
		cancel(signalError{<-received})
		signal.Stop(received)
	}()
	return executeCommand(ctx, newRootCommand(&globals{ownsProcess: true}, os.LookupEnv), os.Args[1:])
}

// Run runs one command line, without the program's name, beside other work of the process. It returns the exit status.
func Run(ctx context.Context, arguments []string, lookupEnv func(string) (string, bool),
	stdin io.Reader, stdout, stderr io.Writer,
) int {
	root := newRootCommand(&globals{}, lookupEnv)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	return executeCommand(ctx, root, arguments)
}

func executeCommand(ctx context.Context, root *cobra.Command, arguments []string) int {
	root.SetArgs(arguments)
	stderr := root.ErrOrStderr()
	hasStarted := false
	prepareCommands(root, &hasStarted)

	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	status := exitUsage
	if hasStarted {
		status = getExitStatus(err)
	}
	if !errors.Is(err, errAlreadyReported) {
		fmt.Fprintf(stderr, "epochkv: %v\n", err)
		if status == exitUsage {
			fmt.Fprintf(stderr, "Usage: %s\nRun '%s --help' for details.\n", command.UseLine(), command.CommandPath())
		}
	}
	return status
}

func newRootCommand(g *globals, lookupEnv func(string) (string, bool)) *cobra.Command {
	root := &cobra.Command{
		Use:           "epochkv",
		Short:         "A replicated key-value store for leases, locks and ownership",
		Long:          rootHelp,
		Version:       getBuildInfo().Version,
		SilenceErrors: true,
		SilenceUsage:  true,
		PersistentPreRunE: func(command *cobra.Command, arguments []string) error {
			inheritsToken := command.Flag("token") != nil && !command.Flag("token").Changed
			if err := errors.Join(applyEnvironment(command.Flags(), lookupEnv), trimLists(command.Flags())); err != nil {
				return err
			}
			if inheritsToken {
				if err := g.restrictInheritedToken(arguments, lookupEnv); err != nil {
					return err
				}
			}
			return g.validate()
		},
	}
	g.addFlags(root)
	root.AddCommand(listCommands(g)...)
	return root
}

// prepareCommands makes each command set hasStarted when its RunE starts, so that every earlier error is
// a usage error. It also makes a command group reject an unknown subcommand, which cobra would accept.
func prepareCommands(parent *cobra.Command, hasStarted *bool) {
	guardConditionFlags(parent.Flags())
	guardConditionFlags(parent.PersistentFlags())
	for _, command := range parent.Commands() {
		if run := command.RunE; run != nil {
			command.RunE = func(command *cobra.Command, arguments []string) error {
				*hasStarted = true
				return run(command, arguments)
			}
		} else if command.HasSubCommands() {
			command.Args = cobra.NoArgs
			command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
		}
		prepareCommands(command, hasStarted)
	}
}

const (
	noEnvironmentAnnotation = "no-environment"
	// replacesAnnotation lists the flags that a flag overrides. Its variable does not override them on the command line.
	replacesAnnotation = "replaces"
)

// ignoreEnvironment keeps variables from setting flags that select which keys command acts on.
// Such a variable may be meant for another command.
func ignoreEnvironment(command *cobra.Command, flagNames ...string) {
	for _, name := range flagNames {
		cobra.CheckErr(command.Flags().SetAnnotation(name, noEnvironmentAnnotation, []string{"true"}))
	}
}

// applyEnvironment sets each flag that the command line omits from its EPOCHKV_* variable. An empty
// variable counts as unset, except for a condition, which rejects it.
func applyEnvironment(flags *pflag.FlagSet, lookupEnv func(string) (string, bool)) error {
	var errs []error
	var givenNames []string
	flags.Visit(func(flag *pflag.Flag) { givenNames = append(givenNames, flag.Name) })
	flags.VisitAll(func(flag *pflag.Flag) {
		name := environmentPrefix + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		value, isSet := lookupEnv(name)
		_, isCondition := flag.Value.(*conditionValue)
		isExempt := flag.Annotations[cobra.FlagSetByCobraAnnotation] != nil ||
			flag.Annotations[noEnvironmentAnnotation] != nil ||
			slices.ContainsFunc(flag.Annotations[replacesAnnotation], func(name string) bool { return slices.Contains(givenNames, name) })
		if flag.Changed || !isSet || value == "" && !isCondition || isExempt {
			return
		}
		if err := flags.Set(flag.Name, value); err != nil {
			errs = append(errs, fmt.Errorf("variable %s: %w", name, err))
		}
	})
	return errors.Join(errs...)
}

// trimLists removes the spaces around the elements of each comma-separated flag, and the empty elements.
func trimLists(flags *pflag.FlagSet) error {
	var errs []error
	flags.Visit(func(flag *pflag.Flag) {
		if flag.Value.Type() != "stringSlice" {
			return
		}
		list := flag.Value.(pflag.SliceValue)
		var elements []string
		for _, element := range list.GetSlice() {
			if element = strings.TrimSpace(element); element != "" {
				elements = append(elements, element)
			}
		}
		errs = append(errs, list.Replace(elements))
	})
	return errors.Join(errs...)
}

// requireArguments accepts exactly one positional argument for each of names.
func requireArguments(names ...string) cobra.PositionalArgs {
	return func(_ *cobra.Command, arguments []string) error {
		if len(arguments) < len(names) {
			return fmt.Errorf("missing %s", strings.Join(names[len(arguments):], " and "))
		}
		if len(arguments) > len(names) {
			return fmt.Errorf("unexpected argument %.100q after %s", arguments[len(names)], strings.Join(names, " "))
		}
		return nil
	}
}
