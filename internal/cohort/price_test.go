package cohort

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ration/internal/day"
	"ration/internal/scan"
	"ration/internal/schema"
	"ration/internal/segment"
)

var tenYears = day.Range{Last: 3649}

// eventTables has one table, with a code and a value, of which a patient can have 1,000 days in tenYears.
func eventTables(rowsPerDay int) []*schema.Schema {
	return []*schema.Schema{{
		Day: schema.Day{Column: "day"}, Unit: schema.Unit{RowsPerDay: rowsPerDay, DaysPerYear: 109, Burst: 10},
		Columns: []schema.Column{{Type: schema.Integer, Max: 73_999}, {Type: schema.Integer, Max: 99_999}},
	}}
}

// methodPrograms has a program for each of the engine's methods. All but the last two take a time in proportion to the rows.
func methodPrograms() map[string]*Program {
	rows := &Node{Days: tenYears, Columns: []int{scan.DayColumn, 0, 1}}
	both, one := []*Node{rows, rows}, []*Node{rows}
	gap := Apply(Subtract, At(3), At(0))
	soon, latest := within(gap, Span{First: 1, Last: 30}), []Sort{{Value: At(0), Descending: true}}
	roots := map[string]*Node{
		"read":       rows,
		"fold":       {Op: Group, Inputs: one, Aggregates: []Aggregate{{Function: Min, Value: At(0)}, {Function: Sum, Value: At(2)}}},
		"calendar":   {Op: Project, Inputs: one, Values: []*Expr{Apply(MonthOf, At(1)), Apply(FloorDivide, At(1), At(2))}},
		"walk":       {Op: Semi, Inputs: both, Where: soon},
		"search":     {Op: Anti, Inputs: both, Where: Apply(And, within(Apply(Subtract, At(5), At(2)), Span{Last: 9}), Apply(NotEqual, At(1), At(4)))},
		"equality":   {Op: Attach, Inputs: both, Where: Apply(And, soon, Apply(Equal, At(1), At(4))), Aggregates: []Aggregate{{Function: Sum, Value: At(5)}}},
		"extremes":   {Op: Attach, Inputs: both, Where: soon, Aggregates: []Aggregate{{Function: Max, Value: At(5)}}},
		"distinct":   {Op: Group, Inputs: one, Values: []*Expr{At(1)}, Aggregates: []Aggregate{{Function: CountDistinct, Value: At(2)}}},
		"insertion":  {Op: Window, Inputs: one, Order: []Sort{{Value: At(0)}}, Aggregates: []Aggregate{{First, At(0), Frame{From: -1, To: -1}}}},
		"radix":      {Op: Top, Inputs: one, Values: []*Expr{At(1)}, Order: latest, Count: 2},
		"first":      {Op: Top, Inputs: one, Order: latest, Count: 1},
		"limits":     rows,
		"near pairs": {Op: Join, Inputs: both, Where: soon},
		"all pairs":  {Op: Semi, Inputs: both, Where: Apply(Or, soon, Apply(Equal, At(1), At(4)))},
	}
	programs := map[string]*Program{}
	for name, root := range roots {
		programs[name] = &Program{Root: root, Columns: []Column{{Value: At(1), Size: 74_000}}, Scan: &scan.Scan{
			Days: tenYears, Measures: []scan.Measure{{Kind: scan.Sum}},
		}}
	}
	limited := programs["limits"]
	limited.Day, limited.Limits, limited.Scan.Keys = At(0), Limits{Groups: 1999}, []scan.Key{{Groups: 74_000}}
	return programs
}

// busyPatients returns a bucket in which some patients have all the rows that the limits allow.
func busyPatients(t testing.TB, table *schema.Schema, patients uint32) (Segments, Memory) {
	random, days, plain := rand.New(rand.NewPCG(1, 1)), map[day.Day]segment.Rows{}, []Row(nil)
	for i := range 1000 {
		d, rows := day.Day(i*365/100), segment.Rows{Values: make([][]uint32, 2)}
		for row := range patients * uint32(table.Unit.RowsPerDay) {
			r := Row{row % patients * 7, d, []uint32{random.Uint32N(74_000), random.Uint32N(100_000)}}
			plain, rows.Patients, rows.Sources = append(plain, r), append(rows.Patients, r.Patient), append(rows.Sources, 0)
			rows.Values[0], rows.Values[1] = append(rows.Values[0], r.Codes[0]+1), append(rows.Values[1], r.Codes[1]+1)
		}
		days[d] = rows
	}
	var segments []*segment.Segment
	for _, period := range []day.Range{{First: 2000, Last: tenYears.Last}, {Last: 1999}} {
		own := maps.Clone(days)
		maps.DeleteFunc(own, func(d day.Day, _ segment.Rows) bool { return !period.Contains(d) })
		built, err := segment.Build(table, segment.Header{Days: period, Patients: 1024}, own)
		if err != nil {
			t.Fatal(err)
		}
		segments = append(segments, built)
	}
	return Segments{segments}, Memory{plain}
}

func mustCheck(t testing.TB, tables []*schema.Schema, p *Program) *Checked {
	t.Helper()
	checked, err := Check(tables, p)
	if err != nil {
		t.Fatal(err)
	}
	return checked
}

func mustAdd(t testing.TB, checked *Checked, bucket Bucket) *scan.Partial {
	t.Helper()
	partial := checked.Result().NewPartial()
	if err := checked.Add(partial, bucket, func() bool { return true }); err != nil {
		t.Fatal(err)
	}
	return partial
}

func TestOnlyPairsCostMoreThanTheirRows(t *testing.T) {
	t.Parallel()
	const rowsPerDay = 2
	for name, p := range methodPrograms() {
		pairs := map[string]time.Duration{"near pairs": 30 * rowsPerDay, "all pairs": 1000 * rowsPerDay}[name]
		checked := mustCheck(t, append(eventTables(rowsPerDay), eventTables(1)...), p)
		perRow := checked.Shift(1000) / rowsPerDay
		if warm := perRow - time.Duration(checked.coldDays.perDay*marginPercent/100)/rowsPerDay; warm < 10+5*pairs || warm > 500+30*pairs {
			t.Errorf("%s costs %v for each row", name, perRow)
		}
		if alone := mustCheck(t, eventTables(rowsPerDay), p).Shift(1000) / rowsPerDay; alone <= perRow {
			t.Errorf("%s costs only %v for each row in the large buckets of a dataset of one table", name, alone)
		}
	}
}

func TestEachDayPaysForMeetingColdCaches(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		method     string
		rowsPerDay int
		least      time.Duration // the most that a like query took in bench/patienttime, and a fifth more for a window
	}{{"fold", 2, 1000}, {"insertion", 2, 1320}, {"insertion", 16, 5640}, {"radix", 16, 5640}} {
		if paid := mustCheck(t, append(eventTables(c.rowsPerDay), eventTables(1)...), methodPrograms()[c.method]).Shift(1000); paid < c.least {
			t.Errorf("%+v pays only %v for a day", c, paid)
		}
	}
}

func TestSegmentsGiveTheSameResultWithinTheMemoryBound(t *testing.T) {
	tables := eventTables(2)
	segments, plain := busyPatients(t, tables[0], 4)
	for name, p := range methodPrograms() {
		checked := mustCheck(t, tables, p)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		got := mustAdd(t, checked, segments).Cells(0)
		runtime.ReadMemStats(&after)
		if !slices.Equal(got, mustAdd(t, checked, plain).Cells(0)) || slices.Equal(got, make([]scan.Cell, len(got))) {
			t.Errorf("%s counts nothing, or differs between segments and plain rows", name)
		}
		if most := checked.Bytes(1024, 1, func(*Reading) int64 { return int64(len(plain[0])) }); int64(after.TotalAlloc-before.TotalAlloc) > most {
			t.Errorf("%s took %d bytes, and promised %d", name, after.TotalAlloc-before.TotalAlloc, most)
		}
	}
}

func TestWhatCouldOverflowIsRefused(t *testing.T) {
	t.Parallel()
	rows := &Node{Days: tenYears, Columns: []int{1}}
	square, long, doubled := Apply(Multiply, At(0), At(0)), At(0), rows
	for range 70 {
		long, doubled = Apply(Least, long, long), &Node{Op: Union, Inputs: []*Node{doubled, doubled}}
	}
	for name, root := range map[string]*Node{
		"a product": {Op: Filter, Inputs: []*Node{rows}, Where: Apply(Multiply, square, square)},
		"a sum":     {Op: Group, Inputs: []*Node{rows}, Aggregates: []Aggregate{{Function: Sum, Value: Apply(Multiply, square, At(0))}}},
		"a join":    {Op: Join, Inputs: []*Node{rows, rows}},
		"terms":     {Op: Filter, Inputs: []*Node{rows}, Where: long},
		"unions":    doubled,
	} {
		if _, err := Check(eventTables(16), &Program{Root: root, Scan: &scan.Scan{Days: tenYears}}); !errors.Is(err, ErrTooLarge) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// processorTime leaves out the time for which the process has lost its core, as a delay does.
func processorTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now)
	return time.Duration(now.Nano())
}

// BenchmarkWorstPatient reports what a patient with every row that the limits allow adds to the time for each
// of their days, beside the Shift that jobs pay for.
func BenchmarkWorstPatient(b *testing.B) {
	for _, c := range []struct {
		rowsPerDay int
		indexed    bool
	}{{2, false}, {16, false}, {2, true}, {16, true}} {
		rowsPerDay, tables, programs := c.rowsPerDay, eventTables(c.rowsPerDay), methodPrograms()
		if c.indexed {
			tables[0].Columns[0] = schema.Column{Type: schema.Category, Values: make([]string, 600_000)}
			programs["read"].Root.Stored = scan.In(0, scan.Span{Last: 73_999}) // all programs share that node
		}
		without, _ := busyPatients(b, tables[0], 0)
		with, _ := busyPatients(b, tables[0], 8) // one would let the processor learn all their branches
		if rowsPerDay > 2 {
			delete(programs, "all pairs")
			delete(programs, "near pairs")
		}
		for _, name := range slices.Sorted(maps.Keys(programs)) {
			b.Run(fmt.Sprintf("%s/rows=%d/indexed=%t", name, rowsPerDay, c.indexed), func(b *testing.B) {
				checked, added := mustCheck(b, append(tables, eventTables(1)...), programs[name]), []time.Duration(nil) // several tables pay less
				runtime.LockOSThread()
				defer runtime.UnlockOSThread()
				took := func(bucket Bucket) time.Duration {
					start := processorTime()
					mustAdd(b, checked, bucket)
					return processorTime() - start
				}
				for b.Loop() {
					added = append(added, took(with)-took(without))
				}
				slices.Sort(added)
				b.ReportMetric(float64(added[len(added)/2])/8/1000, "ns/day")
				b.ReportMetric(float64(checked.Shift(1000)), "ns/shift")
			})
		}
	}
}
