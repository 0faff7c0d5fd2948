package launch

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/daemon/metrics"
	"github.com/epochkv/epochkv/internal/harness/loadgen"
	"github.com/epochkv/epochkv/internal/latency"
	"github.com/epochkv/epochkv/internal/node"
)

// serveMetrics returns the URL of a node that adds duration to each of its stages before each scrape.
func serveMetrics(t *testing.T, duration time.Duration) string {
	var stats node.Stats
	stats.ReadLatency.Add(time.Minute) // It precedes the run.
	server := httptest.NewServer(metrics.NewNodeHandler(func() (metrics.Sample[node.Stats], error) {
		for _, stage := range []interface{ Add(time.Duration) }{
			&stats.QueueDelay, &stats.ReadLatency, &stats.WriteLatency, &stats.LogWriteLatency, &stats.PeerRoundTrip,
			&latency.LinkSend, &latency.Response,
		} {
			stage.Add(duration)
		}
		return metrics.Sample[node.Stats]{Process: stats}, nil
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestObserverReportsTheStagesOfTheNodesThatAnswer(t *testing.T) {
	failing := httptest.NewServer(http.NotFoundHandler())
	defer failing.Close()
	target := Target{
		MetricsURLs:   []string{serveMetrics(t, 250*time.Millisecond), serveMetrics(t, 750*time.Millisecond), failing.URL},
		MetricsClient: failing.Client(),
	}
	measurement, log := loadgen.Measurement{Stages: loadgen.Stages{}}, &strings.Builder{}
	startObserver(t.Context(), &Plan{}, &target, time.Now()).addTo(&measurement, log)

	for _, name := range stagesBySeries {
		stage := measurement.Stages[name]
		count, mean := stage.Durations.GetCount(), stage.Durations.GetMean()
		if count == 0 || stage.MaxMean < mean {
			t.Errorf("%s: %d samples with a mean of %v, and a highest mean of %v", name, count, mean, stage.MaxMean)
		}
	}
	reads := measurement.Stages[loadgen.StageConfirmation]
	if mean := reads.Durations.GetMean(); mean != 500*time.Millisecond || reads.MaxMean != 750*time.Millisecond {
		t.Errorf("confirmation: mean %v and highest mean %v, expected 500ms and 750ms", mean, reads.MaxMean)
	}
	if !strings.Contains(log.String(), "no stages from 1 of 3 nodes") {
		t.Errorf("log %q does not name the failed node", log)
	}
}
