package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/epochkv/epochkv/internal/controller"
	"github.com/epochkv/epochkv/internal/controller/fsm"
	"github.com/epochkv/epochkv/internal/daemon"
	"github.com/epochkv/epochkv/internal/host/reactor"
	"github.com/epochkv/epochkv/internal/limiter"
)

const nodeHelp = `Run a storage node.

The node registers with the controller, which assigns it copies of partitions. SIGINT or SIGTERM hands its partitions
to other nodes before it exits.`

const controllerHelp = `Run one member of the controller.

A member with an empty data directory waits: for 'epochkv bootstrap', which creates a cluster, or for the other members,
from which it recovers an existing one.`

// logFlushTimeout bounds the wait for queued log lines at exit.
const logFlushTimeout = 2 * time.Second

// serverFlags holds the flags that node and controller share.
type serverFlags struct {
	settings  *daemon.Settings
	logLevel  slog.Level
	logFormat string
}

func newNodeCommand(g *globals, start func(daemon.NodeSettings) (*daemon.Daemon, error)) *cobra.Command {
	var settings daemon.NodeSettings
	command := &cobra.Command{
		Use:     "node --id ID --data-dir DIR --controllers ADDRESSES",
		Short:   "Run a storage node, or administer the nodes",
		Long:    nodeHelp,
		Example: "  epochkv node --id n1 --rack r1 --data-dir ./n1 --controllers 127.0.0.1:7406,127.0.0.1:7407,127.0.0.1:7408",
	}
	hostname, _ := os.Hostname() // Without one, placement only considers racks.
	flags := command.Flags()
	flags.StringSliceVar(&settings.Controllers, "controllers", nil, "addresses of the controller members")
	flags.StringVar(&settings.Rack, "rack", "", "failure domain within a zone; a partition's copies go to distinct racks where possible")
	flags.StringVar(&settings.Machine, "machine", hostname, "name of the host; a partition's copies avoid sharing one")
	flags.Var((*byteSize)(&settings.MemoryQuotaBytes), "memory-quota", "memory above which growth is rejected, such as 4GiB (default: 60% of the memory)")
	flags.Var((*byteSize)(&settings.DiskQuotaBytes), "disk-quota", "disk space above which growth is rejected (default: 60% of the file system)")
	addClientLimitFlags(flags, &settings)
	addEtcdFlags(flags, &settings.Etcd)
	flags.IntVar(&settings.Tuning.ShardCount, "shards", daemon.GetDefaultShardCount(),
		"groups of partitions that can run in parallel")
	flags.IntVar(&settings.EventLoopCount, "event-loops", daemon.GetDefaultEventLoopCount(),
		"number of event loops that read clients' connections; 0 gives each connection a goroutine")
	flags.BoolVar(&settings.IsTCPOnly, "tcp-only", false, "open no UDP port, so that each client needs a connection")
	flags.Bool("pin-event-loops", false, "")
	flags.Duration("link-batch-interval", 0, "")
	for _, name := range []string{"pin-event-loops", "link-batch-interval"} {
		_ = flags.MarkDeprecated(name, "it has no effect") // It fails only for an unknown name.
	}
	flags.BoolVar(&settings.AllowsUnorderedWrites, "allow-unordered-writes", false,
		"accept HTTP and gRPC writes without a permit; a delayed or repeated one can then overwrite a later write")
	flags.BoolVar(&settings.UsesReadLeases, "unsafe-read-leases", false,
		"answer reads without asking a replica; stale reads are possible if a node's clock can stop. Set it on all nodes")
	addServerFlags(command, g, &settings.Settings, "127.0.0.1:7400", func() (*daemon.Daemon, error) { return start(settings) })
	command.AddCommand(listNodeAdminCommands(g)...)
	return command
}

func addClientLimitFlags(flags *pflag.FlagSet, settings *daemon.NodeSettings) {
	limits := &settings.ClientLimits
	*limits, settings.MaxUnsentBytes = limits.WithDefaults(), reactor.DefaultMaxUnsentBytes
	flags.IntVar(&limits.RequestCount, "max-client-requests", limits.RequestCount, "requests in flight of one identity; a connection may use half")
	flags.Var((*byteSize)(&limits.Bytes), "max-client-bytes", "size of one identity's writes and responses in flight; a connection may use half")
	flags.IntVar(&limits.WaitingCount, "max-client-waiting", limits.WaitingCount, "waiting watches and locks of one identity; a connection may use half")
	flags.Var((*byteSize)(&settings.MaxUnsentBytes), "max-client-unread", "size of the responses that one identity has not read")
}

func newControllerCommand(g *globals, start func(daemon.ControllerSettings) (*daemon.Daemon, error)) *cobra.Command {
	var settings daemon.ControllerSettings
	var peers string
	command := &cobra.Command{
		Use:     "controller --id ID --data-dir DIR --peers ID=ADDRESS,...",
		Short:   "Run a controller member, or change the controller's members",
		Long:    controllerHelp,
		Example: "  epochkv controller --id c1 --data-dir ./c1 --peers c1=127.0.0.1:7406,c2=127.0.0.1:7407,c3=127.0.0.1:7408",
	}
	command.Flags().StringVar(&peers, "peers", "", "every member, this one included, as ID=host:port,... (default: this member alone)")
	addPolicyFlags(command.Flags(), &settings.Policy)
	addServerFlags(command, g, &settings.Settings, "127.0.0.1:7406", func() (_ *daemon.Daemon, err error) {
		if settings.Peers, err = controller.ParsePeers(peers); err != nil {
			return nil, newUsageError("--peers: %w", err)
		}
		return start(settings)
	})
	command.AddCommand(listControllerAdminCommands(g)...)
	return command
}

func addPolicyFlags(flags *pflag.FlagSet, policy *fsm.Policy) {
	defaults := policy.WithDefaults()
	policy.SplitBytes = defaults.SplitBytes
	flags.Var((*byteSize)(&policy.SplitBytes), "split-size", "size above which a partition is split")
	flags.Float64Var(&policy.BusyRequestRate, "busy-request-rate", defaults.BusyRequestRate,
		"requests a second below which load splits no partition; below 1/50 of it, load moves none from a node")
	flags.DurationVar(&policy.LoadWindow, "load-window", defaults.LoadWindow, "time over which request rates are smoothed")
	flags.DurationVar(&policy.SlowNodeDelay, "slow-node-delay", defaults.SlowNodeDelay,
		"round-trip time to its peers from which a node that is slower than they are hands over its partitions")
}

// addServerFlags binds the shared flags to settings, and makes command run the daemon that start returns.
func addServerFlags(command *cobra.Command, g *globals, settings *daemon.Settings, defaultAddress string, start func() (*daemon.Daemon, error)) {
	shared := &serverFlags{settings: settings}
	flags := command.Flags()
	flags.StringVar(&settings.Name, "id", "", "name of this process, unique in the cluster")
	flags.StringVar(&settings.Zone, "zone", "", "failure domain above racks; each of three zones gets one copy of every partition")
	flags.StringVar(&settings.DataDirectory, "data-dir", "", "data directory; it is created if missing")
	flags.BoolVar(&settings.AllowsVolatileStorage, "unsafe-volatile-storage", false,
		"allow a data directory on tmpfs or ramfs, where a reboot loses every write")
	flags.StringVar(&settings.ListenAddress, "listen", defaultAddress, "address for the native protocol")
	flags.StringVar(&settings.AdvertisedAddress, "advertise", "", "address at which others reach --listen (default: the same)")
	flags.StringVar(&settings.HTTPListenAddress, "http-listen", "", "address for HTTP, and for gRPC on a node (default: none)")
	flags.StringSliceVar(&settings.HTTPHosts, "http-hosts", nil,
		"host names that plaintext HTTP requests may use, beyond IP addresses, localhost and --advertise; * allows all")
	flags.BoolVar(&settings.IsInsecure, "insecure", false, "allow plaintext listeners on addresses other than loopback")
	flags.IntVar(&settings.MaxConnectionCount, "max-connections", 0, "client connections on all ports (default: the open-file limit less 512)")
	flags.IntVar(&settings.MaxClientConnectionCount, "max-client-connections", 0, "connections of one identity (default: 3/4 of --max-connections)")
	settings.MaxBufferedBytes = limiter.DefaultMaxBufferBytes
	flags.Var((*byteSize)(&settings.MaxBufferedBytes), "max-buffered-bytes",
		"size of all partly received requests and unread responses")
	flags.StringVar(&settings.MarkerDirectory, "marker-dir", "", "directory on tmpfs for the restart marker (default: under /dev/shm)")
	flags.StringVar(&settings.DebugListenAddress, "debug-listen", "", "loopback address for pprof (default: none)")
	flags.DurationVar(&settings.ShutdownTimeout, "shutdown-timeout", daemon.DefaultShutdownTimeout, "time limit of the handover at exit")
	flags.TextVar(&shared.logLevel, "log-level", slog.LevelInfo, "lowest `level` to log: debug, info, warn or error")
	flags.StringVar(&shared.logFormat, "log-format", outputText, "log format: text or json")
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error { return shared.run(command, g, start) }
}

func (f *serverFlags) run(command *cobra.Command, g *globals, start func() (*daemon.Daemon, error)) error {
	if size := f.settings.MaxBufferedBytes; size < limiter.MinBufferBytes {
		return newUsageError("--max-buffered-bytes %d: expected at least %d", size, limiter.MinBufferBytes)
	}
	options := &slog.HandlerOptions{Level: f.logLevel}
	var newHandler func(io.Writer) slog.Handler
	switch f.logFormat {
	case outputText:
		newHandler = func(output io.Writer) slog.Handler { return slog.NewTextHandler(output, options) }
	case outputJSON:
		newHandler = func(output io.Writer) slog.Handler { return slog.NewJSONHandler(output, options) }
	default:
		return newUsageError("--log-format %q: expected text or json", f.logFormat)
	}
	if f.settings.EventLoopCount < 0 {
		return newUsageError("--event-loops %d: expected at least 0", f.settings.EventLoopCount)
	}
	// By default, a write to a standard error whose reader has exited would end the process.
	signal.Ignore(syscall.SIGPIPE)
	logger, queue := daemon.NewQueuedLogger(command.ErrOrStderr(), newHandler)
	f.settings.Logger = logger
	err := f.runDaemon(command.Context(), g, start)
	if isFlushed := queue.Flush(logFlushTimeout); !isFlushed && err != nil {
		// Printing err to the blocked output would prevent the exit.
		return withExitStatus(getExitStatus(err), errAlreadyReported)
	}
	return err
}

func (f *serverFlags) runDaemon(ctx context.Context, g *globals, start func() (*daemon.Daemon, error)) error {
	g.tuneGarbageCollector(ctx)
	daemon.ReserveProcessors(f.settings.EventLoopCount)
	if g.tlsDirectory != "" {
		var err error
		if f.settings.Security, err = daemon.LoadSecurity(g.tlsDirectory, f.settings.Logger); err != nil {
			return withExitStatus(exitUsage, err)
		}
	}
	running, err := start()
	if errors.Is(err, daemon.ErrInvalidSettings) {
		return withExitStatus(exitUsage, err)
	}
	if err != nil {
		return err
	}
	return running.Run(ctx)
}

// byteSize is a flag that accepts a number of bytes with an optional unit.
type byteSize int64

func (s *byteSize) String() string { return strconv.FormatInt(int64(*s), 10) }

func (s *byteSize) Type() string { return "size" }

func (s *byteSize) Set(text string) error {
	digits := strings.TrimRight(text, "KMGTiB")
	unit := map[string]int64{
		"": 1, "B": 1, "KB": 1e3, "MB": 1e6, "GB": 1e9, "TB": 1e12, "KiB": 1 << 10, "MiB": 1 << 20, "GiB": 1 << 30, "TiB": 1 << 40,
	}[text[len(digits):]]
	count, err := strconv.ParseInt(digits, 10, 64)
	if err != nil || unit == 0 || count < 0 || count > math.MaxInt64/unit {
		return fmt.Errorf("%q is not a size such as 500MB or 4GiB", text)
	}
	*s = byteSize(count * unit)
	return nil
}
