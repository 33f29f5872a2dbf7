package pipeline

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "ration/internal/ledger/ledgerpb"
)

func TestOnlyLargeAnswersArePackedAndAllComeBack(t *testing.T) {
	for _, rows := range []int{1, 10_000} {
		release := &pb.Release{Answer: bytes.Repeat([]byte(`["A00",12],`), rows), Noise: []byte("[]"), Cost: 7, Seal: []byte("seal")}
		stored := proto.CloneOf(packed(release))
		if smaller := len(stored.Answer) < len(release.Answer); smaller != (rows > 1) {
			t.Errorf("%d bytes are stored as %d", len(release.Answer), len(stored.Answer))
		}
		if err := unpack(stored); err != nil || !proto.Equal(stored, release) {
			t.Errorf("%d rows came back changed: %v", rows, err)
		}
	}
}
