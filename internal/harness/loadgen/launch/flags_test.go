package launch

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"

	"github.com/epochkv/epochkv/internal/harness/loadgen"
)

func buildPlan(t *testing.T, line, fileContent string) (Plan, error) {
	t.Helper()
	arguments := strings.Fields(line)
	if fileContent != "" {
		path := filepath.Join(t.TempDir(), "workload.json")
		if err := os.WriteFile(path, []byte(fileContent), 0o600); err != nil {
			t.Fatal(err)
		}
		arguments = append(arguments, "--workload", path)
	}
	set := pflag.NewFlagSet("test", pflag.ContinueOnError)
	flags := AddFlags(set)
	if err := set.Parse(arguments); err != nil {
		t.Fatal(err)
	}
	return flags.BuildPlan()
}

func TestFlagsOverrideTheFileWhichOverridesTheProfile(t *testing.T) {
	plan, err := buildPlan(t, "--rate 7", "\uFEFF{\r\n\"profile\": \"batched\", \"rate\": 5, \"duration\": \"3s\",\r\n\"read_share\": 0.5, \"seed\": 18446744073709551615}\r\n")
	expected := loadgen.NewSettings(loadgen.ProfileBatched, loadgen.DefaultLeaseCount)
	expected.Rate, expected.Duration, expected.ReadShare, expected.Seed = 7, 3*time.Second, 0.5, 1<<64-1
	if err != nil || plan.Settings != expected {
		t.Errorf("settings %+v and error %v, expected %+v", plan.Settings, err, expected)
	}
}

func TestDefaultFleetHasItsDocumentedSize(t *testing.T) {
	plan, err := buildPlan(t, "--rate 520000", "")
	if s := plan.Settings; err != nil || s.WorkerCount != 10_000 || s.SchedulerCount != 100 || s.GetTTL() != 20*time.Second {
		t.Errorf("settings %+v and error %v, expected 10000 workers, 100 schedulers and a TTL of 20 s", s, err)
	}
}

func TestBadSettingsAreNamed(t *testing.T) {
	for _, test := range []struct{ line, file, expected string }{
		{"--profile other", "", `"other"`},
		{"--rate 0", "", "rate 0"},
		{"--rate NaN", "", "rate NaN"},
		{"--leases 0", "", "leases 0"},
		{"--leases 5 --workers 6", "", "workers 6"},
		{"--min-value-bytes 300 --max-value-bytes 200", "", "max-value-bytes 200"},
		{"--ttl 1s", "", "ttl 1s"},
		{"--shard 2/2", "", `"2/2"`},
		{"--shard 0/2", "", "--seed"},
		{"--start-at 5", "", "next 24 hours"},
		{"--profile batched --processes 5", "", "processes 5"},
		{"--workload /absent/file", "", "/absent/file"},
		{"", `{"rte": 5}`, `unknown setting "rte"`},
		{"", `{"history": "x"}`, `unknown setting "history"`},
		{"", `{"duration": 5}`, `"duration" is 5`},
		{"", "{\n\"rate\": 5,\n}", "line 3"},
		{"", `{"rate": 5`, "line 1"},
		{"", `[1]`, "JSON object"},
	} {
		if _, err := buildPlan(t, test.line, test.file); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("flags %q, file %q: error %v, expected it to contain %q", test.line, test.file, err, test.expected)
		}
	}
}
