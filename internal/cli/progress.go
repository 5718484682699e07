package cli

import (
	"fmt"
	"io"
	"strings"
	"time"
)

const (
	terminalProgressInterval = 100 * time.Millisecond
	plainProgressInterval    = 2 * time.Second
	progressBarWidth         = 20
	eraseLineSequence        = "\r\x1b[K"
)

// progressPrinter redraws one line on a terminal, and prints periodic lines on any other output.
type progressPrinter struct {
	output     io.Writer
	isTerminal bool
	phase      string
	printedAt  time.Time
}

func newProgressPrinter(output io.Writer) *progressPrinter {
	return &progressPrinter{output: output, isTerminal: getTerminalWidth(output) > 0, printedAt: time.Now()}
}

// update prints line if phase has changed, or if the previous line is old enough.
func (p *progressPrinter) update(phase, line string) {
	interval := plainProgressInterval
	if p.isTerminal {
		interval = terminalProgressInterval
	}
	if phase == p.phase && time.Since(p.printedAt) < interval {
		return
	}
	p.phase, p.printedAt = phase, time.Now()
	if p.isTerminal {
		// A line that wraps could not be erased.
		fmt.Fprintf(p.output, "%s%.*s", eraseLineSequence, getTerminalWidth(p.output)-1, line)
	} else {
		fmt.Fprintln(p.output, line)
	}
}

// clear erases the line on a terminal.
func (p *progressPrinter) clear() {
	if p.isTerminal {
		fmt.Fprint(p.output, eraseLineSequence)
	}
}

// formatProgressBar draws fraction, which is in [0, 1].
func formatProgressBar(fraction float64) string {
	filled := int(fraction * progressBarWidth)
	return "[" + strings.Repeat("=", filled) + strings.Repeat(" ", progressBarWidth-filled) + "]"
}
