package trim

// A Sketch stands for the rows that a file has lost on a day. Those are stored nowhere, and two sketches tell how many of them two files share.
//
// Each row adds a weight of 64 to 127, with a sign, to one cell. Its hash picks all three. Shared rows cancel in the difference of two
// sketches, and each other row adds about 2.3 × 64² to the sum of its squares. See journal/bound-on-losses.md.
type Sketch []int32

const sketchCells, leastWeight = 32, 64

// With returns the sketch with one more row. It may change s.
func (s Sketch) With(rowHash uint64) Sketch {
	if s == nil {
		s = make(Sketch, sketchCells)
	}
	weight := int32(leastWeight + rowHash>>32%leastWeight)
	if rowHash>>63 == 1 {
		weight = -weight
	}
	s[rowHash>>48%sketchCells] += weight
	return s
}

func (s Sketch) plus(other Sketch) Sketch {
	if len(s)+len(other) == 0 {
		return nil
	}
	sum := make(Sketch, sketchCells)
	copy(sum, s)
	for i := range min(len(other), sketchCells) {
		sum[i] += other[i]
	}
	return sum
}

// shared returns how many rows are in both of two sketches, which have so many each. It errs low.
func (s Sketch) shared(rows int64, other Sketch, otherRows int64) int64 {
	if len(s) != sketchCells || len(other) != sketchCells {
		return 0
	}
	const mostDifference = 1 << 28 // so that nothing overflows
	var squares int64
	for i := range s {
		difference := min(max(int64(s[i])-int64(other[i]), -mostDifference), mostDifference)
		squares += difference * difference
	}
	unshared := (squares + leastWeight*leastWeight - 1) / (leastWeight * leastWeight)
	return max(0, min(rows, otherRows, (rows+otherRows-unshared)/2))
}
