package pipeline

import (
	"github.com/klauspost/compress/zstd"

	pb "ration/internal/ledger/ledgerpb"
)

// leastPackedBytes is where compressing an answer starts to cost less than
// carrying it to every replica and keeping it for good.
const leastPackedBytes = 1024

// Neither can fail with these options. The seal checks an answer, so a frame
// needs no checksum of its own.
var (
	packer, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<17))
	unpacker, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0))
)

// packed returns a release as the ledger stores it.
func packed(release *pb.Release) *pb.Release {
	if len(release.Answer) < leastPackedBytes {
		return release
	}
	answer := packer.EncodeAll(release.Answer, make([]byte, 0, len(release.Answer)/3))
	return &pb.Release{Answer: answer, Compressed: true, Noise: release.Noise, Cost: release.Cost, Seal: release.Seal}
}

// unpack undoes packed in place. release may be nil.
func unpack(release *pb.Release) (err error) {
	if release.GetCompressed() {
		release.Answer, err = unpacker.DecodeAll(release.Answer, nil)
		release.Compressed = false
	}
	return err
}
