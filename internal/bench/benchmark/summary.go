package benchmark

import (
	"cmp"
	"fmt"
	"math"
	"strings"
)

// formatName returns "run 2", or "run 2 NAME" for a variant.
func (r *RunResult) formatName() string {
	return strings.TrimSpace(fmt.Sprintf("run %d %s", r.Number, r.Variant))
}

// findHighest returns the highest value of the latencies, and whose it is. The value is NaN if none has one.
func (r *RunResult) findHighest(getValue func(LatencyResult) Number) (highest Number, owner string) {
	highest, owner = Number(math.NaN()), "-"
	for _, l := range r.Latencies {
		if value := getValue(l); cmp.Less(highest, value) {
			highest, owner = value, fmt.Sprintf("%s %ss", l.Role, l.Operation)
		}
	}
	return highest, owner
}

// formatSummary returns the run in one line. Each ratio is the worst of both roles and both operations.
func (r *RunResult) formatSummary() string {
	ratio, owner := r.findHighest(func(l LatencyResult) Number { return l.MoveRatio })
	windowRatio, _ := r.findHighest(func(l LatencyResult) Number { return l.WindowRatio })
	noise, _ := r.findHighest(func(l LatencyResult) Number { return max(l.NoiseRatio, 1/l.NoiseRatio) })
	pairedRatio, _ := r.findHighest(func(l LatencyResult) Number {
		if l.Paired == nil {
			return Number(math.NaN())
		}
		return l.Paired.Ratio
	})
	var writeGapMs float64
	for _, move := range r.Moves {
		writeGapMs = max(writeGapMs, move.WriteGapMs)
	}
	_, failureCount := r.CountRequests()
	return fmt.Sprintf("summary of %s: %.1f MB/s, score %.1f, ratio %v (%s), 5 s %v, paired %v, noise %v, "+
		"steal %.0f%%, gap %.0f ms, %d failed, send delay %v ms",
		r.formatName(), r.Rate, r.Score, ratio, owner, windowRatio, pairedRatio, noise,
		r.getStealPercent(), writeGapMs, failureCount, r.SendDelayP99Ms)
}

// addSummaries ends the report.
func (b *textBuilder) addSummaries(r *Report) {
	b.addLine("")
	for _, run := range r.Runs {
		b.addLine("%s", run.formatSummary())
	}
	for _, variant := range r.Config.listVariants() {
		var scores []string
		for _, run := range r.Runs {
			if run.Variant == variant.Name {
				scores = append(scores, fmt.Sprintf("%.1f", run.Score))
			}
		}
		if len(scores) > 0 {
			_, rate := r.computeMedians(variant.Name)
			b.addLine("%s %.1f MB/s; scores of the runs: %s",
				strings.TrimSpace(variant.Name+" median rate"), rate, strings.Join(scores, ", "))
		}
	}
	b.addLine("score %.1f MB/s", r.MedianScore)
}
