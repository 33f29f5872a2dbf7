package slab

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/shape"
	"ration/internal/schema"
)

const someDay day.Day = 17167 // 1 January 2017

// randomTables returns tables of events, of patients and of spans, whose rows take from one word to several.
func randomTables(random *rand.Rand) (tables []*schema.Schema) {
	for i := range 1 + random.IntN(4) {
		table := &schema.Schema{Name: fmt.Sprint("t", i), Position: i, Day: schema.Day{Column: "day"}}
		if kind := random.IntN(4); i > 0 && kind == 0 {
			table.Day = schema.Day{}
		} else if kind == 1 {
			table.Day = schema.Day{Span: schema.Span{Start: "c", End: "c"}}
		}
		for range random.IntN(9) {
			sizes := []int64{1, 2, 3, 4, 255, 256, 70000, 1<<31 - 1, schema.MaxSize}
			table.Columns = append(table.Columns, schema.Column{Name: "c", Type: schema.Integer, Max: sizes[random.IntN(len(sizes))] - 1})
		}
		tables = append(tables, table)
	}
	return tables
}

func randomRows(random *rand.Rand, l *Layout, patients, mostRows int) cohort.Memory {
	rows := make(cohort.Memory, len(l.Tables))
	for i, table := range l.Tables {
		for patient := range patients {
			count := random.IntN(1 + random.IntN(mostRows+1))
			if table.IsUndated() {
				count = min(count, 1)
			}
			for range count {
				row := cohort.Row{Patient: uint32(2 * patient), Day: l.Days.First + day.Day(random.IntN(l.Days.Len()))}
				for _, column := range table.Columns {
					row.Codes = append(row.Codes, []uint32{0, column.Size() - 1, column.Null(), random.Uint32N(column.Size())}[random.IntN(4)])
				}
				rows[i] = append(rows[i], row)
			}
		}
		random.Shuffle(len(rows[i]), func(a, b int) { rows[i][a], rows[i][b] = rows[i][b], rows[i][a] })
	}
	return rows
}

// A history is a patient's rows by table, each as its day's number and its columns' numbers.
type history [][][]uint64

func sortedTexts(histories []history) (texts []string) {
	for _, h := range histories {
		texts = append(texts, fmt.Sprint(h))
	}
	slices.Sort(texts)
	return texts
}

// naiveHistories returns the rows of each patient who has one with a day, in the order that a lane must have.
func naiveHistories(l *Layout, rows cohort.Memory) (histories []history) {
	all, isDated := make([]history, rows.Patients()), make([]bool, rows.Patients())
	for patient := range all {
		all[patient] = make(history, len(l.Tables))
	}
	for i, table := range l.Tables {
		for _, row := range rows[i] {
			numbers := []uint64{0}
			if !table.IsUndated() {
				numbers[0], isDated[row.Patient] = uint64(row.Day-l.Days.First), true
			}
			for column, code := range row.Codes {
				if numbers = append(numbers, uint64(code)+1); code == table.Columns[column].Null() {
					numbers[1+column] = 0
				}
			}
			all[row.Patient][i] = append(all[row.Patient][i], numbers)
		}
	}
	for patient, h := range all {
		for _, rows := range h {
			slices.SortFunc(rows, slices.Compare)
		}
		if isDated[patient] {
			histories = append(histories, h)
		}
	}
	return histories
}

// readBack returns the rows of each lane that has any, bit by bit, and checks the invariants of the empty slots.
func readBack(t *testing.T, l *Layout, slabs []Slab) (histories []history) {
	t.Helper()
	for _, slab := range slabs {
		for lane := range circuit.Lanes {
			h, hasRows := make(history, len(l.Tables)), false
			for table := range l.Tables {
				latest := uint64(0)
				for row := range slab.Heights[table] {
					var numbers []uint64
					for _, place := range l.Places(table) {
						if plane := slab.Planes[place.Position]; plane.Bits != place.Bits || plane.Rows != slab.Heights[table] {
							t.Fatalf("the plane at %v has %d rows of %d bits", place, plane.Rows, plane.Bits)
						}
						numbers = append(numbers, slab.Planes[place.Position].Get(lane, row))
					}
					if numbers[1] < latest || numbers[1] >= uint64(l.Days.Len()) || numbers[0] == 0 && h[table] != nil {
						t.Fatalf("slot %v follows day %d and %d rows", numbers, latest, len(h[table]))
					}
					if latest = numbers[1]; numbers[0] == 1 {
						h[table], hasRows = append(h[table], numbers[1:]), true
					}
				}
			}
			if hasRows {
				histories = append(histories, h)
			}
		}
	}
	return histories
}

func checkSlabs(t *testing.T, l *Layout, slabs []Slab, rows cohort.Memory) {
	t.Helper()
	got, want := sortedTexts(readBack(t, l, slabs)), sortedTexts(naiveHistories(l, rows))
	if len(got) != len(want) {
		t.Fatalf("the slabs have %d patients of %d", len(got), len(want))
	}
	for i := range got {
		if got[i] != want[i] {
			t.Fatalf("a lane has %s, and not %s", got[i], want[i])
		}
	}
}

func TestSlabsHoldJustTheRows(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		l := NewLayout(randomTables(random), day.Range{First: someDay, Last: someDay + []day.Day{0, 1, 3, 4, 255, 3651}[random.IntN(6)]})
		rows := randomRows(random, l, []int{0, 1, 70, 512, 1100}[random.IntN(5)], []int{1, 5, 40}[random.IntN(3)])
		var heights []int
		if seed%2 == 0 {
			heights = slices.Repeat([]int{40 + random.IntN(30) + bandRows*int(seed%50/48)}, len(l.Tables))
		}
		slabs, err := FromMemory(l, rows, heights, [32]byte{byte(seed)})
		if err != nil {
			t.Fatal(err)
		}
		checkSlabs(t, l, slabs, rows)
	}
}

func oneColumn() *Layout {
	table := &schema.Schema{Name: "visits", Day: schema.Day{Column: "day"}, Columns: []schema.Column{{Type: schema.Integer, Max: 999}}}
	return NewLayout([]*schema.Schema{table}, day.Range{First: someDay, Last: someDay + 99})
}

// withRows returns patients who have so many rows each.
func withRows(counts ...int) cohort.Memory {
	var rows []cohort.Row
	for patient, count := range counts {
		for i := range count {
			rows = append(rows, cohort.Row{Patient: uint32(patient), Day: someDay + day.Day(i), Codes: []uint32{uint32(patient % 1000)}})
		}
	}
	return cohort.Memory{rows}
}

func build(l *Layout, source Source, tiers shape.Shape) ([]Slab, error) {
	counts, err := Count(l, source)
	if err != nil {
		return nil, err
	}
	return Build(l, source, counts, tiers, [32]byte{})
}

func TestPatientsFitIfAnyOrderWould(t *testing.T) {
	l, tiers := oneColumn(), shape.Shape{{Heights: []int{9}, Slabs: 1}, {Heights: []int{4}, Slabs: 1}, {Heights: []int{2}, Slabs: 1}}
	for _, c := range []struct {
		low, middle, tall, tooTall int
		want                       error
	}{
		{512, 512, 512, 0, nil}, {1536, 0, 0, 0, nil}, {512, 1000, 24, 0, nil},
		{0, 0, 513, 0, ErrNoRoom}, {0, 1000, 25, 0, ErrNoRoom}, {1537, 0, 0, 0, ErrNoRoom}, {0, 0, 0, 1, ErrNoRoom},
	} {
		rows := withRows(slices.Concat(slices.Repeat([]int{2}, c.low), slices.Repeat([]int{3}, c.middle), slices.Repeat([]int{9}, c.tall),
			slices.Repeat([]int{10}, c.tooTall))...)
		slabs, err := build(l, Memory(l, rows), tiers)
		if !errors.Is(err, c.want) {
			t.Fatalf("%v gives %v", c, err)
		} else if err == nil {
			checkSlabs(t, l, slabs, rows)
		}
	}
}

func TestEmptySlotsHaveRandomBitsOfTheSeed(t *testing.T) {
	l := oneColumn()
	withSeed := func(seed byte) Slab {
		slabs, err := FromMemory(l, withRows(1), []int{50}, [32]byte{seed})
		if err != nil {
			t.Fatal(err)
		}
		return slabs[0]
	}
	if !reflect.DeepEqual(withSeed(1), withSeed(1)) || reflect.DeepEqual(withSeed(1), withSeed(2)) {
		t.Error("the bits don't follow from the seed")
	}
	for _, place := range []Place{l.Day(0), l.Column(0, 0)} {
		ones, plane := 0, withSeed(1).Planes[place.Position]
		for _, vector := range plane.Vectors {
			for _, word := range vector {
				ones += bits.OnesCount64(word)
			}
		}
		if part := float64(ones) / float64(len(plane.Vectors)*circuit.Lanes); part < 0.44 || part > 0.52 {
			t.Errorf("%.2f of the bits of plane %d are set", part, place.Position)
		}
	}
}

// changed is a source whose batches are not what its owners promise.
type changed struct {
	Source
	batches []Batch
}

func (c changed) Batches(_ int, use func(Batch) error) (err error) {
	for _, batch := range c.batches {
		err = cmp.Or(err, use(batch))
	}
	return err
}

func TestBadSourcesAreRefused(t *testing.T) {
	l := oneColumn()
	row := func(patient uint32, d day.Day, values ...uint32) Batch {
		batch := Batch{Day: someDay + d, Patients: []uint32{patient}}
		for _, value := range values {
			batch.Values = append(batch.Values, []uint32{value})
		}
		return batch
	}
	for name, c := range map[string]struct {
		batches []Batch
		want    error
	}{
		"a column that is left out": {[]Batch{row(0, 0), row(1, 99, 1000)}, nil},
		"a missing row":             {[]Batch{row(0, 0, 1)}, errMiscounted},
		"another's row":             {[]Batch{row(0, 0, 1), row(0, 0, 1)}, errMiscounted},
		"a further row":             {[]Batch{row(0, 0, 1), row(1, 0, 1), row(1, 0, 1)}, errMiscounted},
		"an unknown patient":        {[]Batch{row(0, 0, 1), row(2, 0, 1)}, errMiscounted},
		"an early day":              {[]Batch{row(0, -1, 1), row(1, 0, 1)}, errOutOfRange},
		"a late day":                {[]Batch{row(0, 0, 1), row(1, 100, 1)}, errOutOfRange},
		"an undeclared code":        {[]Batch{row(0, 0, 1), row(1, 0, 1001)}, errOutOfRange},
		"an undeclared column":      {[]Batch{row(0, 0, 1), row(1, 0, 1, 1)}, errOutOfRange},
		"days out of order":         {[]Batch{row(0, 1, 1), row(1, 0, 1)}, errOutOfOrder},
	} {
		if _, err := build(l, changed{Memory(l, withRows(1, 1)), c.batches}, shape.Shape{{Heights: []int{2}, Slabs: 1}}); !errors.Is(err, c.want) {
			t.Errorf("%s gives %v", name, err)
		}
	}
}

func TestRowsPastTheSchemasLimitsAreRefused(t *testing.T) {
	for name, c := range map[string]struct {
		days []day.Day
		want error
	}{
		"all that is allowed":     {[]day.Day{0, 0, 1, 2, 300, 365, 365, 366}, nil},
		"too many rows of a day":  {[]day.Day{5, 5, 5}, errPastLimits},
		"too many days at once":   {[]day.Day{0, 1, 2, 3}, errPastLimits},
		"too many rows of a year": {[]day.Day{0, 0, 100, 100, 364, 364}, errPastLimits},
		"too many rows in all":    {[]day.Day{0, 100, 200, 300, 400, 500, 600, 700, 800}, errPastLimits},
	} {
		table := oneColumn().Tables[0]
		table.Unit, table.RowLimits = schema.Unit{RowsPerDay: 2, DaysPerYear: 12, Burst: 3}, schema.RowLimits{RowsPerYear: 5, RowsPerPatient: 8}
		var rows []cohort.Row
		for _, d := range c.days {
			rows = append(rows, cohort.Row{Day: someDay + d, Codes: []uint32{0}})
		}
		l := NewLayout([]*schema.Schema{table}, day.Range{First: someDay, Last: someDay + 999})
		if _, err := FromMemory(l, cohort.Memory{rows}, nil, [32]byte{}); !errors.Is(err, c.want) {
			t.Errorf("%s gives %v", name, err)
		}
	}
}

func TestSeveralSourcesAndPassesGiveTheSameSlabs(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 1))
		l := NewLayout(randomTables(random), day.Range{First: someDay, Last: someDay + 29})
		rows, tiers := randomRows(random, l, 1500, 5), shape.Shape{{Heights: slices.Repeat([]int{5}, len(l.Tables)), Slabs: 4}}
		want, err := build(l, Memory(l, rows), tiers)
		if err != nil {
			t.Fatal(err)
		}
		least, _ := Words(l, tiers)
		got, b := newSlabs(l, tiers), Builder{Layout: l, Shape: tiers, Cores: 2, Do: unpaused, Words: make([]uint64, least)}
		for third := range day.Day(3) {
			part := make(cohort.Memory, len(rows))
			for table := range rows {
				part[table] = slices.DeleteFunc(slices.Clone(rows[table]), func(row cohort.Row) bool { return (row.Day-someDay)/10 != third })
			}
			b.Sources = append(b.Sources, someOf{Memory(l, part), rows.Patients()})
		}
		b.Place = func(table, slab int, fill Fill) error {
			first, end := l.PlanesOf(table)
			return fill(got[slab].Planes[first:end])
		}
		counts, err := Count(l, b.Sources...)
		if err = errors.Join(err, b.Build(counts)); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d gives other slabs: %v", seed, err)
		}
	}
}

type someOf struct {
	Source
	patients int
}

func (s someOf) Patients() int { return s.patients }
