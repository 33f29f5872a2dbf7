package segment

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/planes"
	"ration/internal/schema"
)

// crowdedVisits has much spare room, so that someDays are few rows.
func crowdedVisits(diagnoses int) *schema.Schema {
	table := visits(diagnoses)
	table.Unit.RowsPerDay = 200
	return table
}

func compactWeek() Header {
	h := week
	h.DrawsRoomAfresh, h.IsCompact = true, true
	return h
}

// readPacked is a ReadFunc that reads no further than the file goes.
func readPacked(file []byte) ReadFunc {
	return func(offset, length int, check func([]byte) error) ([]byte, error) {
		data := bytes.Repeat([]byte{0xff}, length)
		copy(data, file[offset:])
		return data, check(data)
	}
}

func TestAPackedFileGivesTheSameMemory(t *testing.T) {
	for _, diagnoses := range []int{40, 1000, 5000} {
		table := crowdedVisits(diagnoses)
		all := someDays(table, 1)
		for _, days := range []map[day.Day]Rows{nil, {101: all[101]}, {100: all[100], 103: all[103]}, all} {
			built := must(Build(table, compactWeek(), days))
			if most := 2*planes.PageBytes + 24*built.Len(week.Days); !built.IsPacked() || built.index != nil || len(built.Bytes()) > most {
				t.Errorf("%d rows take %d bytes", built.Len(week.Days), len(built.Bytes()))
			}
			for _, s := range []*Segment{must(Open(built.Bytes())), must(OpenFrom(len(built.Bytes()), readPacked(built.Bytes())))} {
				for i, section := range s.sections {
					if !bytes.Equal(must(s.fetch(section)), must(built.fetch(built.sections[i]))) || s.Header != compactWeek() {
						t.Errorf("section %d of %d rows differs", i, built.Len(week.Days))
					}
				}
			}
		}
	}
}

func TestAnEarlierFormatBecomesTheSameCompactBytes(t *testing.T) {
	table := crowdedVisits(5000)
	days := someDays(table, 1)
	earlier := must(Open(must(Build(table, week, days)).Bytes()))
	if earlier.index == nil || !bytes.Equal(must(Build(table, compactWeek(), nil, earlier)).Bytes(), must(Build(table, compactWeek(), days)).Bytes()) {
		t.Error("the bytes differ, or the earlier segment had no index")
	}
}

func TestASegmentOfManyRowsIsNotPacked(t *testing.T) {
	many := map[day.Day]Rows{100: {Patients: make([]uint32, 60_000)}}
	if must(Build(visits(40), compactWeek(), many)).IsPacked() {
		t.Error("it is packed")
	}
}

func TestDamageToAPackedFileIsFound(t *testing.T) {
	table := crowdedVisits(40)
	file := must(Build(table, compactWeek(), map[day.Day]Rows{103: someDays(table, 1)[103]})).Bytes()
	for at := planes.PageBytes; at < len(file); at += 7 {
		damaged := slices.Clone(file)
		damaged[at] ^= 1 << (at % 8)
		for _, data := range [][]byte{damaged, file[:at]} {
			if _, err := Open(data); !errors.Is(err, column.ErrDamaged) {
				t.Fatalf("with damage at %d it opened with %v", at, err)
			}
		}
	}
}

func TestKnownAPackedFilesLengthFollowsItsExactRows(t *testing.T) {
	table := crowdedVisits(1000)
	if len(must(Build(table, compactWeek(), nil)).Bytes()) == len(must(Build(table, compactWeek(), someDays(table, 1))).Bytes()) {
		t.Fatal("the bug has gone, so take it out of the README's known issues")
	}
	t.Skip("KNOWN BUG: no noise hides how many rows a packed file has")
}
