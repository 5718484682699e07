package raftlog

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"

	"github.com/zeebo/xxh3"
)

// A record is a header and a payload. The header's fields are little-endian:
//
//	[0:2]   recordMagic
//	[2]     kind
//	[3]     1 if the record is the last of its batch, else 0
//	[4:8]   payload size
//	[8:12]  record offset minus the synced offset at encoding time; MaxUint32 if that overflows
//	[12:16] CRC-32C of the payload
//	[16:24] XXH3 of [0:16], seeded with the log's seed plus the record offset
//
// Offsets only rise, so no old record in a recycled segment is valid at its new offset.
const (
	headerBytes     = 24
	recordMagic     = "\xb7\x9e"
	maxPayloadBytes = 1 << 30
)

type recordKind byte

const (
	kindEntry     recordKind = 1 // raftpb.Entry
	kindHardState recordKind = 2 // raftpb.HardState
	kindMetadata  recordKind = 3 // the argument of SetMetadata
	kindClose     recordKind = 4 // ignored by a replay; zeros for padding, or the payload of newEndRecord
)

var (
	errInvalidRecord = errors.New("invalid record")
	crcTable         = crc32.MakeTable(crc32.Castagnoli)
)

type recordHeader struct {
	kind         recordKind
	endsBatch    bool
	payloadBytes int
	// syncedOffset is a stream offset that was durable before this record was written.
	syncedOffset    uint64
	payloadChecksum uint32
}

// sealRecord fills in the header of record, whose payload is already at record[headerBytes:].
func sealRecord(record []byte, seed, offset, syncedOffset uint64, kind recordKind, endsBatch bool) {
	payload := record[headerBytes:]
	copy(record, recordMagic)
	record[2], record[3] = byte(kind), 0
	if endsBatch {
		record[3] = 1
	}
	binary.LittleEndian.PutUint32(record[4:], uint32(len(payload)))
	binary.LittleEndian.PutUint32(record[8:], uint32(min(offset-syncedOffset, math.MaxUint32)))
	binary.LittleEndian.PutUint32(record[12:], crc32.Checksum(payload, crcTable))
	binary.LittleEndian.PutUint64(record[16:], xxh3.HashSeed(record[:16], seed+offset))
}

// decodeHeader reports whether data starts with a header that was sealed for seed and offset.
func decodeHeader(data []byte, seed, offset uint64) (recordHeader, bool) {
	if len(data) < headerBytes || string(data[:2]) != recordMagic ||
		binary.LittleEndian.Uint64(data[16:]) != xxh3.HashSeed(data[:16], seed+offset) {
		return recordHeader{}, false
	}
	header := recordHeader{
		kind:            recordKind(data[2]),
		endsBatch:       data[3] == 1,
		payloadBytes:    int(binary.LittleEndian.Uint32(data[4:])),
		payloadChecksum: binary.LittleEndian.Uint32(data[12:]),
	}
	if distance := uint64(binary.LittleEndian.Uint32(data[8:])); distance < math.MaxUint32 && distance <= offset {
		header.syncedOffset = offset - distance
	}
	return header, header.payloadBytes <= maxPayloadBytes
}

func (h recordHeader) matchesPayload(payload []byte) bool {
	return crc32.Checksum(payload, crcTable) == h.payloadChecksum
}

// decodeRecord returns the record at the start of data, or errInvalidRecord.
func decodeRecord(data []byte, seed, offset uint64) (recordHeader, []byte, error) {
	header, isValid := decodeHeader(data, seed, offset)
	if !isValid || header.payloadBytes > len(data)-headerBytes {
		return recordHeader{}, nil, errInvalidRecord
	}
	payload := data[headerBytes : headerBytes+header.payloadBytes]
	if !header.matchesPayload(payload) {
		return recordHeader{}, nil, errInvalidRecord
	}
	return header, payload, nil
}

// endRecordBytes is the size of the index after the log's last entry, and of that entry's term, both little-endian.
const endRecordBytes = 16

// newEndRecord returns a record that states where the log ends. Every batch has one or an entry, so any batch after a
// gap tells which entries the gap held.
func newEndRecord(lastIndex, lastTerm uint64) record {
	data := binary.LittleEndian.AppendUint64(make([]byte, 0, endRecordBytes), lastIndex+1)
	return record{kind: kindClose, data: binary.LittleEndian.AppendUint64(data, lastTerm)}
}
