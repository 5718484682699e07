package webui

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/textformat"
)

// The plot area within the viewBox of page.html.
const (
	plotWidth, plotHeight = 900, 220
	tickCount             = 4
	minSpanMs             = 60_000
)

// chart is the SVG geometry of a group's move rate (left axis) and p99 (right axis) over time.
type chart struct {
	// The rates are stacked areas: TotalRatePath lies behind IncomingRatePath.
	IncomingRatePath, TotalRatePath string
	ReadPath, WritePath             string
	Ticks                           []tick
	// ClippedLatencyMs is the highest p99 if that is above the axis, and otherwise 0.
	ClippedLatencyMs float64
}

// tick is one step along each of the three axes.
type tick struct {
	X, Y                int
	Time, Rate, Latency string
}

// newChart returns nil if there are too few samples to draw.
func newChart(samples []*bulkmoverpb.LoadSample) *chart {
	if len(samples) < 2 {
		return nil
	}
	// The initial values keep the noise of an idle group from filling the plot.
	maxRate, latencies := 1e6, []float64{1}
	for _, sample := range samples {
		maxRate = max(maxRate, float64(getTotalRate(sample)))
		if latency := max(sample.ReadP99Ms, sample.WriteP99Ms); latency > 0 {
			latencies = append(latencies, float64(latency))
		}
	}
	// A few spikes are clipped, since they would flatten the rest of the lines.
	slices.Sort(latencies)
	highestLatency := latencies[len(latencies)-1]
	maxRate, maxLatency :=
		roundAxisLimit(maxRate), roundAxisLimit(min(highestLatency, 3*latencies[len(latencies)*9/10]))
	endUnixMs := samples[len(samples)-1].UnixMs
	spanMs := max(endUnixMs-samples[0].UnixMs, minSpanMs)
	getX := func(sample *bulkmoverpb.LoadSample) float64 {
		return plotWidth * (1 - float64(endUnixMs-sample.UnixMs)/float64(spanMs))
	}
	drawArea := func(getRate func(*bulkmoverpb.LoadSample) float32) string {
		var path strings.Builder
		fmt.Fprintf(&path, "M%.1f %d", getX(samples[0]), plotHeight)
		for _, sample := range samples {
			fmt.Fprintf(&path, "L%.1f %.1f", getX(sample), plotHeight*(1-float64(getRate(sample))/maxRate))
		}
		return fmt.Sprintf("%sV%dZ", &path, plotHeight)
	}
	// A latency of 0 was not measured, so it is a gap in the line. A lone sample is a dot.
	drawLine := func(getLatency func(*bulkmoverpb.LoadSample) float32) string {
		var path strings.Builder
		command := 'M'
		for _, sample := range samples {
			if getLatency(sample) == 0 {
				command = 'M'
				continue
			}
			fmt.Fprintf(&path, "%c%.1f %.1fh0",
				command, getX(sample), plotHeight*max(0, 1-float64(getLatency(sample))/maxLatency))
			command = 'L'
		}
		return path.String()
	}
	c := &chart{
		IncomingRatePath: drawArea((*bulkmoverpb.LoadSample).GetIncomingRate), TotalRatePath: drawArea(getTotalRate),
		ReadPath:  drawLine((*bulkmoverpb.LoadSample).GetReadP99Ms),
		WritePath: drawLine((*bulkmoverpb.LoadSample).GetWriteP99Ms),
	}
	if highestLatency > maxLatency {
		c.ClippedLatencyMs = highestLatency
	}
	for index := range tickCount + 1 {
		fraction := float64(index) / tickCount
		c.Ticks = append(c.Ticks, tick{
			X: plotWidth * index / tickCount, Y: plotHeight - plotHeight*index/tickCount,
			Time: time.UnixMilli(endUnixMs - int64((1-fraction)*float64(spanMs))).UTC().Format(time.TimeOnly),
			Rate: textformat.FormatByteRate(fraction * maxRate), Latency: fmt.Sprintf("%.5g ms", fraction*maxLatency),
		})
	}
	return c
}

func getTotalRate(sample *bulkmoverpb.LoadSample) float32 {
	return sample.IncomingRate + sample.OutgoingRate
}

// roundAxisLimit returns the lowest limit above value whose ticks are round numbers.
func roundAxisLimit(value float64) float64 {
	magnitude := math.Pow(10, math.Floor(math.Log10(value)))
	for _, factor := range []float64{1.2, 2, 4, 6, 8, 10} {
		if factor*magnitude > value {
			return factor * magnitude
		}
	}
	return value
}
