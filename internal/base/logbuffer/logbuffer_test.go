package logbuffer

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"
)

func TestBlockedDestinationBlocksNoWriteAndEveryLineIsKeptOrCounted(t *testing.T) {
	const lineCount, lineBytes = 4096, 1024
	reader, destination := io.Pipe()
	w := New(destination)
	for index := range lineCount {
		_, _ = fmt.Fprintf(w, "%0*d\n", lineBytes-1, index)
	}
	go func() {
		w.Close(time.Minute)
		_ = destination.Close()
	}()
	output, err := io.ReadAll(reader)
	if err != nil || len(output) > 2*maxPendingBytes+lineBytes {
		t.Fatalf("read %d bytes with error %v; expected at most two buffers of %d", len(output), err, maxPendingBytes)
	}
	nextIndex := 0
	for line := range strings.Lines(string(output)) {
		var number int
		if _, count, isNotice := strings.Cut(line, "count="); isNotice {
			_, _ = fmt.Sscanf(count, "%d", &number)
			nextIndex += number
		} else if _, _ = fmt.Sscanf(line, "%d", &number); number == nextIndex {
			nextIndex++
		} else {
			t.Fatalf("found line %d; expected line %d", number, nextIndex)
		}
	}
	if nextIndex != lineCount {
		t.Errorf("%d lines were written or counted as dropped; expected %d", nextIndex, lineCount)
	}
}

func TestCloseReturnsWhileTheDestinationIsBlocked(t *testing.T) {
	reader, destination := io.Pipe()
	defer reader.Close()
	w := New(destination)
	_, _ = w.Write([]byte("line\n"))
	w.Close(time.Millisecond)
	select {
	case <-w.stopped:
		t.Error("the writer has stopped, although its line was not read")
	default:
	}
}
