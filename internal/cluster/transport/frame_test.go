package transport

import (
	"bytes"
	"reflect"
	"testing"
)

func TestFramesSurviveEncodingAndACutOneIsRefused(t *testing.T) {
	sent := []frame{{verbPing, 0, 0, []byte{}}, {verbCall, Scan, 1<<64 - 1, bytes.Repeat([]byte("request"), recordBytes/6)}}
	var wire bytes.Buffer
	if err := writeFrames(&wire, sent); err != nil {
		t.Fatal(err)
	}
	for length, whole := range map[int]int{1: 0, frameHeaderBytes: 1, 2 * frameHeaderBytes: 1, wire.Len() - 1: 1, wire.Len(): 2} {
		reader, got := frameReader{from: bytes.NewReader(wire.Bytes()[:length])}, []frame{}
		for f, err := reader.next(); err == nil; f, err = reader.next() {
			got = append(got, f)
		}
		if !reflect.DeepEqual(got, sent[:whole]) {
			t.Errorf("%d bytes gave %d frames", length, len(got))
		}
	}
}
