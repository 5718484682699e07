package multiplex

import (
	"bytes"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// Building and encoding a message for each record of a page costs half as much as reading the records, and decoding them
// more. Both ends therefore handle ScanResponse.records in wire format. See journal/request-cost.md.

// Each of these tags is one byte: a field number and the type for bytes.
const recordsTag, keyTag, valueTag = 1<<3 | 2, 1<<3 | 2, 2<<3 | 2

// A field of at most maxOneByteLength has fieldHeaderBytes before its content.
const fieldHeaderBytes, maxOneByteLength = 2, 127

// ScanPage is a ScanResponse whose records are encoded as they are added. A Handler may return it in place of one.
type ScanPage struct {
	*bulkmoverpb.ScanResponse
	records wireFields
}

// NewScanPage returns a page that has the other fields of response.
func NewScanPage(response *bulkmoverpb.ScanResponse) ScanPage {
	return ScanPage{ScanResponse: response, records: newWireFields()}
}

// AddRecord copies key, which is not empty, and value.
func (p ScanPage) AddRecord(key, value []byte) {
	*p.records.encoded = AppendScanRecord(*p.records.encoded, key, value)
}

// AppendScanRecord appends one element of ScanResponse.records in wire format. key is not empty.
func AppendScanRecord(encoded, key, value []byte) []byte {
	if recordBytes := 2*fieldHeaderBytes + len(key) + len(value); recordBytes <= maxOneByteLength && len(value) > 0 {
		encoded = append(append(encoded, recordsTag, byte(recordBytes), keyTag, byte(len(key))), key...)
		return append(append(encoded, valueTag, byte(len(value))), value...)
	}
	recordBytes := 1 + protowire.SizeBytes(len(key))
	if len(value) > 0 {
		recordBytes += 1 + protowire.SizeBytes(len(value))
	}
	encoded = protowire.AppendVarint(append(encoded, recordsTag), uint64(recordBytes))
	if encoded = protowire.AppendBytes(append(encoded, keyTag), key); len(value) > 0 {
		encoded = protowire.AppendBytes(append(encoded, valueTag), value)
	}
	return encoded
}

// decodeResponse is proto.Unmarshal, except that the records of a ScanResponse and the value of a GetResponse can refer
// to encoded.
func decodeResponse(encoded []byte, response proto.Message) error {
	switch response := response.(type) {
	case *bulkmoverpb.ScanResponse:
		return decodeScanResponse(encoded, response)
	case *bulkmoverpb.GetResponse:
		return decodeGetResponse(encoded, response)
	}
	return proto.Unmarshal(encoded, response)
}

// decodeUntilTag replaces response by the fields before the first that has tag, and returns the remaining input.
func decodeUntilTag(encoded []byte, tag byte, response proto.Message) (rest []byte, _ error) {
	otherBytes := 0
	for otherBytes < len(encoded) && encoded[otherBytes] != tag {
		_, _, fieldBytes := protowire.ConsumeField(encoded[otherBytes:])
		if fieldBytes < 0 {
			break
		}
		otherBytes += fieldBytes
	}
	return encoded[otherBytes:], proto.Unmarshal(encoded[:otherBytes], response)
}

func decodeGetResponse(encoded []byte, response *bulkmoverpb.GetResponse) error {
	encoded, err := decodeUntilTag(encoded, getValueTag, response)
	if err != nil {
		return err
	}
	if value, rest := consumeBytesField(encoded, getValueTag); len(value) > 0 {
		response.Value, encoded = value, rest
	}
	return proto.UnmarshalOptions{Merge: true}.Unmarshal(encoded, response)
}

func decodeScanResponse(encoded []byte, page *bulkmoverpb.ScanResponse) error {
	encoded, err := decodeUntilTag(encoded, recordsTag, page)
	if err != nil {
		return err
	}
	recordCount := 0
	for record, rest := consumeBytesField(encoded, recordsTag); record != nil; record, rest = consumeBytesField(rest, recordsTag) {
		recordCount++
	}
	records := make([]bulkmoverpb.Record, recordCount)
	page.Records = slices.Grow(page.Records, recordCount)
	for index := range records {
		fields, rest := consumeBytesField(encoded, recordsTag)
		records[index].Key, fields = consumeBytesField(fields, keyTag)
		if records[index].Value, fields = consumeBytesField(fields, valueTag); len(fields) > 0 {
			break // The general decoder takes this record, and the rest.
		}
		page.Records, encoded = append(page.Records, &records[index]), rest
	}
	return proto.UnmarshalOptions{Merge: true}.Unmarshal(encoded, page)
}

// DecodeScanPage is the option of a unary call whose response is a ScanResponse. Its records then share one allocation.
var DecodeScanPage = grpc.ForceCodecV2(scanPageCodec{encoding.GetCodecV2(grpcproto.Name)})

type scanPageCodec struct{ encoding.CodecV2 }

func (scanPageCodec) Unmarshal(data mem.BufferSlice, response any) error {
	parts := make([][]byte, len(data))
	for index, buffer := range data {
		parts[index] = buffer.ReadOnlyData()
	}
	return decodeResponse(bytes.Join(parts, nil), response.(proto.Message)) // Join does not zero its result first.
}

// consumeBytesField returns nil and all of encoded unless that begins with a valid field that has tag.
func consumeBytesField(encoded []byte, tag byte) (content, rest []byte) {
	if len(encoded) == 0 || encoded[0] != tag {
		return nil, encoded
	}
	if len(encoded) > 1 && encoded[1] <= maxOneByteLength {
		if end := fieldHeaderBytes + int(encoded[1]); end <= len(encoded) {
			return encoded[fieldHeaderBytes:end:end], encoded[end:]
		}
	}
	content, length := protowire.ConsumeBytes(encoded[1:])
	if length < 0 {
		return nil, encoded
	}
	return content[:len(content):len(content)], encoded[1+length:]
}
