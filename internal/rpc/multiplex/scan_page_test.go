package multiplex

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestScanPageHasTheEncodingOfItsResponse(t *testing.T) {
	for range 2 { // The second page reuses the buffer.
		expected := &bulkmoverpb.ScanResponse{NextKey: []byte("next"), Version: 7}
		page := NewScanPage(proto.CloneOf(expected))
		for _, size := range []int{0, 1, 61, 62, 120, 127, 128, 16384} {
			record := &bulkmoverpb.Record{Key: bytes.Repeat([]byte("k"), size+1), Value: make([]byte, size)}
			expected.Records = append(expected.Records, record)
			page.AddRecord(record.Key, record.Value)
		}
		fields, err := encodeResponse(page)
		requireNoError(t, err)
		actual := bytes.Clone(fields.getBytes())
		fields.release()
		if encoded, _ := proto.Marshal(expected); !bytes.Equal(actual, encoded) {
			t.Errorf("the page has %d bytes that differ from the %d of proto.Marshal", len(actual), len(encoded))
		}
	}
}

func FuzzDecodeScanResponse(f *testing.F) {
	f.Add([]byte("\x0a\x06\x0a\x01k\x12\x01v\x0a\x03\x0a\x01l\x12\x01n\x18\x07"))
	f.Add([]byte("\x0a\x00\x0a\x06\x12\x01v\x0a\x01k\x18\x07\x0a\x03\x0a\x01l"))
	f.Add([]byte("\x0a\x03\x0a\x05k"))
	f.Add([]byte("\x12\x01n\x18\x07\x8a\x00\x03\x0a\x01j\x0a\x06\x0a\x01k\x12\x01v\x18\x08"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		expected, actual := &bulkmoverpb.ScanResponse{}, &bulkmoverpb.ScanResponse{Version: 1, Records: []*bulkmoverpb.Record{{}}}
		expectedError, err := proto.Unmarshal(encoded, expected), decodeResponse(encoded, actual)
		if (err == nil) != (expectedError == nil) || err == nil && !proto.Equal(actual, expected) {
			t.Fatalf("decoded {%v} with error %v; expected {%v} and %v", actual, err, expected, expectedError)
		}
		for _, record := range actual.Records {
			_, _ = append(record.Key, 0xff), append(record.Value, 0xff)
		}
		if err == nil && !proto.Equal(actual, expected) {
			t.Error("appending to a key or a value changed another")
		}
	})
}

func TestRecordsAfterOtherFieldsShareTheirAllocations(t *testing.T) {
	encoded, err := proto.Marshal(&bulkmoverpb.ScanResponse{NextKey: []byte("next"), Version: 7})
	requireNoError(t, err)
	encoded = AppendScanRecord(encoded, []byte("key"), []byte("value"))
	page := &bulkmoverpb.ScanResponse{}
	requireNoError(t, decodeResponse(encoded, page))
	if page.Version != 7 || len(page.Records) != 1 || &page.Records[0].Value[0] != &encoded[len(encoded)-len("value")] {
		t.Errorf("decoded {%v}; expected version 7 and one record that refers to the input", page)
	}
}
