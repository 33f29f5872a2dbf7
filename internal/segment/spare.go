package segment

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"

	"ration/internal/day"
	"ration/internal/portable"
	"ration/internal/schema"
)

// A job on a node that lacks memory can tell a segment's size, so the planes have room for a secret number
// of spare rows. journal/sizes-that-prove-nothing.md says what a size can then tell.

// spareRange sizes the draws of spareRows. It is a hundred times the rows that the protected unit can have in a segment.
func spareRange(unit schema.Unit, days day.Range) uint16 {
	const forEachRow = 100
	rows := unit.RowsPerDay
	if unit.ProtectsPatient() {
		rows *= unit.MostDays(days.Len())
	}
	return uint16(min(forEachRow*rows, math.MaxUint16))
}

const leastMean = 3072

// meanSpareRows is for a header that DrawsRoomAfresh.
func meanSpareRows(spareRange uint16) int { return max(leastMean, 2*int(spareRange)) }

// spareRows returns how many more rows the planes have room for.
func (h *Header) spareRows(spareRange uint16) int {
	drawn := sha256.Sum256(fmt.Append(h.Seed[:], h.Table, h.Bucket.First, int32(h.Days.First)))
	if !h.DrawsRoomAfresh {
		mean := uint32(max(leastMean, spareRange))
		return int(binary.LittleEndian.Uint32(drawn[:])%mean + binary.LittleEndian.Uint32(drawn[4:])%mean)
	}
	// Without the fixed part, the mean of many sizes would show the rows. Without the fresh one, a change of size would prove a change of rows.
	fresh := sha256.Sum256(fmt.Append(drawn[:], h.Stamp, h.Bucket.Last)) // a cut has no stamp
	meanOfEach := uint32(meanSpareRows(spareRange) / 2)
	return gamma(drawn, meanOfEach) + gamma(fresh, meanOfEach)
}

// gamma returns a sum of exponential draws, rounded down. It is the same on every processor.
func gamma(secret [sha256.Size]byte, mean uint32) int {
	const draws = 12
	sum := 0.0
	for draw := range byte(draws) {
		bits := sha256.Sum256(append(secret[:], draw))
		sum -= float64(portable.Log(math.Ldexp(float64(binary.LittleEndian.Uint64(bits[:])>>11+1), -53)))
	}
	return int(sum * float64(mean) / draws)
}
