package vocabulary_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"ration/internal/format"
	"ration/internal/testing/vocabularytest"
	"ration/internal/vocabulary"
)

// made has names that fill several stretches of a search, and enough rows to be sorted in parts.
const made = vocabularytest.Made(6000)

func open(t *testing.T) *vocabulary.File {
	file, err := vocabularytest.Open(made.Bytes())
	if err != nil {
		t.Fatal(err)
	}
	return file
}

func TestEachIndexFindsTheRowsThatASearchOfAllWould(t *testing.T) {
	file, random := open(t), rand.New(rand.NewPCG(1, 1))
	for table := range vocabulary.Table(len(vocabulary.Names)) {
		for column := range table.IDs() {
			var spans []vocabulary.Span
			for first := uint32(0); first < 46_000_000; first += 2 + spans[len(spans)-1].Last - first + uint32(random.IntN(1+random.IntN(900_000))) {
				spans = append(spans, vocabulary.Span{First: first, Last: first + uint32(random.IntN(1+random.IntN(100_000)))})
			}
			var got, want []string
			for row := range made.Rows(table) {
				id, _ := strconv.Atoi(row[column])
				if slices.ContainsFunc(spans, func(span vocabulary.Span) bool { return int(span.First) <= id && id <= int(span.Last) }) {
					want = append(want, strings.Join(row, "|"))
				}
			}
			for row := range file.Rows(table, column, spans) {
				got = append(got, spell(file, table, row))
			}
			slices.Sort(got)
			if slices.Sort(want); len(want) == 0 || !slices.Equal(got, want) {
				t.Errorf("%v by column %d has %d rows, want %d or others", table, column, len(got), len(want))
			}
		}
	}
}

func spell(file *vocabulary.File, table vocabulary.Table, row vocabulary.Row) string {
	var values []string
	traits := file.Traits(table, row.Traits)
	for position, column := range table.Columns() {
		switch {
		case position < table.IDs():
			values = append(values, strconv.Itoa(int(row.IDs[position])))
		case !table.IsTrait(position):
			values = append(values, string(file.Text(row, position)))
		case column.Kind == vocabulary.Date:
			values, traits = append(values, strings.ReplaceAll(traits[0], "-", "")), traits[1:]
		default:
			values, traits = append(values, traits[0]), traits[1:]
		}
	}
	return strings.Join(values, "|")
}

func TestASearchMissesNoConceptAndGivesNoneTwice(t *testing.T) {
	file := open(t)
	for _, text := range []string{"WARFARIN", "e", "usual length, number", "5\" n", "é", "9acute", "number 5999"} {
		found := slices.Collect(file.Search(vocabulary.NameColumn, text, func(int) {}))
		for row := range file.Rows(vocabulary.Concept, 0, vocabulary.Everything) {
			if len(found) > 0 && found[0] == row {
				found = found[1:]
			} else if name := file.Text(row, vocabulary.NameColumn); bytes.Contains(bytes.ToLower(name), []byte(strings.ToLower(text))) {
				t.Fatalf("a search for %q misses %s", text, name)
			}
		}
		if len(found) > 0 {
			t.Errorf("a search for %q is out of order", text)
		}
	}
}

func TestTheSameRowsGiveTheSameBytesInAnyOrderAndParts(t *testing.T) {
	var file bytes.Buffer
	_, err := vocabulary.Write(&file, func(table vocabulary.Table) ([]*vocabulary.Rows, error) {
		parts, rows := []*vocabulary.Rows{vocabulary.NewRows(table), vocabulary.NewRows(table), vocabulary.NewRows(table)}, slices.Collect(made.Rows(table))
		for _, i := range rand.New(rand.NewPCG(2, 2)).Perm(len(rows)) {
			if err := parts[i%2].Add(bytes.Split([]byte(strings.Join(rows[i], "\t")), []byte("\t"))); err != nil {
				return nil, err
			}
		}
		return parts, nil
	})
	if err != nil || !bytes.Equal(file.Bytes(), made.Bytes()) {
		t.Errorf("got other bytes, or %v", err)
	}
}

func TestOnlyAWholeFileOfAKnownFormatOpens(t *testing.T) {
	data := vocabularytest.Made(5).Bytes()
	for length := range len(data) {
		if _, err := vocabularytest.Open(data[:length]); err == nil {
			t.Fatalf("the first %d of %d bytes open", length, len(data))
		}
	}
	data[len("RATVOCAB")]++
	if _, err := vocabularytest.Open(data); !errors.Is(err, format.ErrNewer) {
		t.Errorf("a later format gave %v", err)
	}
}

func TestALoadLearnsExactlyTheConceptsAndZero(t *testing.T) {
	ids, err := vocabulary.DecodeIDs(vocabulary.EncodeIDs(open(t).Known(vocabulary.Everything)))
	if err != nil || !ids.Has(0) || ids.Has(vocabulary.MaxID) {
		t.Fatalf("wrong ends, or %v", err)
	}
	for number := range 2 * int(made) {
		if ids.Has(uint32(made.ID(number))) != (number < int(made)) {
			t.Fatalf("wrong about concept number %d", number)
		}
	}
}
