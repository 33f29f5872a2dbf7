package column

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
)

// Stored blocks outlive the program, so their bytes may change only with the format's number.
func TestTheFormatIsStable(t *testing.T) {
	s := tableOf(111, -3, -200, -520, 5_000_001)
	rows := rowsOf(s, 9000, func(row, c int) uint32 { return uint32(row*row+c) % (s.Columns[c].Null() + 1) })
	const want = "87a0390ce1ebc5ef8202cc570ee7c46ef7814e6958efc3a1a973f678e64a40ba"
	if got := fmt.Sprintf("%x", sha256.Sum256(must(Build(s, rows)))); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestBlocksAreSmall(t *testing.T) {
	visits := tableOf(111, -3, -12, -200, -6, -520, -6, 61, 601, 5_000_001, 2)
	for rows, mostBytes := range map[int]int{0: 12, 1: 1600, 100: 3200, 54_500: 20 * 54_500} {
		if size := len(must(Build(visits, randomRows(visits, rows)))); size > mostBytes {
			t.Errorf("%d rows take %d bytes, more than %d", rows, size, mostBytes)
		}
	}
	if block := mustBlock(visits, Rows{}); block.Len() != 0 {
		t.Errorf("no rows became %d", block.Len())
	}
}

func TestBuildRefusesRowsThatBreakTheSchema(t *testing.T) {
	s := tableOf(10)
	s.Unit.RowsPerDay = 2
	for want, rows := range map[string]Rows{
		"outside its declared values": {Patients: []uint64{1}, Codes: [][]uint32{{11}}},
		"more than the 2 rows":        {Patients: []uint64{0, 1, 0, 0}, Codes: [][]uint32{{1, 2, 3, 4}}},
		"2 codes for 1 rows":          {Patients: []uint64{1}, Codes: [][]uint32{{1, 2}}},
		"have 0 columns":              {Patients: []uint64{1}, Codes: nil},
	} {
		if _, err := Build(s, rows); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if _, err := Build(s, Rows{Patients: []uint64{0, 1, 0, 1}, Codes: [][]uint32{{10, 0, 9, 10}}}); err != nil {
		t.Errorf("rows at the limits: %v", err)
	}
}
