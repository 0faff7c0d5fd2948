package conformance

import (
	"flag"
	"fmt"
	"os"
	"sync"
	"testing"

	"github.com/epochkv/epochkv/internal/cli/clitest"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
)

var (
	adapterFlag     = flag.String("adapter", "", "shell `command` that starts the adapter of the client to test (default: the Go client's)")
	concurrencyFlag = flag.Int("concurrency", 4, "number of cases that run at once, each with its own cluster and adapter")
)

// goAdapterArgument makes the test binary run as the Go client's adapter. The name of a defect may follow it.
const goAdapterArgument = "go-adapter"

func TestMain(m *testing.M) {
	if len(os.Args) == 3 && os.Args[1] == goAdapterArgument {
		serveGoAdapter(defects[os.Args[2]])
		return
	}
	clitest.Main(m)
}

func getGoAdapterCommand(t *testing.T, defectName string) string {
	executable, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	return fmt.Sprintf("'%s' %s '%s'", executable, goAdapterArgument, defectName)
}

type testCase struct {
	name   string
	run    func(*run)
	layout localcluster.Layout
	// isShort includes the case under -short.
	isShort bool
}

var (
	// The number of partitions is no power of two, so that a client cannot route by a shift.
	plainLayout = localcluster.Layout{ControllerCount: 1, NodeCount: 3, RackCount: 3, PartitionCount: 6}
	tlsLayout   = localcluster.Layout{ControllerCount: 1, NodeCount: 3, RackCount: 3, PartitionCount: 6, UsesTLS: true}
	zoneLayout  = localcluster.Layout{ControllerCount: 3, NodeCount: 6, RackCount: 6, PartitionCount: 12, ZoneCount: 3}
)

// The longest cases come first.
var testCases = []testCase{
	{name: "lost-attachment", run: runLostAttachment, layout: plainLayout},
	{name: "short-ttl", run: runShortTTL, layout: plainLayout},
	{name: "reconnect", run: runReconnect, layout: plainLayout},
	{name: "isolation", run: runIsolation, layout: zoneLayout},
	{name: "lost-renewal", run: runLostRenewal, layout: plainLayout},
	{name: "certificate-renewal", run: runCertificateRenewal, layout: tlsLayout},
	{name: "deadline", run: runDeadline, layout: plainLayout},
	{name: "zone-loss", run: runZoneLoss, layout: zoneLayout},
	{name: "paused-owner", run: runPausedOwner, layout: plainLayout},
	{name: "cut-owner", run: runCutOwner, layout: plainLayout},
	{name: "killed-owner", run: runKilledOwner, layout: plainLayout},
	{name: "splits", run: runSplits, layout: plainLayout, isShort: true},
	{name: "foreign-cluster", run: runForeignCluster, layout: plainLayout},
	{name: "locks", run: runLocks, layout: plainLayout},
	{name: "sessions", run: runSessions, layout: plainLayout},
	{name: "failed-release", run: runFailedRelease, layout: plainLayout},
	{name: "unknown-write", run: runUnknownWrite, layout: plainLayout},
	{name: "window", run: runWindow, layout: plainLayout},
	{name: "overload", run: runOverload, layout: plainLayout},
	{name: "retry-budget", run: runRetryBudget, layout: plainLayout},
	{name: "lost-reply", run: runLostReply, layout: plainLayout, isShort: true},
	{name: "paused-client", run: runPausedClient, layout: plainLayout},
	{name: "handoff", run: runHandoff, layout: plainLayout},
	{name: "shared-locks", run: runSharedLocks, layout: plainLayout},
	{name: "keys", run: runKeys, layout: plainLayout, isShort: true},
}

// runSubtests runs -concurrency subtests at once. They mostly wait, so the number of cores, which limits t.Parallel, does not suit.
func runSubtests(t *testing.T, names []string, test func(t *testing.T, index int)) {
	var subtests sync.WaitGroup
	slots := make(chan struct{}, max(1, *concurrencyFlag))
	for index, name := range names {
		slots <- struct{}{}
		subtests.Go(func() {
			defer func() { <-slots }()
			t.Run(name, func(t *testing.T) { test(t, index) })
		})
	}
	subtests.Wait()
}

func listCaseNames() (names []string) {
	for _, c := range testCases {
		names = append(names, c.name)
	}
	return names
}

func TestClient(t *testing.T) {
	adapterCommand := *adapterFlag
	if adapterCommand == "" {
		adapterCommand = getGoAdapterCommand(t, "")
	}
	runSubtests(t, listCaseNames(), func(t *testing.T, index int) {
		if testing.Short() && !testCases[index].isShort {
			t.Skip("-short excludes this case")
		}
		if err := runCase(t, testCases[index], adapterCommand); err != nil {
			t.Fatal(err)
		}
	})
}
