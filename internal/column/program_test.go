package column

import (
	"flag"
	"fmt"
	"math/big"
	"slices"
	"sync"
	"testing"

	"ration/internal/day"
	"ration/internal/schema"
)

var seeds = flag.Uint64("seeds", 40, "random schemas to try against the naive evaluator")

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func mustBlock(s *schema.Schema, rows Rows) *DayBlock { return must(Open(s, must(Build(s, rows)))) }

// scanOnTwoNodes takes the path of a job: the scan travels, another node scans
// every other day, and its result travels back.
func scanOnTwoNodes(t *testing.T, s *schema.Schema, scan *Scan, blocks []*DayBlock, k *kernels) *Partial {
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
			{gate: dear, quad: dear, runs: dear, page: dear << 8, laneByte: dear},
			{gate: 1, quad: 1, runs: dear, scatterCounts: 600, scatterSums: 600, scatterMoments: 600, page: 9, laneByte: dear},
			{quad: dear, runs: 1, scatterCounts: 300, scatterSums: 300, scatterMoments: 300, page: dear, laneByte: 1},
			{quad: dear, runs: dear, scatterSums: dear, scatterMoments: dear, page: dear, laneByte: dear},
		} {
			biased := *k
			biased.costs = forced
			all = append(all, &biased)
		}
	}
	return all
}

func TestScansAgreeWithTheNaiveEvaluator(t *testing.T) {
	for seed := range *seeds {
		m := newMaker(seed)
		days, blocks := make([]Rows, m.days), make([]*DayBlock, m.days)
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

// tableOf makes a schema of integers from 0, or of categories where a size is negative.
func tableOf(sizes ...int64) *schema.Schema {
	s := &schema.Schema{Unit: schema.Unit{RowsPerDay: schema.MaxRowsPerDay}}
	for c, size := range sizes {
		column := schema.Column{Name: fmt.Sprint("c", c), Type: schema.Integer, Max: size - 1}
		if size < 0 {
			column = schema.Column{Name: column.Name, Type: schema.Category, Values: make([]string, -size)}
		}
		s.Columns = append(s.Columns, column)
	}
	return s
}

// rowsOf makes rows of different patients from a function of their position.
func rowsOf(s *schema.Schema, count int, code func(row, column int) uint32) Rows {
	rows := Rows{Patients: make([]uint64, count), Codes: make([][]uint32, len(s.Columns))}
	for row := range count {
		rows.Patients[row] = uint64(row)
		for c := range rows.Codes {
			rows.Codes[c] = append(rows.Codes[c], code(row, c))
		}
	}
	return rows
}

func randomRows(s *schema.Schema, count int) Rows {
	m := newMaker(uint64(count))
	m.schema = s
	return m.rows(count)
}

// checkScan runs a scan of the given days by every plan, against the naive evaluator.
func checkScan(t *testing.T, s *schema.Schema, scan Scan, days ...Rows) {
	t.Helper()
	scan.Days.Last = day.Day(len(days) - 1)
	var blocks []*DayBlock
	for _, rows := range days {
		blocks = append(blocks, mustBlock(s, rows))
	}
	want := naiveScan(s, &scan, days)
	for _, k := range everyPlan() {
		compareCells(t, 0, scanOnTwoNodes(t, s, &scan, blocks, k), want)
	}
}

func moments(column int) []Measure {
	declared := AtMost(1<<40, Term{column, 1})
	return []Measure{{Kind: Count, Where: declared}, {Kind: Sum, Column: column}, {Kind: SumOfSquares, Column: column}}
}

func TestPlansFollowTheNumberOfGroups(t *testing.T) {
	s := tableOf(-6, -200, -520, 5_000_001, 6)
	for _, c := range []struct {
		key, summed int
		want        counter
	}{{4, 3, &pairCounter{}}, {0, 3, &runCounter{}}, {1, 3, &scatterCounter{}}, {2, 3, &scatterCounter{}}} {
		scan := &Scan{Keys: []Key{{Column: c.key, Groups: int(s.Columns[c.key].Size())}}, Measures: moments(c.summed)[:2]}
		k := portable
		k.costs = costs{gate: 14, quad: 68, runs: 400, runPlane: 100, scatterCounts: 3200, scatterSums: 5000, page: 250, laneByte: 450}
		tallies := must(compile(s, scan, &k)).tallies
		if got, want := fmt.Sprintf("%T", tallies[0].counter), fmt.Sprintf("%T", c.want); len(tallies) != 1 || got != want {
			t.Errorf("average of column %d by %d: %d passes, the first by %s; want one by %s", c.summed, c.key, len(tallies), got, want)
		}
	}
}

func TestOneProgramServesManyGoroutines(t *testing.T) {
	s := tableOf(-520, 111, 5000)
	block := mustBlock(s, randomRows(s, 20_000))
	program := must(Compile(s, &Scan{Keys: []Key{{Column: 0, Groups: 520}, {Column: 1, Groups: 111}}, Measures: moments(2)}))
	var results [4][]byte
	var wait sync.WaitGroup
	for i := range results {
		wait.Go(func() {
			partial := program.NewPartial()
			program.Add(partial, 0, block)
			results[i] = must(partial.MarshalBinary())
		})
	}
	wait.Wait()
	for _, result := range results[1:] {
		if !slices.Equal(result, results[0]) {
			t.Fatal("results differ")
		}
	}
}
