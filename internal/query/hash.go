package query

import (
	"crypto/sha256"
	"encoding/binary"

	"ration/internal/query/memo"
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
		meaning = MeaningOf(p.table)
	}
	text := append(make([]byte, 0, 80), hashFormat)
	text = append(append(text, p.digest[:]...), meaning[:]...)
	text = binary.BigEndian.AppendUint32(text, uint32(p.Days.First))
	text = binary.BigEndian.AppendUint32(text, uint32(p.Days.Last))
	sum := sha256.Sum256(text)
	return [16]byte(sum[:])
}

// MeaningOf hashes the parts of a schema that a query sees. How files are read is not among them.
func MeaningOf(table *schema.Schema) [sha256.Size]byte { return meanings(table) }

var meanings = memo.Of(func(table *schema.Schema) [sha256.Size]byte {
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
