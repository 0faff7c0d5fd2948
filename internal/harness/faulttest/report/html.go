package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"strings"
	"time"
)

//go:embed report.html
var pageTemplate string

// The plot's size in SVG units, and its logarithmic axis of latency.
const (
	plotWidth, plotHeight = 900, 240
	lowestLatency         = 100 * time.Microsecond
	decadeCount           = 6
	maxTickCount          = 12
)

// mark is a labelled position on one axis.
type mark struct {
	Position float64
	Label    string
}

// chart is a Result's time series in SVG units.
type chart struct {
	Median, P99, Longest                      string
	LatencyTicks, TimeTicks, Events, Failures []mark
}

// WriteHTML writes one page without scripts or external resources.
func WriteHTML(output io.Writer, results []*Result) error {
	page, err := template.New("report").Funcs(template.FuncMap{"newChart": newChart}).Parse(pageTemplate)
	if err != nil {
		return err
	}
	return page.Execute(output, results)
}

func newChart(result *Result) chart {
	getX := func(at time.Duration) float64 {
		return math.Round(10*plotWidth*at.Seconds()/result.Duration.Seconds()) / 10
	}
	formatLine := func(getLatency func(Latency) time.Duration) string {
		var points strings.Builder
		for _, interval := range result.Intervals {
			fmt.Fprintf(&points, "%.1f,%.1f ", getX(interval.Start), getY(getLatency(interval.Latency)))
		}
		return points.String()
	}
	c := chart{
		Median:  formatLine(func(l Latency) time.Duration { return l.Median }),
		P99:     formatLine(func(l Latency) time.Duration { return l.P99 }),
		Longest: formatLine(func(l Latency) time.Duration { return l.Longest }),
	}
	for decade, latency := 0, lowestLatency; decade < decadeCount; decade, latency = decade+1, 10*latency {
		c.LatencyTicks = append(c.LatencyTicks, mark{getY(latency), latency.String()})
	}
	step := (result.Duration / maxTickCount).Truncate(time.Second) + time.Second
	for at := time.Duration(0); at < result.Duration; at += step {
		c.TimeTicks = append(c.TimeTicks, mark{getX(at), at.String()})
	}
	for _, event := range result.Events {
		c.Events = append(c.Events, mark{getX(event.At), event.Description})
	}
	for _, interval := range result.Intervals {
		if interval.FailedCount+interval.UnknownCount > 0 {
			c.Failures = append(c.Failures, mark{getX(interval.Start), fmt.Sprintf("%d failed, %d unknown", interval.FailedCount, interval.UnknownCount)})
		}
	}
	return c
}

func getY(latency time.Duration) float64 {
	decades := math.Log10(float64(max(latency, lowestLatency)) / float64(lowestLatency))
	return math.Round(plotHeight * (1 - min(decades/decadeCount, 1)))
}
