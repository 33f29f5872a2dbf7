package query

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"ration/internal/privacy"
	"ration/internal/query/memo"
	"ration/internal/scan"
	"ration/internal/schema"
)

// hashFormat numbers what Hash covers. Stored charges hold such hashes, so a
// change takes the next number and the next Sampler.
const hashFormat = 1

// Hash names what a plan asks: the statement's words, the days that pay, and the
// declarations that give the words their meaning. It covers nothing that the
// planner or the compiler chose, and not the cost.
func (p *Plan) Hash() [16]byte {
	var meaning [sha256.Size]byte
	if p.Program == nil { // a derived table is the planner's choice, so the digest covers the stored tables in its place
		meaning = meaningOf(p.table)
	}
	text := append(make([]byte, 0, 80), hashFormat)
	text = append(append(text, p.digest[:]...), meaning[:]...)
	text = binary.BigEndian.AppendUint32(text, uint32(p.Days.First))
	text = binary.BigEndian.AppendUint32(text, uint32(p.Days.Last))
	sum := sha256.Sum256(text)
	return [16]byte(sum[:])
}

// meaningOf hashes the parts of a schema that a query sees. How files are read is not among them.
var meaningOf = memo.Of(func(table *schema.Schema) [sha256.Size]byte {
	text := appendTexts(nil, table.Name, table.Day.Column, table.Unit.Column)
	text = binary.AppendVarint(text, int64(table.Unit.RowsPerDay))
	for _, c := range table.Columns {
		nullable := int64(0)
		if c.Nullable {
			nullable = 1
		}
		text = appendTexts(appendTexts(text, c.Name, string(c.Type)), c.Values...)
		for _, number := range []int64{c.Min, c.Max, int64(c.Places), nullable} {
			text = binary.AppendVarint(text, number)
		}
	}
	return sha256.Sum256(text)
})

func appendTexts(text []byte, values ...string) []byte {
	text = binary.AppendUvarint(text, uint64(len(values)))
	for _, value := range values {
		text = append(binary.AppendUvarint(text, uint64(len(value))), value...)
	}
	return text
}

// noiseKey binds a charge's seed to all that its noise is added to. If a mistake
// ever gives one seed two inputs, the draws are independent, and the answers do
// not differ by the exact difference. It hashes as many bytes whatever the rows are.
func (p *Plan) noiseKey(seed privacy.Seed, scanned []byte, totals [][]privacy.Int128, exact *scan.Partial) privacy.Seed {
	const chunkBytes = 4 << 10
	hash, planHash := sha256.New(), p.Hash()
	text := append(append(make([]byte, 0, 256), seed[:]...), planHash[:]...)
	text = append(binary.AppendUvarint(text, uint64(len(scanned))), scanned...)
	for _, noise := range p.Noises {
		text = appendTexts(text, string(noise.Mechanism))
		text = binary.LittleEndian.AppendUint64(text, math.Float64bits(noise.Scale))
	}
	put := func(word uint64) {
		if text = binary.LittleEndian.AppendUint64(text, word); len(text) >= chunkBytes {
			hash.Write(text)
			text = text[:0]
		}
	}
	for _, statistic := range totals {
		for _, total := range statistic {
			put(total.Low)
			put(uint64(total.High))
		}
	}
	for i := range p.trees {
		for counts := range slices.Chunk(exact.Cells(p.trees[i].measure), chunkBytes/8) { // there may be a million
			hash.Write(text)
			text = slices.Grow(text[:0], chunkBytes)[:8*len(counts)]
			for at, count := range counts {
				binary.LittleEndian.PutUint64(text[8*at:], count.Low)
			}
		}
	}
	hash.Write(text)
	return privacy.Seed(hash.Sum(text[:0]))
}
