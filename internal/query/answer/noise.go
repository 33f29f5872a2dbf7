package answer

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"ration/internal/privacy"
	"ration/internal/query/expr"
	"ration/internal/scan"
)

// Statistic is one integer for each group, which gets noise of one scale. It
// is a weighted sum of the scan's cells, and adds up a bounded amount per row.
// The levels of a tree have no terms, and are drawn in rank.go.
type Statistic struct {
	Terms       []Term
	Sensitivity privacy.Sensitivity
}

// Term is a multiple of one bin of one of the scan's measures.
type Term struct {
	Measure, Bin int
	Weight       privacy.Int128
}

// multiply works modulo 2^128, so a total that fits is exact whatever its terms are.
func multiply(a, b privacy.Int128) privacy.Int128 {
	high, low := bits.Mul64(a.Low, b.Low)
	return privacy.Int128{High: int64(high) + a.High*int64(b.Low) + int64(a.Low)*b.High, Low: low}
}

// Product multiplies without overflow.
func Product(a, b int64) privacy.Int128 { return multiply(privacy.Int128Of(a), privacy.Int128Of(b)) }

// Exact returns a statistic's value for each group.
func (s *Statistic) Exact(partial *scan.Partial, groups int) []privacy.Int128 {
	totals := make([]privacy.Int128, groups)
	clear(totals) // a fresh page that is read first must be mapped twice
	for _, t := range s.Terms {
		cells := partial.Cells(t.Measure)
		bins := len(cells) / groups
		for group := range totals {
			cell := cells[group*bins+t.Bin]
			totals[group] = totals[group].Add(multiply(t.Weight, privacy.Int128{High: int64(cell.High), Low: cell.Low}))
		}
	}
	return totals
}

// addNoise is the only reader of exact numbers. It takes a job of one scan. What it draws, and how much, follows from the plan alone.
func (s *Select) addNoise(job Job) *result {
	noisy, stream := drawTotals(s.Statistics, s.Trees, s.Groups(), s.Rules, job)
	r := s.newResult(job.Noises, noisy)
	for i := range s.Trees {
		t := &s.Trees[i]
		t.release(job.Scans[0].Exact.Cells(t.Measure), r.groups, job.Noises, stream, r.estimators)
	}
	r.hidden = r.hiddenStrays()
	return r
}

// drawTotals returns the noisy totals, by statistic and group. Those of the trees' levels are nil, and their noise is the rest of the stream.
func drawTotals(statistics []Statistic, trees []QuantileTree, groups int, rules *expr.Rules, job Job) ([][]privacy.Int128, *privacy.Stream) {
	totals := make([][]privacy.Int128, len(statistics))
	for i := range statistics {
		if s := &statistics[i]; s.Terms != nil {
			totals[i] = s.Exact(job.Scans[0].Exact, groups)
		}
	}
	seed := job.Seed
	if rules.Has(expr.Sampler030) {
		seed = noiseKey(job, totals, trees)
	}
	stream := privacy.NewStream(seed)
	for i := range totals {
		if totals[i] != nil {
			job.Noises[i].Add(totals[i], stream)
		}
	}
	return totals, stream
}

// noiseKey binds a charge's seed to all that its noise is added to. If a mistake
// ever gives one seed two inputs, the draws are independent, and the answers do
// not differ by the exact difference. It hashes as many bytes whatever the rows are.
func noiseKey(job Job, totals [][]privacy.Int128, trees []QuantileTree) privacy.Seed {
	const chunkBytes = 4 << 10
	hash, scanned := sha256.New(), job.Scans[0]
	text := append(append(make([]byte, 0, 256), job.Seed[:]...), scanned.PlanHash[:]...)
	text = append(binary.AppendUvarint(text, uint64(len(job.Data))), job.Data...)
	for _, noise := range job.Noises {
		text = append(append(text, 1, byte(len(noise.Mechanism))), noise.Mechanism...) // a list of one short text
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
	for i := range trees {
		for counts := range slices.Chunk(scanned.Exact.Cells(trees[i].Measure), chunkBytes/8) { // there may be a million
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
