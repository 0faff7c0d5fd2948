package cli

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochkv/epochkv/client"
)

const (
	outputText = "text"
	outputJSON = "json"
)

// globals holds the flags that every command accepts.
type globals struct {
	endpoints []string
	timeout   time.Duration
	output    string
	// tlsDirectory is empty for plaintext.
	tlsDirectory       string
	clusterID          clusterIDFlag
	isSingleConnection bool
	isUnordered        bool
	// ownsProcess is true under Main, and false under Run.
	ownsProcess bool
}

// connectionSettings tells a client or an administrative client how to reach the cluster.
type connectionSettings struct {
	endpoints []string
	// tlsConfig is nil for plaintext.
	tlsConfig *tls.Config
}

func (g *globals) addFlags(root *cobra.Command) {
	flags := root.PersistentFlags()
	flags.StringSliceVar(&g.endpoints, "endpoints", []string{"127.0.0.1:7400", "127.0.0.1:7401", "127.0.0.1:7402"},
		"addresses of any storage nodes; the default is the dev cluster")
	flags.Var(&g.clusterID, "cluster-id", "ID of the cluster to use, as status prints it (default: the first that answers)")
	flags.BoolVar(&g.isSingleConnection, "single-connection", false,
		"connect only to --endpoints, such as a tunnel to one node, which relays every request")
	flags.BoolVar(&g.isUnordered, "unordered", false,
		"never wait for other writers of a key; after exit status 5, the write can then overwrite a later one")
	flags.DurationVar(&g.timeout, "timeout", 15*time.Second, "time limit of a request, retries included")
	flags.StringVar(&g.tlsDirectory, "tls-dir", "", "identity for mutual TLS: a directory with ca.crt, tls.crt and tls.key (default: plaintext)")
	flags.StringVarP(&g.output, "output", "o", outputText, "output format: text or json")
	cobra.CheckErr(root.RegisterFlagCompletionFunc("output",
		cobra.FixedCompletions([]string{outputText, outputJSON}, cobra.ShellCompDirectiveNoFileComp)))
}

func (g *globals) validate() error {
	if g.output != outputText && g.output != outputJSON {
		return fmt.Errorf("--output %q: expected text or json", g.output)
	}
	if g.timeout <= 0 {
		return fmt.Errorf("--timeout %v: expected a positive duration", g.timeout)
	}
	return nil
}

// getConnectionSettings returns the settings from which every command builds its connections.
func (g *globals) getConnectionSettings() (connectionSettings, error) {
	if len(g.endpoints) == 0 {
		return connectionSettings{}, newUsageError("--endpoints is empty: expected host:port")
	}
	for _, endpoint := range g.endpoints {
		if _, _, err := net.SplitHostPort(endpoint); err != nil {
			return connectionSettings{}, newUsageError("--endpoints %q: expected host:port", endpoint)
		}
	}
	if g.tlsDirectory == "" {
		return connectionSettings{endpoints: g.endpoints}, nil
	}
	tlsConfig, err := client.LoadTLS(g.tlsDirectory)
	if err != nil {
		return connectionSettings{}, fmt.Errorf("--tls-dir: %w", err)
	}
	return connectionSettings{endpoints: g.endpoints, tlsConfig: tlsConfig}, nil
}

// getClientConfig returns the client settings that the global flags select.
func (g *globals) getClientConfig() (client.Config, error) {
	settings, err := g.getConnectionSettings()
	return client.Config{
		Endpoints: settings.endpoints, ClusterID: uint64(g.clusterID), TLS: settings.tlsConfig,
		RequestTimeout: g.timeout, FailFast: true, SingleConnection: g.isSingleConnection,
	}, err
}

// newClient returns a client whose operations --timeout limits. The caller closes it.
func (g *globals) newClient() (*client.Client, error) {
	config, err := g.getClientConfig()
	if err != nil {
		return nil, err
	}
	return client.New(config)
}

// newOrderedClient is newClient for a command whose unknown write must not overwrite that of the next command.
func (g *globals) newOrderedClient() (*client.Client, error) {
	config, err := g.getClientConfig()
	if err != nil {
		return nil, err
	}
	config.OrdersWrites = !g.isUnordered
	return client.New(config)
}

// withClient returns a RunE that calls run with a new client, and with the first argument or "".
func (g *globals) withClient(
	run func(command *cobra.Command, store *client.Client, argument string) error,
) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, _ []string) error {
		store, err := g.newOrderedClient()
		if err != nil {
			return err
		}
		defer store.Close()
		return run(command, store, command.Flags().Arg(0))
	}
}

// withTimeout returns the context of command, limited by --timeout.
func (g *globals) withTimeout(command *cobra.Command) (context.Context, context.CancelFunc) {
	return context.WithTimeout(command.Context(), g.timeout)
}

// resultPrinter is printResult or printWriteResult.
type resultPrinter func(command *cobra.Command, result any, printText func(io.Writer)) error

// printResult writes result as one line of JSON if --output is json. Otherwise it calls printText.
func (g *globals) printResult(command *cobra.Command, result any, printText func(io.Writer)) error {
	output := &checkedWriter{writer: interruptibleWriter{command}}
	if g.output == outputText {
		printText(output)
		return output.err
	}
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(result)
}

// printWriteResult is printResult for a write that has applied, so its failure must not cause exitNotApplied.
func (g *globals) printWriteResult(command *cobra.Command, result any, printText func(io.Writer)) error {
	defer catchBrokenPipes()()
	if err := g.printResult(command, result, printText); err != nil {
		return withExitStatus(exitUnknown, fmt.Errorf("the request has succeeded, but its result is lost: %w", err))
	}
	return nil
}

// checkedWriter keeps the first error of its writer.
type checkedWriter struct {
	writer io.Writer
	err    error
}

func (w *checkedWriter) Write(data []byte) (count int, _ error) {
	if w.err == nil {
		count, w.err = w.writer.Write(data)
	}
	return count, w.err
}
