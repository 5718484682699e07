package cli

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
)

// maxAtomicWriteBytes is Linux's PIPE_BUF: a signal cannot cut a write of that size to a pipe short.
const maxAtomicWriteBytes = 4096

// exportOutput keeps an export's output from ending with a whole record until finishExport has succeeded. An import of it
// therefore fails even if the export is killed. A pipeline's exit code is only that of its last command.
type exportOutput struct {
	output io.Writer
	// withheld is the end of the latest record.
	withheld []byte
}

func (o *exportOutput) Write(lines []byte) (int, error) {
	buffer := append(o.withheld, lines...) //nolint:gocritic // The rest of buffer is assigned to withheld below.
	remaining := buffer
	for {
		part := remaining[:min(len(remaining), maxAtomicWriteBytes)]
		part = bytes.TrimSuffix(bytes.TrimSuffix(part, []byte("\n")), []byte("}"))
		if len(part) == 0 {
			o.withheld = buffer[:copy(buffer, remaining)]
			return len(lines), nil
		}
		if _, err := o.output.Write(part); err != nil {
			o.withheld = nil
			return 0, err
		}
		remaining = remaining[len(part):]
	}
}

// finishExport completes the last record, and returns exportErr. Unless that is nil, it adds a line that is no record.
func (o *exportOutput) finishExport(exportErr error) error {
	if exportErr != nil {
		o.withheld = fmt.Appendln(o.withheld, `{"incomplete_export": "the command that wrote these lines failed"}`)
	}
	if _, err := o.output.Write(o.withheld); err != nil {
		return cmp.Or(exportErr, fmt.Errorf("write the export: %w", err))
	}
	return exportErr
}
