package answer

import (
	"encoding/binary"
	"math"

	"ration/internal/query/expr"
)

// PartialRows is the set of an answer's partial rows.
type PartialRows struct {
	Slots []int           // of the keys that decide it
	Names map[string]bool // see AppendName
}

// Has reports whether the group with these values of the slots is partial.
func (rows PartialRows) Has(values []expr.Value) bool {
	if len(rows.Names) == 0 {
		return false
	}
	name := make([]byte, 0, 64)
	for _, slot := range rows.Slots {
		name = AppendName(name, values[slot])
	}
	return rows.Names[string(name)]
}

// AppendName adds a value to the name of a list of values. Equal lists have equal names.
func AppendName(name []byte, v expr.Value) []byte {
	if v.IsNull() {
		return append(name, 0)
	}
	name = append(binary.AppendUvarint(name, uint64(len(v.Text()))+1), v.Text()...)
	return binary.BigEndian.AppendUint64(name, math.Float64bits(v.Float()))
}

// RangeEnds is a set of the two ends of a range of days.
type RangeEnds uint8

// The ends.
const (
	FirstEnd RangeEnds = 1 << iota
	LastEnd
)

// EndsReached returns the ends whose cut period a group can have rows in.
func (d *Dimension) EndsReached(group int) RangeEnds {
	if d.CutEnds == nil {
		return FirstEnd | LastEnd
	}
	return d.CutEnds[group]
}

// isPartial reports whether the group that was loaded last is marked as partial.
func (r *result) isPartial() bool {
	if r.Rules.Has(expr.Sampler040) {
		return r.PartialRows.Has(r.values)
	}
	cut := r.CutEnds
	for i, digit := range r.digits {
		cut &= r.Dimensions[i].EndsReached(digit)
	}
	return cut != 0
}
