package planes_test

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"ration/internal/day"
	"ration/internal/planes"
	"ration/internal/scan"
	"ration/internal/scan/scantest"
	"ration/internal/schema"
	"ration/internal/segment"
	"ration/internal/segment/segmenttest"
)

func always() bool { return true }

func seeds() uint64 { return flag.Lookup("seeds").Value.(flag.Getter).Get().(uint64) }

func addBucket(scanner *segment.Scanner, partial *scan.Partial, segments []*segment.Segment) error {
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
	plans := planes.EveryPlan()
	for seed := range seeds() {
		h := segmenttest.NewHistory(seed)
		for range 6 {
			table, spec, days := h.Ask()
			want, checked := scantest.NaiveScan(table, spec, days), must(scan.Check(table, spec))
			for _, plan := range h.Perm(len(plans))[:5] {
				scanner, partial := segment.NewScanner(checked), checked.NewPartial()
				plans[plan](scanner.Scanner)
				if err := addBucket(scanner, partial, h.Segments); err != nil {
					t.Fatal(seed, err)
				}
				total := checked.NewPartial()
				total.Merge(must(checked.DecodePartial(must(partial.MarshalBinary()))))
				scantest.CompareCells(t, seed, total, want)
			}
		}
	}
}

func TestReadersAgreeWithTheNaiveEvaluator(t *testing.T) {
	t.Parallel()
	for seed := range seeds() {
		h := segmenttest.NewHistory(seed)
		for range 4 {
			table, spec, days := h.Ask()
			choices := []planes.Choice{{Where: spec.Where}}
			for _, m := range spec.Measures[1:] {
				choices = append(choices, planes.Choice{Where: m.Where})
			}
			missing := map[[5]uint32]int{}
			for c := range choices {
				columns := []int{h.IntN(len(table.Columns)), len(table.Columns) - 1}
				choices[c].Columns, choices[c].Days = columns, true
				for i, planned := range days {
					d := int(spec.Days.First) + i
					for row, patient := range h.Days[d].Patients {
						if scantest.NaivePasses(table, choices[c].Where, planned, row, i) {
							missing[[5]uint32{uint32(c), uint32(d), patient, segmenttest.ValueOf(h.Days[d], columns[0], row), segmenttest.ValueOf(h.Days[d], columns[1], row)}]++
						}
					}
				}
			}
			reader := must(segment.NewReader(table, spec.Days, choices...))
			for _, s := range h.Segments {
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
		table := scantest.TableOf(-int64(groups))
		spec := &scan.Scan{Keys: []scan.Key{{Groups: groups + 1}}, Measures: []scan.Measure{{Kind: scan.Distinct}}}
		checked := must(scan.Check(table, spec))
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
		if cells := slices.Compact(total.Cells(0)); len(sizes) != 1 || !slices.Equal(cells, []scan.Cell{{Low: 4 * 5}}) {
			t.Errorf("%d groups: sizes %v, and counts %v", groups, sizes, cells[:min(5, len(cells))])
		}
	}
}

func TestPassesStopAndRefuse(t *testing.T) {
	table := scantest.TableOf(100)
	s := oneDay(table, 200_000, 1000)
	for name, c := range map[string]struct {
		table    *schema.Schema
		patients uint32
		proceed  bool
		want     string
	}{
		"stopped":       {table, 1000, false, scan.ErrStopped.Error()},
		"more patients": {table, 999, true, "a period has more patients than its pass was started for"},
		"another table": {scantest.TableOf(101), 1000, true, "the stored rows are of no revision of the table: column c0 differs"},
	} {
		checked := must(scan.Check(c.table, &scan.Scan{Measures: []scan.Measure{{Kind: scan.Sum}, {Kind: scan.Distinct}}}))
		err := segment.NewScanner(checked).Start(checked.NewPartial(), c.patients, func() bool { return c.proceed }).Add(s)
		if fmt.Sprint(err) != c.want {
			t.Errorf("%s: %v", name, err)
		}
	}
	calls := 0
	err := must(segment.NewReader(table, s.Days, planes.Choice{}, planes.Choice{})).Read(s, func(*segment.Batch) bool { calls++; return false })
	if !errors.Is(err, scan.ErrStopped) || calls != 1 {
		t.Errorf("a stopped reader made %d calls, and returned %v", calls, err)
	}
}

// BenchmarkRemnant reports what a row takes if it is read by an index and counted, beside what it pays.
func BenchmarkRemnant(b *testing.B) {
	const days, dayRows, patients, segments = 28, 20_000, 750_000, 16 // which are too many for the cache
	table, m := scantest.TableOf(-74_000, -60), scantest.NewMaker(1)
	spec := &scan.Scan{Days: day.Range{Last: days - 1}, Where: scan.In(0, scan.Span{Last: 3999}), Measures: []scan.Measure{{Kind: scan.Distinct}}}
	byDay := map[day.Day]segment.Rows{}
	for d := range day.Day(days) {
		rows := segment.Rows{Values: make([][]uint32, 2)}
		for range dayRows {
			rows.Patients, rows.Values[0], rows.Values[1] = append(rows.Patients, m.Uint32N(patients)), append(rows.Values[0], 1+m.Uint32N(4000)), append(rows.Values[1], 1)
		}
		byDay[d] = rows
	}
	bucket := []*segment.Segment{must(segment.Build(table, segment.Header{Days: spec.Days, Patients: patients}, byDay))}
	for len(bucket) < segments {
		bucket = append(bucket, must(segment.Open(slices.Clone(bucket[0].Bytes()))))
	}
	checked, took := must(scan.Check(table, spec)), []time.Duration(nil)
	for b.Loop() {
		start := time.Now()
		must(0, addBucket(segment.NewScanner(checked), checked.NewPartial(), bucket))
		took = append(took, time.Since(start))
	}
	slices.Sort(took)
	b.ReportMetric(float64(took[len(took)/2])/(days*dayRows*segments), "ns/row")
	b.ReportMetric(float64(spec.Shift(table))/float64(table.Unit.RowsPerDay), "ns/paid")
}
