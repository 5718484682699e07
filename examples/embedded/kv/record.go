package kv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
)

// The limits of one write.
const (
	MaxKeyBytes     = 1 << 10
	MaxWriteBytes   = 1 << 20
	MaxWriteRecords = 256
	// MaxValueBytes is the most that Badger stores in a table.
	MaxValueBytes = 1<<20 - 1
)

// WriteEntryTag is the first byte of a log entry that holds a Write.
const WriteEntryTag = 1

var partitionPattern = regexp.MustCompile(`^[a-z0-9-]{1,63}$`)

// Record is a key with its value, or the deletion of a key.
type Record struct {
	Key, Value []byte
	IsDeleted  bool
}

// AppendRecord appends the encoding of record: the key's length, 0 for a deletion or else the value's length plus
// one, the key and the value. The lengths are varints.
func AppendRecord(encoded []byte, record Record) []byte {
	encoded = binary.AppendUvarint(encoded, uint64(len(record.Key)))
	if record.IsDeleted {
		return append(append(encoded, 0), record.Key...)
	}
	encoded = binary.AppendUvarint(encoded, uint64(len(record.Value))+1)
	return append(append(encoded, record.Key...), record.Value...)
}

// DecodeRecords is the inverse of repeated calls of AppendRecord. The records share the memory of encoded.
func DecodeRecords(encoded []byte) ([]Record, error) {
	var records []Record
	for len(encoded) > 0 {
		var lengths [2]uint64
		for position := range lengths {
			length, width := binary.Uvarint(encoded)
			if width <= 0 {
				return nil, fmt.Errorf("record %d has a malformed length", len(records))
			}
			lengths[position], encoded = length, encoded[width:]
		}
		keyBytes, valueBytes := lengths[0], max(lengths[1], 1)-1
		if keyBytes > uint64(len(encoded)) || valueBytes > uint64(len(encoded))-keyBytes {
			return nil, fmt.Errorf("record %d is truncated", len(records))
		}
		end := keyBytes + valueBytes
		key, value := encoded[:keyBytes:keyBytes], encoded[keyBytes:end:end]
		records, encoded = append(records, Record{Key: key, Value: value, IsDeleted: lengths[1] == 0}), encoded[end:]
	}
	return records, nil
}

// Write is an atomic change of one partition.
type Write struct {
	Partition string
	Records   []Record
}

// CheckPartitionName returns an error unless name is valid.
func CheckPartitionName(name string) error {
	if !partitionPattern.MatchString(name) {
		return fmt.Errorf("the partition name %q does not match %s", name, partitionPattern)
	}
	return nil
}

func (w Write) checkLimits() error {
	if len(w.Records) == 0 || len(w.Records) > MaxWriteRecords {
		return fmt.Errorf("the write has %d records; it needs 1 to %d", len(w.Records), MaxWriteRecords)
	}
	for _, record := range w.Records {
		if len(record.Key) == 0 || len(record.Key) > MaxKeyBytes {
			return fmt.Errorf("a key has %d bytes; it needs 1 to %d", len(record.Key), MaxKeyBytes)
		}
		if len(record.Value) > MaxValueBytes {
			return fmt.Errorf("a value has %d bytes; the limit is %d", len(record.Value), MaxValueBytes)
		}
	}
	return CheckPartitionName(w.Partition)
}

// Encode returns the log entry of w: the tag, a record whose key is the partition's name, and the records.
func (w Write) Encode() []byte {
	entry := AppendRecord([]byte{WriteEntryTag}, Record{Key: []byte(w.Partition)})
	for _, record := range w.Records {
		entry = AppendRecord(entry, record)
	}
	return entry
}

// DecodeWrite is the inverse of Write.Encode.
func DecodeWrite(entry []byte) (Write, error) {
	if len(entry) < 2 || entry[0] != WriteEntryTag {
		return Write{}, errors.New("the log entry is not a write")
	}
	records, err := DecodeRecords(entry[1:])
	if err != nil {
		return Write{}, err
	}
	return Write{Partition: string(records[0].Key), Records: records[1:]}, nil
}
