package segment

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/format"
	"ration/internal/planes"
	"ration/internal/scan"
	"ration/internal/schema"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// visits has two orders: one by kind, and one by diagnosis.
func visits(diagnoses int) *schema.Schema {
	return &schema.Schema{Columns: []schema.Column{
		{Name: "kind", Type: schema.Category, Values: make([]string, 3)},
		{Name: "diagnosis", Type: schema.Category, Values: make([]string, diagnoses)},
		{Name: "age", Type: schema.Integer, Max: 110},
	}}
}

var week = Header{Table: 2, Bucket: Bucket{7, 1 << 63}, Days: day.Range{First: 100, Last: 106}, Stamp: 9, Patients: 3000}

// someDays draws rows for all days of the week but the third. Later days have larger sources and keys.
func someDays(table *schema.Schema, seed uint64) map[day.Day]Rows {
	random, days := rand.New(rand.NewPCG(seed, 0)), map[day.Day]Rows{}
	for i, count := range []int{700, 1, 0, 64, 9000, 333, 513} {
		rows := Rows{Values: make([][]uint32, len(table.Columns))}
		for range count {
			rows.Patients = append(rows.Patients, random.Uint32N(week.Patients))
			rows.Sources, rows.Keys = append(rows.Sources, random.Uint32N(1<<i)), append(rows.Keys, random.Uint64()>>(60-10*i))
			for c := range rows.Values {
				rows.Values[c] = append(rows.Values[c], random.Uint32N(table.Columns[c].Size()+1))
			}
		}
		days[week.Days.First+day.Day(i)] = rows
	}
	return days
}

// spelled returns the rows as sorted text.
func spelled(rows Rows) (lines []string) {
	for row, patient := range rows.Patients {
		line := fmt.Sprint(patient, rows.Sources[row], rows.Keys[row])
		for _, values := range rows.Values {
			line += fmt.Sprint(" ", values[row])
		}
		lines = append(lines, line)
	}
	slices.Sort(lines)
	return lines
}

// disk is a ReadFunc that counts its bytes, and returns them at an odd address.
type disk struct {
	file  []byte
	bytes int
}

func (d *disk) read(offset, length int, check func([]byte) error) ([]byte, error) {
	d.bytes += length
	data := append([]byte{0}, d.file[min(offset, len(d.file)):min(offset+length, len(d.file))]...)[1:]
	return data, check(data)
}

func TestRowsComeBack(t *testing.T) {
	table := visits(40)
	days := someDays(table, 1)
	built := must(Build(table, week, days))
	for _, s := range []*Segment{built, must(Open(built.Bytes())), must(OpenFrom(len(built.Bytes()), (&disk{file: built.Bytes()}).read))} {
		if s.Header != week || s.Len(day.Range{First: 0, Last: 101}) != 701 || len(must(s.Rows(107)).Patients) != 0 {
			t.Fatalf("the header is %v", s.Header)
		}
		for d, rows := range days {
			if !slices.Equal(spelled(must(s.Rows(d))), spelled(rows)) {
				t.Errorf("the rows of day %d differ", d)
			}
		}
	}
}

func TestTheSameRowsGiveTheSameBytes(t *testing.T) {
	older, table := visits(40), visits(70)
	older.Columns = older.Columns[:2]
	days, others := someDays(older, 1), someDays(table, 2)
	want := must(Build(table, week, days))

	reversed, single := someDays(older, 1), []*Segment{must(Build(table, week, others))}
	for d, rows := range reversed {
		for _, list := range slices.Concat(rows.Values, [][]uint32{rows.Patients, rows.Sources}) {
			slices.Reverse(list)
		}
		slices.Reverse(rows.Keys)
		single = append(single, must(Build(table, Header{Days: day.Range{First: d, Last: d}, Patients: week.Patients}, map[day.Day]Rows{d: rows})))
	}
	wrong, longer := maps.Clone(days), week
	wrong[101], wrong[99], longer.Days.First = Rows{Patients: []uint32{1, 2}, Sources: []uint32{1 << 31, 0}}, others[104], 90
	crowded := week
	crowded.Patients = 1 << 20
	for name, got := range map[string]*Segment{
		"in another order":         must(Build(table, week, reversed)),
		"merged from single days":  must(Build(table, week, nil, single...)),
		"cut, with a day replaced": must(Build(table, week, map[day.Day]Rows{101: days[101]}, must(Build(table, longer, wrong)))),
		"from an older revision":   must(Build(table, week, nil, must(Build(older, week, days)))),
		"from a larger bucket":     must(Build(table, week, nil, must(Build(table, crowded, days)))),
	} {
		if !bytes.Equal(got.Bytes(), want.Bytes()) {
			t.Errorf("the bytes differ %s", name)
		}
	}
}

func TestNoKnownRowMakesAFileGrow(t *testing.T) {
	const seeds = 2000
	for rows := 0; rows < 9000; rows += 512 {
		grown := 0
		for seed := range seeds {
			spare := (&Header{Seed: [16]byte{byte(seed), byte(seed >> 8)}}).spareRows(0)
			if planes.ScanStride(rows+1+spare) != planes.ScanStride(rows+spare) {
				grown++
			}
		}
		if grown > 5 {
			t.Errorf("row %d moves the planes under %d seeds of %d", rows+1, grown, seeds)
		}
	}
	sizes, rows := map[int]bool{}, map[day.Day]Rows{0: {Patients: make([]uint32, 4600)}}
	for seed := range byte(10) {
		sizes[len(must(Open(must(Build(visits(40), Header{Patients: 1, Seed: [16]byte{seed}}, rows)).Bytes())).Bytes())] = true
	}
	if len(sizes) != 2 {
		t.Errorf("ten seeds gave the sizes %v", sizes)
	}
}

func TestBuildRefusesRowsThatDoNotFit(t *testing.T) {
	for name, days := range map[string]map[day.Day]Rows{
		"an undeclared value":  {100: {Patients: []uint32{0}, Values: [][]uint32{{4}}}},
		"an undeclared number": {100: {Patients: []uint32{0}, Values: [][]uint32{nil, nil, {112}}}},
		"a fourth column":      {100: {Values: make([][]uint32, 4)}},
		"a short column":       {100: {Patients: []uint32{0, 1}, Values: [][]uint32{{1}}}},
		"too many keys":        {100: {Keys: []uint64{1}}},
		"a patient too many":   {100: {Patients: []uint32{week.Patients}}},
		"another day":          {107: {}},
	} {
		if _, err := Build(visits(40), week, days); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

// scans read, between them, every section of visits that any scan does.
var scans = []*scan.Scan{
	{Days: week.Days, Measures: []scan.Measure{{Kind: scan.Sum, Column: 2}}},
	{Days: week.Days, Where: scan.In(0, scan.Span{}), Keys: []scan.Key{{Column: 1, Groups: 40}}, Measures: []scan.Measure{{}}},
	{Days: week.Days, Keys: []scan.Key{{Groups: 3}}, Measures: []scan.Measure{{Kind: scan.SumOfSquares, Column: 2}, {Kind: scan.Distinct}}},
	{Days: week.Days, Keys: []scan.Key{{Column: 1, Groups: 40}, {Column: 2, Groups: 111}}, Measures: []scan.Measure{{}, {Kind: scan.Distinct}}},
}

func run(spec *scan.Scan, s *Segment) ([]byte, error) {
	checked := must(scan.Check(visits(40), spec))
	partial := checked.NewPartial()
	pass := NewScanner(checked).Start(partial, week.Patients, func() bool { return true })
	if err := errors.Join(pass.Add(s), pass.Finish()); err != nil {
		return nil, err
	}
	return partial.MarshalBinary()
}

func TestAScanReadsOnlyItsColumns(t *testing.T) {
	built := must(Build(visits(40), week, someDays(visits(40), 1)))
	d := &disk{file: built.Bytes()}
	got := must(run(scans[0], must(OpenFrom(len(d.file), d.read))))
	if want := planes.PageBytes + built.columns[0][2].length; d.bytes != want || !bytes.Equal(got, must(run(scans[0], built))) {
		t.Errorf("a sum of ages read %d bytes, and not %d, or its result differs", d.bytes, want)
	}
}

func TestDamageIsAnErrorAndNeverAnotherResult(t *testing.T) {
	built := must(Build(visits(40), week, someDays(visits(40), 1)))
	size := len(built.Bytes())
	var damaged [][]byte
	for at := 0; at < size; at += 1 + min(at/4, planes.PageBytes) {
		file := slices.Clone(built.Bytes())
		file[at] ^= 1 << (at % 8)
		damaged = append(damaged, file, file[:at])
	}
	for i, file := range damaged {
		if _, err := Open(file); !errors.Is(err, column.ErrDamaged) {
			t.Fatalf("file %d opened with %v", i, err)
		}
		for _, spec := range scans {
			var got []byte
			s, err := OpenFrom(size, (&disk{file: file}).read)
			if err == nil {
				got, err = run(spec, s)
			}
			if !errors.Is(err, column.ErrDamaged) && !bytes.Equal(got, must(run(spec, built))) {
				t.Fatalf("file %d gave another result, or %v", i, err)
			}
		}
	}
}

func TestAFailedReadIsReturned(t *testing.T) {
	table, errHung := visits(40), errors.New("the disk hangs")
	s := must(Build(table, week, someDays(table, 1))).From(func(int, int, func([]byte) error) ([]byte, error) { return nil, errHung })
	_, scanErr := run(scans[0], s)
	_, rowsErr := s.Rows(100)
	_, buildErr := Build(table, week, nil, s)
	readErr := must(NewReader(table, week.Days, planes.Choice{})).Read(s, func(*Batch) bool { return true })
	for i, err := range []error{scanErr, rowsErr, buildErr, readErr} {
		if !errors.Is(err, errHung) {
			t.Errorf("call %d returned %v", i, err)
		}
	}
}

// resealed returns a file whose first page has its checksum put right.
func resealed(file []byte) []byte {
	binary.LittleEndian.PutUint32(file[planes.PageBytes-4:], checksum(file[:planes.PageBytes-4]))
	return file
}

func TestALaterFormatIsNotTakenForDamage(t *testing.T) {
	file := must(Build(visits(40), week, nil)).Bytes()
	file[0] = Format + 1
	if _, err := Open(resealed(file)); !errors.Is(err, format.ErrNewer) {
		t.Error(err)
	}
}

// FuzzOpen changes bytes of a file and puts its checksums right. Whatever opens must be safe to read.
func FuzzOpen(f *testing.F) {
	table := visits(40)
	built := must(Build(table, week, someDays(table, 1)))
	for at := 0; at < 160; at += 4 {
		f.Add(uint32(at), []byte{0xff})
		f.Add(uint32(at), []byte{1})
	}
	for _, section := range built.sections {
		f.Add(uint32(section.offset), bytes.Repeat([]byte{0xff}, section.length))
	}
	f.Fuzz(func(t *testing.T, at uint32, change []byte) {
		forged := &Segment{Header: week, contents: layOut(&week, built.period, built.widths, built.spareRange), data: slices.Clone(built.data)}
		copy(forged.data[int(at)%len(forged.data):], change)
		if err := forged.seal(); err != nil {
			t.Fatal(err)
		}
		copy(forged.data[int(at)%len(forged.data):], change)
		s, err := Open(resealed(forged.data))
		if err != nil {
			return
		}
		for _, spec := range scans {
			_, _ = run(spec, s)
		}
		_ = must(NewReader(table, week.Days, planes.Choice{Columns: []int{1, 2}, Days: true})).Read(s, func(*Batch) bool { return true })
		_, _ = Build(table, week, nil, s)
		if rows := must(s.Rows(s.Days.Last)); len(rows.Patients) != s.Len(day.Range{First: s.Days.Last, Last: s.Days.Last}) {
			t.Error("a day's rows disagree with its length")
		}
	})
}
