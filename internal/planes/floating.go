package planes

import (
	"math/bits"
	"slices"

	"ration/internal/scan"
)

// A percentile's bins widen with the code, as floating-point numbers do. A bin is then
// the code's leading bits under the number of bits that were dropped. Shifting them into place
// in a few steps takes half the gates that choosing them for each band does.

// floating is a key whose groups are such bins, less an offset.
type floating struct {
	precision int // the leading bits that are kept
	offset    uint32
}

func (f floating) dropped(code uint32) int { return max(0, bits.Len32(code)-f.precision) }

func (f floating) group(code uint32) uint32 {
	return uint32(f.dropped(code))<<(f.precision-1) + code>>f.dropped(code) - f.offset
}

// floatingOf reports false if a key has other bands, or too few.
func floatingOf(k *scan.Key) (floating, bool) {
	const leastBands = 4
	if len(k.Bands) < leastBands {
		return floating{}, false
	}
	last := k.Bands[len(k.Bands)-1]
	f := floating{precision: bits.Len32(last.Last) - bits.TrailingZeros32(last.Width)}
	if f.precision < 2 {
		return f, false
	}
	f.offset = f.group(last.First) - last.Group
	return f, !slices.ContainsFunc(k.Bands, func(b scan.Band) bool {
		return b.Width != 1<<f.dropped(b.First) || b.Width != 1<<f.dropped(b.Last) || b.First%b.Width != 0 || b.Group != f.group(b.First)
	})
}

// floatingGroup gives each row a group that exists, which is the right one where found is set.
func (c *compiler) floatingGroup(k *scan.Key, f floating, found wire) number {
	group := c.subtract(c.bin(c.codes(k.Column), f.precision), f.offset, bits.Len(uint(k.Groups-1)))
	if f.offset != 0 || f.group(c.Null(k.Column)) >= uint32(k.Groups) {
		for i := range group {
			group[i] = c.and(group[i], found)
		}
	}
	return group
}

func (c *circuit) bin(codes number, precision int) number {
	kept, dropped := codes, make(number, bits.Len(uint(max(0, len(codes)-precision))))
	for i := range slices.Backward(dropped) {
		step, longer := 1<<i, kept
		for _, bit := range longer[precision-1+step:] {
			dropped[i] = c.or(dropped[i], bit)
		}
		kept = make(number, precision-1+step)
		for at := range kept {
			kept[at] = c.choose(dropped[i], longer.bit(at+step), longer[at])
		}
	}
	return slices.Concat(kept.resized(precision-1), c.add(dropped, number{kept.bit(precision - 1)}))
}
