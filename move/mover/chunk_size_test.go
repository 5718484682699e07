package mover

import "testing"

func TestChunksOfALargePartitionGrowWithTheExportedBytes(t *testing.T) {
	const mebibyte = 1 << 20
	for _, test := range []struct{ storedBytes, exportedBytes, configuredBytes, expectedBytes uint64 }{
		{storedBytes: 100 * mebibyte},
		{storedBytes: 100 * mebibyte, configuredBytes: 1000, expectedBytes: 1000},
		{storedBytes: 1 << 40, expectedBytes: 2 * mebibyte},
		{storedBytes: 1 << 40, exportedBytes: 40 * mebibyte, expectedBytes: 10 * mebibyte},
		{storedBytes: 1 << 40, exportedBytes: 40 * mebibyte, configuredBytes: 1000, expectedBytes: 1000},
	} {
		if maxBytes := selectMaxChunkBytes(test.storedBytes, test.exportedBytes, test.configuredBytes); maxBytes != test.expectedBytes {
			t.Errorf("%+v: the limit is %d bytes", test, maxBytes)
		}
	}
}
