package blockstore

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/durable"
	"ration/internal/store/blockstore/blockstorepb"
)

// key names a block. All sound copies under one key have the same bytes.
type key struct {
	dataset uint32
	day     day.Day
	load    uint64
}

const fileNamePattern = "%d_%d_%016x.block"

func (k key) fileName() string { return fmt.Sprintf(fileNamePattern, k.dataset, k.day, k.load) }

func parseFileName(name string) (k key, ok bool) {
	_, err := fmt.Sscanf(name, fileNamePattern, &k.dataset, &k.day, &k.load)
	return k, err == nil && k.fileName() == name
}

// isDraft reports whether a name is that of a block's file which was never finished.
func isDraft(name string) bool {
	return strings.HasPrefix(name, "incoming-") || strings.HasPrefix(name, durable.DraftPrefix) && strings.Contains(name, ".block")
}

// appendKeys appends a load's keys for some days, in order of day.
func appendKeys(keys []key, dataset uint32, load uint64, days day.Range) []key {
	for of := days.First; of <= days.Last; of++ {
		keys = append(keys, key{dataset, of, load})
	}
	return keys
}

// currentKeys returns the keys of the blocks that are current in a Dataset value, for those of some days that are loaded.
func currentKeys(dataset *catalog.Dataset, days day.Range) (keys []key) {
	spans, _, _ := dataset.Resolve(days)
	for _, span := range spans {
		keys = appendKeys(keys, dataset.ID, span.Load.ID, span.Days)
	}
	return keys
}

// encodeKeys keeps the order of the keys, which must be of one dataset.
func encodeKeys(keys []key) *blockstorepb.Keys {
	encoded := new(blockstorepb.Keys)
	var last *blockstorepb.Keys_Stretch
	for _, k := range keys {
		if last == nil || last.Load != k.load || last.FirstDay+int32(last.Days) != int32(k.day) {
			last = &blockstorepb.Keys_Stretch{Load: k.load, FirstDay: int32(k.day)}
			encoded.Dataset, encoded.Stretches = k.dataset, append(encoded.Stretches, last)
		}
		last.Days++
	}
	return encoded
}

func decodeKeys(encoded *blockstorepb.Keys) (keys []key) {
	for _, stretch := range encoded.GetStretches() {
		first := day.Day(stretch.FirstDay)
		keys = appendKeys(keys, encoded.Dataset, stretch.Load, day.Range{First: first, Last: first + day.Day(stretch.Days) - 1})
	}
	return keys
}

// fileFormatTrailer is the only format of a file: the block, then in little-endian order its dataset, day and load,
// this number, and a CRC-32C of all before. The key is inside, so that a sound block under a wrong name is caught too.
const fileFormatTrailer = 1

const trailerBytes = 24

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errDamaged = errors.New("the block is damaged")
)

func appendLabel(data []byte, k key) []byte {
	data = binary.LittleEndian.AppendUint32(data, k.dataset)
	data = binary.LittleEndian.AppendUint32(data, uint32(k.day))
	data = binary.LittleEndian.AppendUint64(data, k.load)
	return binary.LittleEndian.AppendUint32(data, fileFormatTrailer)
}

// unseal checks a file and returns the block in it. An upload that failed can have left other rows
// under a key than were committed, so the file must also have the digest that its load names, if any.
func unseal(dataset *catalog.Dataset, k key, file []byte) ([]byte, error) {
	end, sumAt := len(file)-trailerBytes, len(file)-crc32.Size
	if end < 0 || !slices.Equal(file[end:sumAt], appendLabel(nil, k)) ||
		binary.LittleEndian.Uint32(file[sumAt:]) != crc32.Checksum(file[:sumAt], castagnoli) {
		return nil, errDamaged
	}
	if load := dataset.LoadOf(k.load, k.day); load != nil && load.Digest(k.day) != "" {
		if sum := sha256.Sum256(file); string(sum[:catalog.DigestBytes]) != load.Digest(k.day) {
			return nil, errDamaged
		}
	}
	return file[:end:end], nil
}
