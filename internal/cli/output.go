package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"golang.org/x/term"

	"github.com/porchester-graph/bulkmover/internal/base/textformat"
)

// printResult prints result as JSON if --json is set, and otherwise what writeText writes.
func (in *invocation) printResult(result any, writeText func(*textTable)) error {
	if in.json {
		encoder := json.NewEncoder(in.stdout)
		encoder.SetEscapeHTML(false)
		encoder.SetIndent("", "  ")
		return encoder.Encode(result)
	}
	table := newTextTable(in.stdout)
	writeText(table)
	return table.flush()
}

// textTable aligns rows in columns, and escapes every cell.
type textTable struct {
	writer *tabwriter.Writer
	err    error // the first failed write
}

func newTextTable(output io.Writer) *textTable {
	return &textTable{writer: tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)}
}

func (t *textTable) addRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = textformat.EscapeText(fmt.Sprint(cell))
	}
	if _, err := fmt.Fprintln(t.writer, strings.Join(texts, "\t")); t.err == nil {
		t.err = err
	}
}

// addLine adds a line that spans all columns.
func (t *textTable) addLine(format string, arguments ...any) {
	t.addRow(fmt.Sprintf(format, arguments...))
}

func (t *textTable) flush() error {
	if t.err != nil {
		return t.err
	}
	return t.writer.Flush()
}

// getTerminalWidth returns the column count of output, or 0 if it is not a terminal.
func getTerminalWidth(output io.Writer) int {
	file, ok := output.(*os.File)
	if !ok || !term.IsTerminal(int(file.Fd())) {
		return 0
	}
	if width, _, err := term.GetSize(int(file.Fd())); err == nil && width > 0 {
		return width
	}
	return 80
}

func formatByteCount(bytes uint64) string { return humanize.Bytes(bytes) }

// mapSlice converts each element. The result is never nil, so its JSON is never null.
func mapSlice[From, To any](elements []From, convert func(From) To) []To {
	converted := make([]To, len(elements))
	for index, element := range elements {
		converted[index] = convert(element)
	}
	return converted
}
