package column_test

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/schema"
	"ration/internal/segment"
)

func always() bool { return true }

// toSegment numbers patients by their hashes' remainders, and turns codes into value numbers.
func toSegment(table *schema.Schema, rows column.Rows, patients uint32) segment.Rows {
	converted := segment.Rows{Patients: make([]uint32, len(rows.Patients)), Values: make([][]uint32, len(rows.Codes))}
	for row, hash := range rows.Patients {
		converted.Patients[row] = uint32(hash % uint64(patients))
	}
	for c, codes := range rows.Codes {
		size := table.Columns[c].Size()
		converted.Values[c] = make([]uint32, len(codes))
		for row, code := range codes {
			converted.Values[c][row] = (code + 1) % (size + 1)
		}
	}
	return converted
}

// asPlanned returns rows as the naive evaluator must see them under some revision.
func asPlanned(table *schema.Schema, rows segment.Rows) column.Rows {
	planned := column.Rows{Codes: make([][]uint32, len(table.Columns))}
	for row, patient := range rows.Patients {
		planned.Patients = append(planned.Patients, uint64(patient))
		for c := range table.Columns {
			code := min(valueOf(rows, c, row)-1, table.Columns[c].Null())
			if valueOf(rows, c, row) > table.Columns[c].Size() {
				code = column.Unknown
			}
			planned.Codes[c] = append(planned.Codes[c], code)
		}
	}
	return planned
}

func valueOf(rows segment.Rows, c, row int) uint32 {
	if c >= len(rows.Values) {
		return 0
	}
	return rows.Values[c][row]
}

// history is a bucket whose segments were written under three revisions of a random table. Its days count from 0.
type history struct {
	*column.Maker
	revisions []*column.Maker
	segments  []*segment.Segment
	days      []segment.Rows
	patients  uint32
	indexed   bool // whether the questions are such as an index serves
}

func newHistory(seed uint64) *history {
	h := &history{Maker: column.NewMaker(seed)}
	if h.indexed = seed%3 == 0; h.indexed {
		h.Widen()
	}
	second := h.Revised()
	h.revisions = []*column.Maker{h.Maker, second, second.Revised()}
	for range 1 + h.IntN(3) {
		revision, first := h.revisions[h.IntN(3)], day.Day(len(h.days))
		length, days := []int{1, 2, 5, 40}[h.IntN(4)], map[day.Day]segment.Rows{}
		h.patients += []uint32{1, 63, 700, 70_000}[h.IntN(4)]
		for range length {
			count := []int{0, 1, 64, 512, h.IntN(1000), h.IntN(30_000) / length, 8192 / length}[h.IntN(7)]
			rows := toSegment(revision.Table(), revision.Rows(count), h.patients)
			days[day.Day(len(h.days))], h.days = rows, append(h.days, rows)
		}
		header := segment.Header{Days: day.Range{First: first, Last: day.Day(len(h.days) - 1)}, Patients: h.patients}
		h.segments = append(h.segments, must(segment.Open(must(segment.Build(revision.Table(), header, days)).Bytes())))
	}
	return h
}

// ask draws a revision and a scan of some days, and returns those days' rows as that revision sees them.
func (h *history) ask() (*schema.Schema, *column.Scan, []column.Rows) {
	first := h.IntN(2) * h.IntN(len(h.days))
	end := len(h.days) - h.IntN(2)*h.IntN(len(h.days)-first)
	revision := h.revisions[h.IntN(3)]
	revision.SetDays(end - first)
	scan := revision.Scan()
	scan.Days = day.Range{First: day.Day(first), Last: day.Day(end - 1)}
	if h.indexed {
		scan.Where, scan.Measures = revision.Narrowed(scan.Where), append(scan.Measures, column.Measure{Kind: column.Distinct})
		for m := 1; m < len(scan.Measures); m++ {
			scan.Measures[m].Where = revision.Narrowed(scan.Measures[m].Where)
		}
	}
	var planned []column.Rows
	for _, rows := range h.days[first:end] {
		planned = append(planned, asPlanned(revision.Table(), rows))
	}
	return revision.Table(), scan, planned
}

func seeds() uint64 { return flag.Lookup("seeds").Value.(flag.Getter).Get().(uint64) }

func addBucket(scanner *segment.Scanner, partial *column.Partial, segments []*segment.Segment) error {
	pass := scanner.Start(partial, segments[len(segments)-1].Patients, always)
	for _, s := range segments {
		if err := pass.Add(s); err != nil {
			return err
		}
	}
	return pass.Finish()
}

func TestScansOfSegmentsAgreeWithTheNaiveEvaluator(t *testing.T) {
	t.Parallel()
	plans := column.EveryPlan()
	for seed := range seeds() {
		h := newHistory(seed)
		for range 6 {
			table, scan, days := h.ask()
			want, checked := column.NaiveScan(table, scan, days), must(column.Check(table, scan))
			for _, plan := range h.Perm(len(plans))[:5] {
				scanner, partial := segment.NewScanner(checked), checked.NewPartial()
				plans[plan](scanner.Scanner)
				if err := addBucket(scanner, partial, h.segments); err != nil {
					t.Fatal(seed, err)
				}
				total := checked.NewPartial()
				total.Merge(must(checked.DecodePartial(must(partial.MarshalBinary()))))
				column.CompareCells(t, seed, total, want)
			}
		}
	}
}

func TestReadersAgreeWithTheNaiveEvaluator(t *testing.T) {
	t.Parallel()
	for seed := range seeds() {
		h := newHistory(seed)
		for range 4 {
			table, scan, days := h.ask()
			choices := []column.Choice{{Where: scan.Where}}
			for _, m := range scan.Measures[1:] {
				choices = append(choices, column.Choice{Where: m.Where})
			}
			missing := map[[5]uint32]int{}
			for c := range choices {
				columns := []int{h.IntN(len(table.Columns)), len(table.Columns) - 1}
				choices[c].Columns, choices[c].Days = columns, true
				for i, planned := range days {
					d := int(scan.Days.First) + i
					for row, patient := range h.days[d].Patients {
						if column.NaivePasses(table, choices[c].Where, planned, row, i) {
							missing[[5]uint32{uint32(c), uint32(d), patient, valueOf(h.days[d], columns[0], row), valueOf(h.days[d], columns[1], row)}]++
						}
					}
				}
			}
			reader := must(segment.NewReader(table, scan.Days, choices...))
			for _, s := range h.segments {
				err := reader.Read(s, func(b *segment.Batch) bool {
					for row, patient := range b.Patients {
						missing[[5]uint32{uint32(b.Choice), uint32(b.Days[row]), patient, b.Values[0][row], b.Values[1][row]}]--
					}
					return slices.IsSorted(b.Days)
				})
				if err != nil {
					t.Fatal(seed, err)
				}
			}
			for row, count := range missing {
				if count != 0 {
					t.Fatalf("seed %d: the reader lacks %d of the row %v", seed, count, row)
				}
			}
		}
	}
}

// oneDay builds a segment of day 0, in which row i is of patient i%patients and has the value i%(size+1) in every column.
func oneDay(table *schema.Schema, count int, patients uint32) *segment.Segment {
	rows := segment.Rows{Values: make([][]uint32, len(table.Columns))}
	for row := range uint32(count) {
		rows.Patients = append(rows.Patients, row%patients)
		for c := range rows.Values {
			rows.Values[c] = append(rows.Values[c], row%(table.Columns[c].Size()+1))
		}
	}
	return must(segment.Build(table, segment.Header{Patients: patients}, map[day.Day]segment.Rows{0: rows}))
}

func TestBucketsAddUpInPartialsOfOneSize(t *testing.T) {
	for _, groups := range []int{1, 100, 74_000} {
		table := column.TableOf(-int64(groups))
		scan := &column.Scan{Keys: []column.Key{{Groups: groups + 1}}, Measures: []column.Measure{{Kind: column.Distinct}}}
		checked := must(column.Check(table, scan))
		scanner, total, sizes := segment.NewScanner(checked), checked.NewPartial(), map[int]bool{}
		// Each of 5 patients has two rows in every group, in each of the buckets that have rows.
		for _, rows := range []int{0, 10 * (groups + 1), 10 * (groups + 1)} {
			partial, bucket := checked.NewPartial(), []*segment.Segment{oneDay(table, rows, 5)}
			if err := errors.Join(addBucket(scanner, partial, bucket), addBucket(scanner, partial, bucket)); err != nil {
				t.Fatal(err)
			}
			data := must(partial.MarshalBinary())
			sizes[len(data)] = true
			if err := errors.Join(total.MergeBinary(data), total.MergeBinary(must(checked.NewPartial().MarshalBinary()))); err != nil {
				t.Fatal(err)
			}
		}
		if cells := slices.Compact(total.Cells(0)); len(sizes) != 1 || !slices.Equal(cells, []column.Cell{{Low: 4 * 5}}) {
			t.Errorf("%d groups: sizes %v, and counts %v", groups, sizes, cells[:min(5, len(cells))])
		}
	}
}

func TestPassesStopAndRefuse(t *testing.T) {
	table := column.TableOf(100)
	s := oneDay(table, 200_000, 1000)
	for name, c := range map[string]struct {
		table    *schema.Schema
		patients uint32
		proceed  bool
		want     string
	}{
		"stopped":       {table, 1000, false, column.ErrStopped.Error()},
		"more patients": {table, 999, true, "a period has more patients than its pass was started for"},
		"another table": {column.TableOf(101), 1000, true, "the stored rows are of no revision of the table: column c0 differs"},
	} {
		checked := must(column.Check(c.table, &column.Scan{Measures: []column.Measure{{Kind: column.Sum}, {Kind: column.Distinct}}}))
		err := segment.NewScanner(checked).Start(checked.NewPartial(), c.patients, func() bool { return c.proceed }).Add(s)
		if fmt.Sprint(err) != c.want {
			t.Errorf("%s: %v", name, err)
		}
	}
	calls := 0
	err := must(segment.NewReader(table, s.Days, column.Choice{}, column.Choice{})).Read(s, func(*segment.Batch) bool { calls++; return false })
	if !errors.Is(err, column.ErrStopped) || calls != 1 {
		t.Errorf("a stopped reader made %d calls, and returned %v", calls, err)
	}
}

// BenchmarkRemnant reports what a row takes if it is read by an index and counted, beside what it pays.
func BenchmarkRemnant(b *testing.B) {
	const days, dayRows, patients, segments = 28, 20_000, 750_000, 16 // which are too many for the cache
	table, m := column.TableOf(-74_000, -60), column.NewMaker(1)
	scan := &column.Scan{Days: day.Range{Last: days - 1}, Where: column.In(0, column.Span{Last: 3999}), Measures: []column.Measure{{Kind: column.Distinct}}}
	byDay := map[day.Day]segment.Rows{}
	for d := range day.Day(days) {
		rows := segment.Rows{Values: make([][]uint32, 2)}
		for range dayRows {
			rows.Patients, rows.Values[0], rows.Values[1] = append(rows.Patients, m.Uint32N(patients)), append(rows.Values[0], 1+m.Uint32N(4000)), append(rows.Values[1], 1)
		}
		byDay[d] = rows
	}
	bucket := []*segment.Segment{must(segment.Build(table, segment.Header{Days: scan.Days, Patients: patients}, byDay))}
	for len(bucket) < segments {
		bucket = append(bucket, must(segment.Open(slices.Clone(bucket[0].Bytes()))))
	}
	checked, took := must(column.Check(table, scan)), []time.Duration(nil)
	for b.Loop() {
		start := time.Now()
		must(0, addBucket(segment.NewScanner(checked), checked.NewPartial(), bucket))
		took = append(took, time.Since(start))
	}
	slices.Sort(took)
	b.ReportMetric(float64(took[len(took)/2])/(days*dayRows*segments), "ns/row")
	b.ReportMetric(float64(scan.Shift(table))/float64(table.Unit.RowsPerDay), "ns/paid")
}
