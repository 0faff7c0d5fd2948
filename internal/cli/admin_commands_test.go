package cli_test

import (
	"context"
	"encoding/json"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/epochkv/epochkv/epochkvtest"
	"github.com/epochkv/epochkv/internal/cli"
)

type partitionOutput struct {
	Partition, Epoch, Owner string
	Members                 []string
}

func newShellWithSpareNode(t *testing.T) *shell {
	t.Parallel()
	cluster := epochkvtest.StartWithOptions(t, epochkvtest.Options{NodeCount: 4})
	return &shell{cluster, t, map[string]string{"EPOCHKV_ENDPOINTS": strings.Join(cluster.ListEndpoints(), ",")}}
}

// decodeOutput decodes the JSON line that ends a successful command's output, after its progress.
func decodeOutput[T any](s *shell, arguments ...string) (result T) {
	s.t.Helper()
	lines := strings.Split(strings.TrimSpace(s.run(0, "", append(arguments, "--output", "json")...)), "\n")
	if err := json.Unmarshal([]byte(lines[len(lines)-1]), &result); err != nil {
		s.t.Fatalf("%q: %v", arguments, err)
	}
	return result
}

func TestKeySurvivesMoveSplitAndRemoval(t *testing.T) {
	s := newShellWithSpareNode(t)
	s.run(0, "", "put", "key", "value")
	located := decodeOutput[partitionOutput](s, "partition", "locate", "key")
	spare := slices.DeleteFunc(s.ListNodes(), func(node string) bool { return slices.Contains(located.Members, node) })[0]
	moved := decodeOutput[partitionOutput](s, "partition", "move", located.Partition, "--to", spare)
	if moved.Owner != spare || moved.Epoch == located.Epoch || len(moved.Members) != 3 {
		t.Fatalf("%+v after the move of %+v, expected owner %s in a new epoch", moved, located, spare)
	}
	s.run(0, "", "partition", "split", located.Partition)
	for _, verb := range []string{"drain", "undrain", "drain"} {
		s.run(0, "", "node", verb, spare)
	}
	s.KillNode(spare)
	s.run(0, "", "node", "remove", spare)
	partitions := decodeOutput[[]partitionOutput](s, "partition", "list")
	if len(partitions) != 5 || slices.ContainsFunc(partitions, func(p partitionOutput) bool { return slices.Contains(p.Members, spare) }) {
		t.Errorf("partitions %+v, expected five without %s", partitions, spare)
	}
	if nodes := decodeOutput[[]map[string]any](s, "node", "list"); len(nodes) != 3 {
		t.Errorf("nodes %v, expected three", nodes)
	}
	expectText(t, strings.TrimSpace(s.run(0, "", "get", "key")), "value")
}

func TestAdministrativeCommandsExplainRejections(t *testing.T) {
	s := newShell(t)
	status := decodeOutput[map[string]any](s, "status")
	if status["healthy"] != true || status["controller_leader"] == "" {
		t.Errorf("status %v, expected a healthy cluster with a leader", status)
	}
	for _, test := range []struct {
		line   string
		status int
		reason string
	}{
		{"partition move x --to n1", 2, `partition ID "x"`},
		{"partition move 4", 2, "--to is missing"},
		{"partition move 4 --to n9", 1, `"n9" is not registered`},
		{"partition split 3", 1, "does not exist"},
		{"partition accept-loss 4 --lease-delay 0", 1, "needs no accept-loss"},
		{"node drain n1", 1, "2 nodes would remain"},
		{"node remove n1 --lost", 1, "is up"},
		{"node remove n1 --force", 2, "--force needs --lost"},
	} {
		if output := s.run(test.status, "", strings.Fields(test.line)...); !strings.Contains(output, test.reason) {
			t.Errorf("%s: output %q, expected it to contain %q", test.line, output, test.reason)
		}
	}
}

// cancelingWriter cancels a command at its first output.
type cancelingWriter context.CancelFunc

func (w cancelingWriter) Write(data []byte) (int, error) {
	w()
	return len(data), nil
}

func TestInterruptedChangeHasAnUnknownOutcome(t *testing.T) {
	s := newShellWithSpareNode(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if status := cli.Run(ctx, []string{"node", "drain", "n1"}, s.lookupEnv, nil, io.Discard, cancelingWriter(cancel)); status != 5 {
		t.Errorf("node drain, interrupted at its first progress: exit status %d, expected 5", status)
	}
}
