package transport

import (
	"reflect"
	"testing"

	"google.golang.org/grpc/mem"
)

func TestBatchSurvivesEncodingAndACutOneIsRefused(t *testing.T) {
	sent := []frame{{verbPing, 0, 0, []byte{}}, {verbCall, Scan, 1<<64 - 1, []byte("request")}}
	pieces, err := batchCodec{}.Marshal(&sent)
	if err != nil {
		t.Fatal(err)
	}
	data := pieces.Materialize()
	for length := 1; length <= len(data); length++ {
		var got []frame
		err := batchCodec{}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(data[:length])}, &got)
		if whole := length == frameHeaderBytes || length == len(data); whole != (err == nil) || whole && !reflect.DeepEqual(got, sent[:len(got)]) {
			t.Errorf("%d bytes gave %v and %v", length, got, err)
		}
	}
}
