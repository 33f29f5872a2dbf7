package column

import (
	"math/big"
	"testing"

	"ration/internal/day"
	"ration/internal/schema"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func mustBlock(s *schema.Schema, rows Rows) *Block { return must(Open(s, must(Build(s, rows)))) }

// scanOnTwoNodes takes the path of a job: the scan travels, another node scans
// every other day, and its result travels back.
func scanOnTwoNodes(t *testing.T, s *schema.Schema, scan *Scan, blocks []*Block, k *kernels) *Partial {
	t.Helper()
	var sent Scan
	if err := sent.UnmarshalBinary(must(scan.MarshalBinary())); err != nil {
		t.Fatal(err)
	}
	programs := [2]*Program{must(compile(s, scan, k)), must(compile(s, &sent, k))}
	partials := [2]*Partial{programs[0].NewPartial(), programs[1].NewPartial()}
	for i, block := range blocks {
		programs[i%2].Add(partials[i%2], scan.Days.First+day.Day(i), block)
	}
	programs[0].Add(partials[0], scan.Days.Last+1, blocks[0])
	partials[0].Merge(must(programs[0].DecodePartial(must(partials[1].MarshalBinary()))))
	return partials[0]
}

func compareCells(t *testing.T, seed uint64, got *Partial, want []map[int]*big.Int) {
	t.Helper()
	for m := range want {
		for i, cell := range got.Cells(m) {
			if expected := want[m][i]; expected == nil && cell != (Cell{}) || expected != nil && cell.Big().Cmp(expected) != 0 {
				t.Fatalf("seed %d, measure %d, cell %d: got %v, want %v", seed, m, i, cell.Big(), expected)
			}
		}
	}
}

// everyPlan returns each set of kernels with its own costs, and then with
// costs that force each kind of counter wherever it is possible.
func everyPlan() (all []*kernels) {
	for _, k := range availableKernels() {
		const dear = 1 << 20
		for _, forced := range []costs{
			k.costs,
			{gate: dear, quad: dear, runs: dear},
			{gate: 1, quad: 1, runs: dear, scatterCounts: 600, scatterSums: 600, scatterMoments: 600},
			{quad: dear, runs: 1, scatterCounts: 300, scatterSums: 300, scatterMoments: 300},
		} {
			biased := *k
			biased.costs = forced
			all = append(all, &biased)
		}
	}
	return all
}

func TestScansAgreeWithTheNaiveEvaluator(t *testing.T) {
	for seed := range uint64(150) {
		m := newMaker(seed)
		days, blocks := make([]Rows, m.days), make([]*Block, m.days)
		for i := range days {
			days[i] = m.rows(pick(m, 0, 1, 63, 64, 512, 513, m.IntN(3000), m.IntN(3000), m.IntN(20_000)))
			blocks[i] = mustBlock(m.schema, days[i])
		}
		for range 6 {
			scan := m.scan()
			want := naiveScan(m.schema, scan, days)
			for _, k := range everyPlan() {
				compareCells(t, seed, scanOnTwoNodes(t, m.schema, scan, blocks, k), want)
			}
		}
	}
}
