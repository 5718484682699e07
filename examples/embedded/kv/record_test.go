package kv

import (
	"reflect"
	"testing"
)

func FuzzDecodeWrite(f *testing.F) {
	records := []Record{{Key: []byte("a"), Value: []byte("1")}, {Key: []byte("b"), IsDeleted: true}, {Key: []byte("c")}}
	entry := Write{Partition: "users", Records: records}.Encode()
	for length := range len(entry) + 1 {
		f.Add(entry[:length])
	}
	f.Fuzz(func(t *testing.T, entry []byte) {
		write, err := DecodeWrite(entry)
		if err != nil {
			return
		}
		if again, err := DecodeWrite(write.Encode()); err != nil || !reflect.DeepEqual(again, write) {
			t.Errorf("%+v decodes as %+v with the error %v", write, again, err)
		}
	})
}
