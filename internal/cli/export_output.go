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
		part := trimRecordEnd(remaining[:min(len(remaining), maxAtomicWriteBytes)])
		if len(part) == 0 {
			o.withheld = buffer[:copy(buffer, remaining)]
			return len(lines), nil
		}
		if byteCount, err := o.output.Write(part); err != nil {
			o.withheld = nil
			o.removeLastBytes(byteCount - len(trimRecordEnd(part[:byteCount])))
			return 0, err
		}
		remaining = remaining[len(part):]
	}
}

func trimRecordEnd(lines []byte) []byte {
	return bytes.TrimSuffix(bytes.TrimSuffix(lines, []byte("\n")), []byte("}"))
}

// removeLastBytes shortens a regular file, whose write a full disk can cut anywhere. It ignores any other output.
func (o *exportOutput) removeLastBytes(byteCount int) {
	if file, canTruncate := o.output.(interface {
		io.Seeker
		Truncate(sizeBytes int64) error
	}); canTruncate && byteCount > 0 {
		if offset, err := file.Seek(-int64(byteCount), io.SeekCurrent); err == nil {
			_ = file.Truncate(offset) // The export has already failed.
		}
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
