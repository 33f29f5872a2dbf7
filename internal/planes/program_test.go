package planes

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/scan"
	"ration/internal/scan/scantest"
	"ration/internal/schema"
)

var seeds = flag.Uint64("seeds", 40, "random schemas to try against the naive evaluator")

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A storedDay is a period of one day, with its sections.
type storedDay struct {
	Period
	columns   [][]Planes // by order and column
	patients  Planes
	runStarts [][]uint32 // by order
}

func (s *storedDay) Column(order, column int) (Planes, error) { return s.columns[order][column], nil }
func (s *storedDay) Patients() (Planes, error)                { return s.patients, nil }
func (s *storedDay) RunStarts(order int) ([]uint32, error)    { return s.runStarts[order], nil }
func (*storedDay) Index() ([]byte, error)                     { return nil, nil }
func (*storedDay) BeforeLongStep()                            {}

// store lays out the days of one bucket.
func store(table *schema.Schema, days ...column.Rows) (stored []*storedDay) {
	shape, numbers := ShapeOf(table), map[uint64]uint32{}
	for _, rows := range days {
		for _, patient := range rows.Patients {
			numbers[patient] = cmp.Or(numbers[patient], uint32(len(numbers)+1))
		}
	}
	for _, rows := range days {
		count := len(rows.Patients)
		s := &storedDay{Period: Period{Shape: shape, Orders: shape.Orders(), DayStarts: []uint32{0, uint32(count)}, Patients: uint32(len(numbers) + 1)}}
		given, patients, columns := make([]uint32, count), make([]uint32, count), make([][]uint32, len(shape))
		for row, patient := range rows.Patients {
			given[row], patients[row] = uint32(row), numbers[patient]
		}
		for c, codes := range rows.Codes {
			columns[c] = slices.Clone(codes)
			ColumnShape{Size: shape[c].Size}.ToValues(columns[c])
			shape[c].ToStored(columns[c])
		}
		planesOf := func(numbers, sorted []uint32, planes int) Planes {
			made := Planes{make([]byte, planes*ScanStride(count)), planes, ScanStride(count)}
			Put([]Planes{made}, [][]uint32{numbers}, sorted, 0)
			return made
		}
		for o, order := range s.Orders {
			sorted, lengths := order.Sort(columns, given)
			s.columns, s.runStarts = append(s.columns, nil), append(s.runStarts, []uint32{0})
			for c := range shape {
				s.columns[o] = append(s.columns[o], planesOf(columns[c], sorted, shape[c].Planes()))
			}
			for run, length := range lengths {
				s.runStarts[o] = append(s.runStarts[o], s.runStarts[o][run]+length)
			}
			if o == mainOrder {
				s.patients = planesOf(patients, sorted, PatientPlanes(s.Period.Patients))
			}
		}
		stored = append(stored, s)
	}
	return stored
}

// scannerOf returns a scanner that uses some kernels, and its program for a stored day.
func scannerOf(table *schema.Schema, spec *scan.Scan, k *kernels, stored *storedDay) (*Scanner, *Program) {
	scanner := NewScanner(must(scan.Check(table, spec)))
	scanner.kernels = k
	return scanner, must(scanner.suit(&stored.Period)).program
}

// compile returns the program for a period with no rows.
func compile(table *schema.Schema, spec *scan.Scan, k *kernels) *Program {
	_, program := scannerOf(table, spec, k, store(table, column.Rows{})[0])
	return program
}

// addDays adds stored days to a result in one pass, as the scan's first days.
func addDays(scanner *Scanner, partial *scan.Partial, days ...*storedDay) *scan.Partial {
	pass := scanner.Start(partial, days[0].Period.Patients, func() bool { return true })
	for i, stored := range days {
		must(0, pass.Add(stored.DayAs(0, scanner.checked.Scan.Days.First+day.Day(i)), stored))
	}
	return must(partial, pass.Finish())
}

// scanOnAnotherNode takes the path of a job: the scan travels, and its result travels back.
func scanOnAnotherNode(s *schema.Schema, spec *scan.Scan, days []*storedDay, k *kernels) *scan.Partial {
	var sent scan.Scan
	must(0, sent.UnmarshalBinary(must(spec.MarshalBinary())))
	scanner, program := scannerOf(s, &sent, k, days[0])
	return must(must(scan.Check(s, spec)).DecodePartial(must(addDays(scanner, program.NewPartial(), days...).MarshalBinary())))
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
		if all = append(all, k.even()); k.fenced != nil {
			all = append(all, k.steady(0, false), k.steady(1, false), k.steady(0, true))
		}
	}
	return all
}

func TestScansAgreeWithTheNaiveEvaluator(t *testing.T) {
	for seed := range *seeds {
		m := scantest.NewMaker(seed)
		days := make([]column.Rows, m.Days)
		for i := range days {
			days[i] = m.Rows(scantest.Pick(m, 0, 1, 63, 64, 512, 513, m.IntN(3000), m.IntN(3000), m.IntN(20_000)))
		}
		stored := store(m.Table, days...)
		for range 6 {
			spec := m.Scan()
			want := scantest.NaiveScan(m.Table, spec, days)
			for _, k := range everyPlan() {
				scantest.CompareCells(t, seed, scanOnAnotherNode(m.Table, spec, stored, k), want)
			}
		}
	}
}

// checkScan runs a scan of the given days by every plan, against the naive evaluator.
func checkScan(t *testing.T, s *schema.Schema, spec scan.Scan, days ...column.Rows) {
	t.Helper()
	spec.Days.Last = day.Day(len(days) - 1)
	stored, want := store(s, days...), scantest.NaiveScan(s, &spec, days)
	for _, k := range everyPlan() {
		scantest.CompareCells(t, 0, scanOnAnotherNode(s, &spec, stored, k), want)
	}
}

func moments(column int) []scan.Measure {
	declared := scan.AtMost(1<<40, scan.Term{Column: column, Factor: 1})
	return []scan.Measure{{Kind: scan.Count, Where: declared}, {Kind: scan.Sum, Column: column}, {Kind: scan.SumOfSquares, Column: column}}
}

func TestPlansFollowTheNumberOfGroups(t *testing.T) {
	s := scantest.TableOf(-6, -200, -520, 5_000_001, 6)
	for _, c := range []struct {
		key, summed int
		want        counter
	}{{4, 3, &pairCounter{}}, {0, 3, &runCounter{}}, {1, 3, &scatterCounter{}}, {2, 3, &scatterCounter{}}} {
		spec := &scan.Scan{Keys: []scan.Key{{Column: c.key, Groups: int(s.Columns[c.key].Size())}}, Measures: moments(c.summed)[:2]}
		k := portable
		k.costs = costs{gate: 14, quad: 68, runs: 400, runPlane: 100, scatterCounts: 3200, scatterSums: 5000, page: 250, laneByte: 450}
		tallies := compile(s, spec, &k).tallies
		if got, want := fmt.Sprintf("%T", tallies[0].counter), fmt.Sprintf("%T", c.want); len(tallies) != 1 || got != want {
			t.Errorf("average of column %d by %d: %d passes, the first by %s; want one by %s", c.summed, c.key, len(tallies), got, want)
		}
	}
}

func TestOneProgramServesManyGoroutines(t *testing.T) {
	s := scantest.TableOf(-520, 111, 5000)
	stored := store(s, scantest.RandomRows(s, 20_000))[0]
	scanner, program := scannerOf(s, &scan.Scan{Keys: []scan.Key{{Column: 0, Groups: 520}, {Column: 1, Groups: 111}}, Measures: moments(2)}, fastest, stored)
	var results [4][]byte
	var wait sync.WaitGroup
	for i := range results {
		wait.Go(func() {
			results[i] = must(addDays(scanner, program.NewPartial(), stored).MarshalBinary())
		})
	}
	wait.Wait()
	for _, result := range results[1:] {
		if !slices.Equal(result, results[0]) {
			t.Fatal("results differ")
		}
	}
}

func TestSharedFiltersAreCompiledOnceAndIntricateOnesRefused(t *testing.T) {
	shared, intricate := scan.In(0, scan.Span{First: 1, Last: 2}), scan.In(1)
	for range 90 {
		shared = scantest.Or(scantest.Not(shared), shared)
	}
	for m, code := scantest.NewMaker(1), uint32(0); len(intricate.Spans) < maxNodes; code += 2 + m.Uint32N(7000) {
		intricate.Spans = append(intricate.Spans, scan.Span{First: code, Last: code})
	}
	for where, want := range map[*scan.Filter]error{shared: nil, intricate: errTooLarge} {
		if err := Weigh(scantest.TableOf(10, 4_000_000_000), &scan.Scan{Where: where, Measures: []scan.Measure{{}}}, scan.MaxProgramBytes); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}
