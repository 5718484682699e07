package staging

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"syscall"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/porchester-graph/bulkmover/move/filesystem"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

const (
	writeBytes = 256 << 10
	// directAlignment applies to the address, offset and length of a direct write.
	directAlignment = 4096
)

type writeBuffer [writeBytes]byte

var bufferPool = sync.Pool{New: func() any {
	memory := make([]byte, writeBytes+directAlignment)
	padding := -uintptr(unsafe.Pointer(&memory[0])) % directAlignment
	return (*writeBuffer)(memory[padding:])
}}

// writeContent downloads the file id into output, verifies it and syncs it.
func (a *Area) writeContent(
	ctx context.Context, output filesystem.File, id fileID, open func() (io.ReadCloser, error), pacer pacing.Pacer,
) error {
	// Preallocation is optional, but it detects a full disk before any byte is transferred.
	if err := preallocateFile(output, id.size); errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("preallocate %d bytes: %w", id.size, err)
	}
	input, err := open()
	if err != nil {
		return err
	}
	writer := blockWriter{
		file: output, runWrite: a.runWrite, isDirect: !a.usesBufferedWrites && enableDirectWrites(output, id.size),
	}
	err = writer.copyContent(ctx, input, id, pacer)
	_ = input.Close() // the checksum decides whether the content is complete
	if err != nil {
		return err
	}
	if err := output.Sync(); err != nil {
		return fmt.Errorf("sync: %w", err)
	}
	return nil
}

type blockWriter struct {
	file     filesystem.File
	runWrite WriteQueue
	// isDirect is whether the file started with direct I/O.
	isDirect bool
}

// copyContent has one write in progress at a time; the files of a window provide the disk's queue depth.
func (w blockWriter) copyContent(ctx context.Context, input io.Reader, id fileID, pacer pacing.Pacer) error {
	buffer, hasher := bufferPool.Get().(*writeBuffer), xxh3.New()
	defer bufferPool.Put(buffer)
	for offset := uint64(0); offset < id.size; {
		data := buffer[:min(uint64(pacing.SelectWriteBytes(pacer, writeBytes)), id.size-offset)]
		if err := readBlock(ctx, input, data, pacer); err != nil {
			return fmt.Errorf("read at offset %d of %d bytes: %w", offset, id.size, err)
		}
		_, _ = hasher.Write(data) // never fails
		write := w.writeBlock
		if w.isDirect && len(data)%directAlignment != 0 {
			write = w.writeUnalignedBlock
		}
		if err := w.runWrite(ctx, func() error { return write(data, offset) }); err != nil {
			return err
		}
		offset += uint64(len(data))
	}
	if excessBytes, _ := io.ReadFull(input, make([]byte, 1)); excessBytes > 0 {
		return fmt.Errorf("%w: source has more than %d bytes", ErrDamaged, id.size)
	}
	return id.checkChecksum(hasher)
}

// readBlock fills data and waits until pacer admits its write.
func readBlock(ctx context.Context, input io.Reader, data []byte, pacer pacing.Pacer) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if _, err := io.ReadFull(input, data); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: %w", ErrDamaged, io.ErrUnexpectedEOF)
	} else if err != nil {
		return err
	}
	return pacer.Wait(ctx, len(data))
}

func (w blockWriter) writeUnalignedBlock(data []byte, offset uint64) error {
	alignedBytes := len(data) - len(data)%directAlignment
	if err := w.writeBlock(data[:alignedBytes], offset); err != nil {
		return err
	}
	if err := disableDirectWrites(w.file); err != nil {
		return err
	}
	return w.writeBlock(data[alignedBytes:], offset+uint64(alignedBytes))
}

func (w blockWriter) writeBlock(data []byte, offset uint64) error {
	_, err := w.file.WriteAt(data, int64(offset))
	// Some file systems accept O_DIRECT and then refuse the write, or need a larger alignment.
	if w.isDirect && errors.Is(err, syscall.EINVAL) && disableDirectWrites(w.file) == nil {
		_, err = w.file.WriteAt(data, int64(offset))
	}
	if err != nil {
		return fmt.Errorf("write %d bytes at offset %d: %w", len(data), offset, err)
	}
	return nil
}
