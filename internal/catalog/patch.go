package catalog

import "github.com/klauspost/compress/zstd"

// A schema can have megabytes of codes, and an update adds a few. So the log has each update as a patch to the text before it.

// patchWindowBytes lets the end of the largest schema refer to the start of the one before.
const patchWindowBytes = 64 << 20

func makePatch(before, after []byte) []byte {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderDictRaw(0, before), zstd.WithWindowSize(patchWindowBytes),
		zstd.WithEncoderLevel(zstd.SpeedBetterCompression), zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true))
	if err != nil {
		panic(err) // the options are valid for any schema
	}
	return encoder.EncodeAll(after, nil)
}

// applyPatch fails, by the patch's checksum, unless it gets the text that makePatch was given.
func applyPatch(before, patch []byte) (after []byte, _ error) {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderDictRaw(0, before), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	return decoder.DecodeAll(patch, nil)
}
