package launch

import (
	"context"
	"net/http"
	"time"

	dto "github.com/prometheus/client_model/go"

	"github.com/epochkv/epochkv/internal/harness/loadgen"
	"github.com/epochkv/epochkv/internal/harness/scrape"
	"github.com/epochkv/epochkv/internal/latency"
)

// stagesBySeries is keyed by a histogram's name, and the value of its label if it has one.
var stagesBySeries = map[[2]string]string{
	{"epochkv_queue_delay_seconds"}:               loadgen.StageNodeInput,
	{"epochkv_request_duration_seconds", "read"}:  loadgen.StageConfirmation,
	{"epochkv_request_duration_seconds", "write"}: loadgen.StageCommit,
	{"epochkv_response_delay_seconds"}:            loadgen.StageResponse,
	{"epochkv_peer_round_trip_seconds"}:           loadgen.StagePeerRoundTrip,
	{"epochkv_link_send_delay_seconds"}:           loadgen.StageLinkSend,
	{"epochkv_log_write_duration_seconds"}:        loadgen.StageLogWrite,
}

func readNodeStages(ctx context.Context, client *http.Client, url string) (loadgen.StageTotals, error) {
	families, err := scrape.ReadFamilies(ctx, client, url)
	totals := loadgen.StageTotals{}
	for name, family := range families {
		for _, metric := range family.Metric {
			series := [2]string{name}
			if len(metric.Label) > 0 {
				series[1] = metric.Label[0].GetValue()
			}
			if stage, isStage := stagesBySeries[series]; isStage {
				totals[stage] = convertHistogram(metric.GetHistogram())
			}
		}
	}
	return totals, err
}

func convertHistogram(exported *dto.Histogram) latency.Histogram {
	converted := latency.Histogram{SumMicroseconds: uint64(exported.GetSampleSum() / time.Microsecond.Seconds())}
	buckets := exported.GetBucket()
	var lowerCount uint64
	for index, bucket := range buckets[:min(len(buckets), latency.BucketCount)] {
		converted.Counts[index], lowerCount = bucket.GetCumulativeCount()-lowerCount, bucket.GetCumulativeCount()
	}
	converted.Counts[latency.BucketCount] = exported.GetSampleCount() - lowerCount
	return converted
}
