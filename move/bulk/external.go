package bulk

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

// A process outside the cluster exchanges a file with a node on a connection that the host opens and authenticates for that
// file. Both ends have a Service, so the grants, the budget and the measurement of the link are those of a move. The
// connection's Close must end its reads and writes. It is called only after a failure.

// SendExternalFile answers one ReceiveExternalFile with the file that openFile finds.
func (s *Service) SendExternalFile(
	ctx context.Context, connection io.ReadWriteCloser, openFile func(*clusterpb.File) (io.ReadCloser, bool),
) error {
	silenceTimer := time.AfterFunc(silenceTimeout, func() { _ = connection.Close() })
	defer silenceTimer.Stop()
	silenceTimer.Stop() // The receiver can wait for memory before its request, and no file is open until then.
	return s.sendFile(ctx, newStream(connection), func(_ context.Context, request *clusterpb.ReadFileRequest) (io.ReadCloser, error) {
		if file, isHeld := openFile(request.File); isHeld {
			return file, nil
		}
		return nil, fmt.Errorf("the sender does not hold the file {%v}", request.File)
	}, func() { silenceTimer.Reset(silenceTimeout) })
}

// ReceiveExternalFile fills the empty content with request.File, and verifies it. request.Holder identifies the sender's link.
// onProgress gets the size of each part that it has added.
func (s *Service) ReceiveExternalFile(
	ctx context.Context, sender io.ReadWriteCloser, request *clusterpb.StageFileRequest, content *move.Buffer, onProgress func(uint64),
) error {
	// An upload has no limit of its own, and must not remove that of its store's downloads.
	limit, endLimit := downloadLimit{limiter: pacing.NewLimiter()}, func() {}
	if request.MaxBytesPerSecond > 0 {
		limit, endLimit = s.rateLimits.beginDownload(request)
	}
	defer endLimit()
	received := s.startReceiving(ctx, request, new(atomic.Uint64), limit, func(d *download, ctx context.Context) error {
		_, err := d.receiveOnConnection(ctx, &connection{stream: newStream(sender), address: request.Holder.Decode()}, false)
		return err
	})
	defer received.Close()
	if _, err := io.Copy(progressWriter{content, onProgress}, received); err != nil {
		return err
	}
	if described := content.DescribeFile(); described.Size != request.File.Size || described.FormatChecksum() != request.File.FormatChecksum() {
		return fmt.Errorf("the received content of file %s does not match its checksum", request.File.FormatChecksum())
	}
	return nil
}

type progressWriter struct {
	output     io.Writer
	onProgress func(uint64)
}

func (w progressWriter) Write(data []byte) (int, error) {
	byteCount, err := w.output.Write(data)
	w.onProgress(uint64(byteCount))
	return byteCount, err
}
