package blockstore

import (
	"archive/zip"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"ration/internal/column"
	"ration/internal/schema"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func category(size int) schema.Column {
	return schema.Column{Type: schema.Category, Values: strings.Fields(strings.Repeat("v ", size))}
}

func integer(largest int64) schema.Column { return schema.Column{Type: schema.Integer, Max: largest} }

// tables have each arrangement of orders that a block can have.
var tables = map[string]*schema.Schema{
	"unsorted":   {Columns: []schema.Column{integer(999)}},
	"one-order":  {Columns: []schema.Column{category(3), integer(1 << 30), category(2)}},
	"runs-only":  {Columns: []schema.Column{integer(5), category(2048), category(40), category(2049)}},
	"two-orders": {Columns: []schema.Column{category(31), category(7), integer(20), category(32), category(15), integer(1), category(9), integer(99)}},
}

var sizes = []int{0, 1, 100, 511, 512, 600, 8192, 8192 + 700}

// rowsOf returns the rows that the encoder of release 0.5.0 was given for a block in testdata.
func rowsOf(table *schema.Schema, count int) column.Rows {
	random, rows := rand.New(rand.NewPCG(uint64(count), 1)), column.Rows{Codes: make([][]uint32, len(table.Columns))}
	for row := range count {
		rows.Patients = append(rows.Patients, uint64(row%50)<<56|7)
		for c := range table.Columns {
			rows.Codes[c] = append(rows.Codes[c], random.Uint32N(table.Columns[c].Null()+1))
		}
	}
	if count%100 == 0 {
		rows.Former, rows.Doubted = []uint64{11, 12, 13}, []uint64{14}
	}
	return rows
}

func storedBlock(name string, count int) []byte {
	archive := must(zip.OpenReader("testdata/blocks.zip"))
	defer archive.Close()
	return must(fs.ReadFile(archive, fmt.Sprint(name, "-", count)))
}

// spell lists some rows in an order of its own.
func spell(rows column.Rows) string {
	lines := make([]string, len(rows.Patients))
	for row, patient := range rows.Patients {
		lines[row] = fmt.Sprint(patient)
		for _, codes := range rows.Codes {
			lines[row] += fmt.Sprint(" ", codes[row])
		}
	}
	slices.SortFunc(lines, cmp.Compare)
	return fmt.Sprint(lines, rows.Former, rows.Doubted)
}

func TestTheBlocksOfEarlierReleasesGiveTheirRows(t *testing.T) {
	for name, table := range tables {
		for _, count := range sizes {
			if got, err := decode(table, storedBlock(name, count)); err != nil || spell(got) != spell(rowsOf(table, count)) {
				t.Errorf("%s with %d rows gives others, or %v", name, count, err)
			}
		}
	}
}

func TestABlockIsRefusedIfItIsChangedOrOfAnotherTable(t *testing.T) {
	block := storedBlock("runs-only", 100)
	for at := range block {
		changed := slices.Clone(block)
		changed[at]++
		for _, data := range [][]byte{changed, block[:at]} {
			if _, err := decode(tables["runs-only"], data); !errors.Is(err, errDamaged) {
				t.Fatalf("damage at byte %d gives %v", at, err)
			}
		}
	}
	for name, table := range tables {
		if _, err := decode(table, storedBlock("runs-only", 511)); (err == nil) != (name == "runs-only") {
			t.Errorf("as a block of %s it gives %v", name, err)
		}
	}
}
