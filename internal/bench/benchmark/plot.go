package benchmark

import (
	"fmt"
	"html"
	"math"
	"strings"
	"time"

	"github.com/porchester-graph/bulkmover/internal/bench/workload"
)

// The plot's geometry, in pixels.
const (
	plotWidth   = 1000
	panelLeft   = 60
	panelWidth  = 770
	panelHeight = 170
	panelStride = 225
	plotMargin  = 60
	tickCount   = 5
)

var seriesColors = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000", "#999999"}

// series holds one value per second of the plot. NaN is a missing value, and +Inf is drawn at the top.
type series struct {
	name   string
	values []float64
}

type plot struct {
	strings.Builder
	// The plot covers the seconds [start, end) from the start of the moves, which last until moveEnd.
	start, end, moveEnd int64
}

// RenderPlot returns an SVG image of the move rates and the foreground p99 of run, second by second.
func (r *Report) RenderPlot(run *RunResult) []byte {
	p := &plot{start: -2 * int64(r.Config.Baseline/time.Second), moveEnd: run.MoveEndSecond - run.MoveStartSecond}
	_, repairEnd := run.getRepairSeconds()
	p.end = max(run.MoveEndSecond, run.EndSecond, repairEnd) - run.MoveStartSecond
	p.addElement(
		`<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="12">`,
		plotWidth, plotMargin+3*panelStride)
	p.addElement(`<rect width="100%%" height="100%%" fill="white"/>`)
	p.addText(panelLeft, 22,
		"start", "black", fmt.Sprintf("Profile %s, shape %s, run %d: %.1f MB/s, score %.1f. The move is shaded.",
			r.Config.Profile, r.Config.Shape, run.Number, run.Rate, run.Score))
	var rates []series
	for _, move := range run.Moves {
		rates = append(rates, p.newSeries(fmt.Sprintf("move %d", move.ID), func(second int64) float64 {
			return (move.interpolateCopiedBytes(float64(second+1)) - move.interpolateCopiedBytes(float64(second))) / 1e6
		}))
	}
	p.addPanel(0, "Move rate (logical MB/s)", rates)
	for i, operation := range []string{operationRead, operationWrite} {
		var latencies []series
		for _, latency := range run.Latencies {
			if latency.Operation == operation {
				latencies = append(latencies, p.newLatencySeries(fmt.Sprintf("group %d %s",
					latency.Group, latency.Role), latency.timeline, run.MoveStartSecond))
			}
		}
		p.addPanel(i+1, fmt.Sprintf("Foreground %s p99 (ms)", operation), latencies)
	}
	p.addText(panelLeft+panelWidth/2, plotMargin+3*panelStride-15, "middle", "black", "Seconds from the move command")
	p.addElement(`</svg>`)
	return []byte(p.String())
}

func (m *MoveResult) interpolateCopiedBytes(seconds float64) float64 {
	if seconds <= 0 {
		return 0
	}
	var previous MoveSample
	for _, sample := range m.Samples {
		if sample.Seconds >= seconds {
			fraction := (seconds - previous.Seconds) / (sample.Seconds - previous.Seconds)
			return float64(previous.CopiedBytes)*(1-fraction) + float64(sample.CopiedBytes)*fraction
		}
		previous = sample
	}
	return float64(previous.CopiedBytes)
}

func (p *plot) newSeries(name string, getValue func(second int64) float64) series {
	s := series{name: name}
	for second := p.start; second < p.end; second++ {
		s.values = append(s.values, getValue(second))
	}
	return s
}

func (p *plot) newLatencySeries(name string, timeline workload.Timeline, origin int64) series {
	return p.newSeries(name, func(second int64) float64 {
		return timeline.SumRange(origin+second, origin+second+1).GetQuantile(0.99)
	})
}

func (p *plot) addElement(format string, arguments ...any) {
	_, _ = fmt.Fprintf(p, format+"\n", arguments...)
}

func (p *plot) addText(x, y float64, anchor, color, text string) {
	p.addElement(`<text x="%.1f" y="%.1f" text-anchor="%s" fill="%s">%s</text>`,
		x, y, anchor, color, html.EscapeString(text))
}

func (p *plot) getX(seconds float64) float64 {
	return panelLeft + panelWidth*(seconds-float64(p.start))/float64(p.end-p.start)
}

// roundStep returns the least of 1, 2 or 5 times a power of ten that is at least minimum.
func roundStep(minimum float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(minimum)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*power >= minimum {
			return factor * power
		}
	}
	return 10 * power
}

func (p *plot) addPanel(index int, title string, allSeries []series) {
	highest := 1.0
	for _, s := range allSeries {
		for _, value := range s.values {
			if value > highest && !math.IsInf(value, 1) {
				highest = value
			}
		}
	}
	step := roundStep(highest / tickCount)
	limit := step * math.Ceil(highest/step)
	top := float64(plotMargin + index*panelStride)
	getY := func(value float64) float64 { return top + panelHeight*(1-min(max(value, 0), limit)/limit) }

	p.addText(panelLeft, top-8, "start", "black", title)
	p.addElement(`<rect x="%.1f" y="%.1f" width="%.1f" height="%d" fill="#eef3f8"/>`,
		p.getX(0), top, p.getX(float64(p.moveEnd))-p.getX(0), panelHeight)
	for value := 0.0; value < limit+step/2; value += step {
		p.addElement(`<path d="M%d %.1fh%d" stroke="#ddd"/>`, panelLeft, getY(value), panelWidth)
		p.addText(panelLeft-6, getY(value)+4, "end", "black", fmt.Sprintf("%.6g", value))
	}
	timeStep := int64(roundStep(max(float64(p.end-p.start)/(2*tickCount), 1)))
	for second := p.start / timeStep * timeStep; second <= p.end; second += timeStep {
		p.addText(p.getX(float64(second)), top+panelHeight+16, "middle", "black", fmt.Sprint(second))
	}
	for i, s := range allSeries {
		color := seriesColors[i%len(seriesColors)]
		var points []string
		for offset, value := range s.values {
			if !math.IsNaN(value) {
				points = append(points,
					fmt.Sprintf("%.1f,%.1f", p.getX(float64(p.start)+float64(offset)+0.5), getY(value)))
			}
		}
		p.addElement(`<polyline points="%s" fill="none" stroke="%s" stroke-width="1.5"/>`,
			strings.Join(points, " "), color)
		p.addText(panelLeft+panelWidth+12, top+12+15*float64(i), "start", color, s.name)
	}
}
