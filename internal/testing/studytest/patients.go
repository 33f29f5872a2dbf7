package studytest

import (
	"slices"

	"ration/internal/cohort"
	"ration/internal/query/study"
)

// patients adds up the totals of a pass, as an engine would. bench/coverage does that for billions of patients, so it takes them a block at a time,
// and reads their tests several at once. A test compares it with the naive twin of the engines.
type patients struct {
	count  int
	inputs []*value
	// Each pack has the bits of packSize tests, for every patient.
	packs [][]uint8
	// passing lists, for each pack and block, the patients who pass any of its tests.
	passing [][][]uint16
}

const (
	blockSize = 2048
	packSize  = 6
	packKinds = 1 << packSize
)

func newPatients(columns []Column) *patients {
	p, tests := &patients{count: len(columns[0].Values)}, 0
	for _, column := range columns {
		low, high := column.Values[0], column.Values[0]
		for _, x := range column.Values {
			low, high = min(low, x), max(high, x)
		}
		v := &value{whole: column.Values, low: low, high: high, hasNull: low == cohort.Null}
		if low >= 0 && high <= 1 {
			if v.pack, v.bit = tests/packSize, 1<<(tests%packSize); v.bit == 1 {
				p.packs = append(p.packs, make([]uint8, p.count))
			}
			pack, bit := p.packs[v.pack], v.bit
			for patient, is := range column.Values {
				pack[patient] |= uint8(is) * bit
			}
			tests++
		}
		p.inputs = append(p.inputs, v)
	}
	for _, pack := range p.packs {
		var blocks [][]uint16
		for block := range slices.Chunk(pack, blockSize) {
			some, count := make([]uint16, len(block)), int64(0)
			for patient, kind := range block {
				some[count], count = uint16(patient), count+truth(kind != 0)
			}
			blocks = append(blocks, some[:count])
		}
		p.passing = append(p.passing, blocks)
	}
	return p
}

// A crossing adds up a value by the bits of two packs, which may be the same.
type crossing struct{ value, first, second int }

func (p *patients) vector(pass study.Pass, row study.Row) []float64 {
	program := newProgram(p, row.Steps)
	cell, values := program.compile(row.Cell), make([]*value, len(pass.Sizes))
	for i, size := range pass.Sizes {
		values[i] = program.clamped(program.compile(row.Values[i]), int64(size)-1)
	}
	totals, isRead := make([]int64, pass.Cells*pass.Measures()), make([]bool, pass.Measures())
	row.Weigh(func(_, total int, _ int64) { isRead[total%len(isRead)] = true })

	// If all patients are in one cell, the partial sums of packed tests come from crossings.
	isOneCell := cell.isConstant && cell.low == 0
	crossings, crossingOf, unpacked := map[crossing]*[packKinds][packKinds]int64{}, map[int]crossing{}, []int(nil)
	testsOf := func(partial study.PartialSum) (first, last *value) {
		return values[partial.Tests[0]], values[partial.Tests[len(partial.Tests)-1]]
	}
	for i, partial := range pass.Partial {
		first, last := testsOf(partial)
		if !isOneCell || first.bit == 0 || last.bit == 0 {
			unpacked = append(unpacked, i)
		} else if crossingOf[i] = (crossing{partial.Value, first.pack, last.pack}); crossings[crossingOf[i]] == nil {
			crossings[crossingOf[i]] = new([packKinds][packKinds]int64)
		}
	}

	places := make([]int, blockSize) // of each patient's first total, or negative
	for start := 0; start < p.count; start += blockSize {
		end := min(start+blockSize, p.count)
		program.run(start, end)
		for patient, own := range cell.block {
			if places[patient] = -1; own != cohort.Null {
				places[patient] = pass.Total(min(max(int(own), 0), pass.Cells-1), study.Patients)
				totals[places[patient]]++
			}
		}
		for i, v := range values {
			if isRead[1+i] {
				addByCell(totals[1+i:], v.block, places, isOneCell)
			}
		}
		for _, i := range unpacked {
			first, last := testsOf(pass.Partial[i])
			for patient, amount := range values[pass.Partial[i].Value].block {
				if first.block[patient] != 0 && places[patient] >= 0 {
					totals[places[patient]+1+len(values)+i] += amount * last.block[patient]
				}
			}
		}
		for c, sums := range crossings {
			cross(sums, values[c.value].block, p.packs[c.first][start:end], p.packs[c.second][start:end], p.passing[c.second][start/blockSize])
		}
	}
	for i, c := range crossingOf {
		first, last := testsOf(pass.Partial[i])
		totals[pass.Total(0, len(values)+i)] = sumWith(crossings[c], first.bit, last.bit)
	}

	vector := make([]float64, pass.Released)
	row.Weigh(func(released, total int, weight int64) { vector[released] += float64(weight) * float64(totals[total]) })
	return vector
}

//go:noinline
func cross(sums *[packKinds][packKinds]int64, amounts []int64, first, second []uint8, some []uint16) {
	for _, patient := range some {
		sums[first[patient]%packKinds][second[patient]%packKinds] += amounts[patient]
	}
}

//go:noinline
func addByCell(totals, amounts []int64, places []int, isOneCell bool) {
	if isOneCell {
		sum := totals[0]
		for _, amount := range amounts {
			sum += amount
		}
		totals[0] = sum
		return
	}
	for patient, amount := range amounts {
		if at := places[patient]; at >= 0 {
			totals[at] += amount
		}
	}
}

// sumWith adds up the sums whose two packs each have a bit.
//
//go:noinline
func sumWith(sums *[packKinds][packKinds]int64, first, second uint8) (total int64) {
	for a := first; a < packKinds; a = (a + 1) | first {
		for b := second; b < packKinds; b = (b + 1) | second {
			total += sums[a][b]
		}
	}
	return total
}
