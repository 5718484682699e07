// Package blocktable reads, merges and writes the data blocks of Pebble's tables directly, for bulk work. Pebble's own
// iterator and writer spend most of their time per record on features that a store does not use.
//
// It supports only what a store writes: sstable.TableFormatPebblev7, the default comparer and key schema, sets and point
// deletions. A reader returns an error for anything else, and its caller then uses Pebble. The tests compare both
// directions with Pebble, so they fail if an upgrade changes the format. See journal/export-speed.md.
package blocktable

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"

	"github.com/cockroachdb/crlib/crbytes"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

const tableFormat = sstable.TableFormatPebblev7

// The columns of a data block.
const (
	keyColumn = iota
	suffixColumn
	trailerColumn
	keyChangeColumn
	valueColumn
	externalValueColumn
	obsoleteColumn
	columnCount
)

const (
	// dataHeaderBytes holds the length of a data block's longest key.
	dataHeaderBytes = 4
	// A footer has the checksum type, two block handles, the attributes, its checksum, the version and the magic number.
	footerBytes, footerAttributesOffset, footerChecksumOffset, footerVersionOffset = 61, 41, 45, 49
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func maskChecksum(checksum uint32) uint32 {
	const rotation, delta = 17, 0xa282ead8
	return bits.RotateLeft32(checksum, rotation) + delta
}

// HasValidChecksum takes a block with its trailer, which ends with the masked CRC-32C of all the bytes before it.
// Pebble's block.ValidateChecksum is not used: after a mismatch it searches for a flipped bit, for 0.1 s of CPU time.
func HasValidChecksum(stored []byte) bool {
	checksumOffset := len(stored) - crc32.Size
	return checksumOffset >= 0 &&
		maskChecksum(crc32.Checksum(stored[:checksumOffset], castagnoliTable)) == binary.LittleEndian.Uint32(stored[checksumOffset:])
}

// footer locates the other parts of a table.
type footer struct {
	metaindex, rootIndex block.Handle
	attributes           sstable.Attributes
}

func (f footer) encode() []byte {
	encoded := make([]byte, footerBytes)
	encoded[0] = byte(block.ChecksumTypeCRC32c)
	f.rootIndex.EncodeVarints(encoded[1+f.metaindex.EncodeVarints(encoded[1:]):])
	binary.LittleEndian.PutUint32(encoded[footerAttributesOffset:], uint32(f.attributes))
	magic, version := tableFormat.AsTuple()
	binary.LittleEndian.PutUint32(encoded[footerVersionOffset:], version)
	copy(encoded[footerBytes-len(magic):], magic)
	checksum := crc32.Update(crc32.Checksum(encoded[:footerChecksumOffset], castagnoliTable), castagnoliTable, encoded[footerVersionOffset:])
	binary.LittleEndian.PutUint32(encoded[footerChecksumOffset:], maskChecksum(checksum))
	return encoded
}

// decodeFooter takes the last footerBytes of a table.
func decodeFooter(encoded []byte) (decoded footer, _ error) {
	handles, handleBytes := encoded[1:footerAttributesOffset], 0
	decoded.metaindex, handleBytes = block.DecodeHandle(handles)
	decoded.rootIndex, _ = block.DecodeHandle(handles[max(handleBytes, 0):])
	decoded.attributes = sstable.Attributes(binary.LittleEndian.Uint32(encoded[footerAttributesOffset:]))
	if string(decoded.encode()) != string(encoded) {
		return footer{}, fmt.Errorf("the footer is damaged, or not in format %s", tableFormat)
	}
	return decoded, nil
}

// decompressBlock verifies stored, which is a block with its trailer. It returns the content in the memory of output, or
// in a larger allocation. Both are aligned as Pebble's decoders require.
func decompressBlock(output, stored []byte) ([]byte, error) {
	if len(stored) < block.TrailerLen || !HasValidChecksum(stored) {
		return output, errors.New("a block does not match its checksum")
	}
	payload := stored[:len(stored)-block.TrailerLen]
	indicator := block.CompressionIndicator(stored[len(payload)])
	sizeBytes, err := block.DecompressedLen(indicator, payload)
	if err != nil {
		return output, err
	}
	if cap(output) < sizeBytes {
		output = crbytes.AllocAligned(sizeBytes + sizeBytes/4)
	}
	return output[:sizeBytes], block.DecompressInto(indicator, payload, output[:sizeBytes])
}
