package metrics

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/controller"
	"github.com/epochkv/epochkv/internal/controller/fsm"
	"github.com/epochkv/epochkv/internal/daemon/etcdapi"
	"github.com/epochkv/epochkv/internal/latency"
	"github.com/epochkv/epochkv/internal/node"
	"github.com/epochkv/epochkv/internal/wire"
)

func scrape[T any](newHandler func(func() (Sample[T], error)) http.Handler, sample Sample[T], err error) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	newHandler(func() (Sample[T], error) { return sample, err }).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	return response
}

// scrapeAll returns the metrics of a node with TLS and an etcd listener, and of a leader.
func scrapeAll() string {
	zones := []*wire.ZoneStatus{{Name: "z1", LossChecks: []*wire.LossCheck{{Subject: "load"}}}}
	leader := Sample[controller.Stats]{Process: controller.Stats{Control: fsm.Stats{IsLeader: true, Zones: zones}}}
	sample := Sample[node.Stats]{
		CertificateExpiry: time.Now(), GatewayWrites: map[string]uint64{"permit": 0},
		Etcd: &etcdapi.Stats{CallCounts: map[string]uint64{"OK": 0}},
	}
	return scrape(NewNodeHandler, sample, nil).Body.String() + scrape(NewControllerHandler, leader, nil).Body.String()
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile("../../../" + path)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

// findAll returns the first group of each match of pattern, of which there must be one.
func findAll(t *testing.T, pattern, text string) []string {
	t.Helper()
	var groups []string
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		groups = append(groups, match[1])
	}
	if len(groups) == 0 {
		t.Fatalf("no match of %q in %.200q", pattern, text)
	}
	return groups
}

func TestAlertsDashboardAndManualNameOnlyExportedMetrics(t *testing.T) {
	exported := map[string]bool{}
	for _, name := range findAll(t, `(?m)^(?:# TYPE )?(\w+)`, scrapeAll()) {
		exported[name] = true
	}
	for _, path := range []string{"deploy/alerts.yml", "deploy/dashboard.json", "docs/operations/monitoring.md", "docs/operations/runbooks.md", "docs/operations/sizing.md"} {
		for _, name := range findAll(t, `\b((?:epochkv|process|go)_\w+)`, readFile(t, path)) {
			if !exported[name] {
				t.Errorf("%s names %s, which is not exported", path, name)
			}
		}
	}
	if !json.Valid([]byte(readFile(t, "deploy/dashboard.json"))) {
		t.Error("deploy/dashboard.json is not valid JSON")
	}
}

func TestEveryMetricIsDocumented(t *testing.T) {
	manual := readFile(t, "docs/operations/monitoring.md")
	for _, name := range findAll(t, `# TYPE (epochkv_\w+)`, scrapeAll()) {
		if !strings.Contains(manual, "`"+name+"`") {
			t.Errorf("docs/operations/monitoring.md lacks %s", name)
		}
	}
}

func TestEveryAlertHasRunbookAndRuleTest(t *testing.T) {
	rules := readFile(t, "deploy/alerts.yml")
	for _, name := range findAll(t, `alert: (\w+)`, rules) {
		for path, expected := range map[string]string{
			"docs/operations/runbooks.md": "\n## " + name + "\n", "deploy/alerts_test.yml": `"` + name + `"`, "deploy/alerts.yml": "#" + strings.ToLower(name) + "\n",
		} {
			if !strings.Contains(readFile(t, path), expected) {
				t.Errorf("%s lacks %q", path, expected)
			}
		}
	}
}

func TestNodeMetricsHaveTheSampledValues(t *testing.T) {
	var stats node.Stats
	stats.Requests[api.Operation_OPERATION_LEASE_RENEW], stats.Responses[api.Status_STATUS_OVERLOADED] = 7, 3
	stats.WriteLatency = latency.Histogram{Counts: [...]uint64{0: 1, 3: 2, latency.BucketCount: 4}, SumMicroseconds: 40_000_000}
	body := scrape(NewNodeHandler, Sample[node.Stats]{Process: stats}, nil).Body.String()
	for _, line := range []string{
		`requests_total{operation="lease_renew"} 7`,
		`responses_total{status="overloaded"} 3`,
		`request_duration_seconds_bucket{kind="write",le="0.0005"} 1`,
		`request_duration_seconds_bucket{kind="write",le="0.001"} 3`,
		`request_duration_seconds_bucket{kind="write",le="4.096"} 3`,
		`request_duration_seconds_count{kind="write"} 7`,
		`request_duration_seconds_sum{kind="write"} 40`,
		`request_duration_seconds_count{kind="read"} 0`,
	} {
		if !strings.Contains(body, "\n"+namePrefix+line+"\n") {
			t.Errorf("the metrics lack %s", line)
		}
	}
}

func TestUnknownValuesAreAbsent(t *testing.T) {
	response := scrape(NewControllerHandler, Sample[controller.Stats]{}, nil)
	for _, prefix := range []string{"epochkv_cluster_", "epochkv_certificate_"} {
		if response.Code != http.StatusOK || strings.Contains(response.Body.String(), prefix) {
			t.Errorf("a plaintext follower answered %d, expected 200 without %s*:\n%s", response.Code, prefix, response.Body)
		}
	}
}

func TestScrapeOfStoppedProcessFails(t *testing.T) {
	if response := scrape(NewNodeHandler, Sample[node.Stats]{}, errors.New("stopped")); response.Code != http.StatusInternalServerError {
		t.Errorf("status %d, expected 500", response.Code)
	}
}
