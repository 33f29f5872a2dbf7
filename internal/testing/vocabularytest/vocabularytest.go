// Package vocabularytest makes up vocabularies of any size, with scattered IDs and a hierarchy in which a concept can have several parents.
package vocabularytest

import (
	"bytes"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"

	"ration/internal/schema"
	"ration/internal/vocabulary"
)

// Made is a vocabulary of so many concepts, which are numbered from 0. A concept's parents come before it.
type Made int

// children is how many concepts have the same first parent. With the second parents, 10 million concepts have about 80 million ancestor rows.
const children = 16

// ID returns a concept's ID. Neighbours in the hierarchy are far apart, and the IDs are about as dense as Athena's.
func (Made) ID(number int) int { return 1 + (number+1)*7_654_321%45_000_017 }

func parents(number int) []int {
	switch first := (number - 1) / children; {
	case number == 0:
		return nil
	case number%4 == 0 && first > 1:
		return []int{first, first/2 + number*31%(first/2)}
	default:
		return []int{first}
	}
}

var words = strings.Fields("acute chronic metformin insulin fracture asthma oral tablet disorder kidney left Crohn's 5\" needle é injection,")

// Rows yields a table's rows, with dates as Athena writes them. Each is valid until the next.
func (m Made) Rows(t vocabulary.Table) iter.Seq[[]string] { return m.rowsOf(t, 0, int(m)) }

func (m Made) rowsOf(t vocabulary.Table, from, to int) iter.Seq[[]string] {
	return func(yield func([]string) bool) {
		id := func(number int) string { return strconv.Itoa(m.ID(number)) }
		for n := from; n < to; n++ {
			start, end, invalid, standard := strconv.Itoa(19700101+n%50*10000), "20991231", "", "S"
			if n%11 == 10 {
				end, invalid, standard = "20200131", "D", ""
			}
			var rows [][]string
			switch t {
			case vocabulary.Concept:
				name := words[n%len(words)] + " " + words[n/len(words)%len(words)] + " of the usual length, number " + strconv.Itoa(n)
				if n%1000 == 7 {
					name = "Warfarin " + name
				}
				domain := []string{"Condition", "Drug", "Measurement"}[n%3]
				rows = append(rows, []string{id(n), name, domain, []string{"SNOMED", "RxNorm", "LOINC", "ICD10CM"}[n%4], "Made", standard, "C" + strconv.Itoa(n), start, end, invalid})
			case vocabulary.Ancestor:
				levels := map[int][2]int{n: {0, 0}}
				for level, above := 1, parents(n); len(above) > 0; level++ {
					var next []int
					for _, ancestor := range above {
						known, found := levels[ancestor]
						if !found {
							known[0] = level
						}
						levels[ancestor], next = [2]int{known[0], level}, append(next, parents(ancestor)...)
					}
					slices.Sort(next)
					above = slices.Compact(next)
				}
				for _, ancestor := range slices.Sorted(maps.Keys(levels)) {
					apart := levels[ancestor]
					rows = append(rows, []string{id(ancestor), id(n), strconv.Itoa(apart[0]), strconv.Itoa(apart[1])})
				}
			default:
				target := n - n%2
				rows = append(rows, []string{id(n), id(target), "Maps to", start, end, invalid}, []string{id(target), id(n), "Mapped from", start, end, invalid})
				for _, parent := range parents(n) {
					rows = append(rows, []string{id(n), id(parent), "Is a", start, "20991231", ""})
				}
			}
			for _, row := range rows {
				if !yield(row) {
					return
				}
			}
		}
	}
}

// Header returns the first line of a table, as Athena writes it.
func Header(t vocabulary.Table) string {
	var names []string
	for _, column := range t.Columns() {
		names = append(names, column.Name)
	}
	return strings.Join(names, "\t") + "\n"
}

// Text returns the further lines, for the concepts from one number up to before another.
func (m Made) Text(t vocabulary.Table, from, to int) (text []byte) {
	for row := range m.rowsOf(t, from, to) {
		text = append(append(text, strings.Join(row, "\t")...), '\n')
	}
	return text
}

// Bytes returns the vocabulary's file.
func (m Made) Bytes() []byte {
	var file bytes.Buffer
	_, err := vocabulary.Write(&file, func(t vocabulary.Table) ([]*vocabulary.Rows, error) {
		rows, values := vocabulary.NewRows(t), make([][]byte, len(t.Columns()))
		for row := range m.Rows(t) {
			for i, value := range row {
				values[i] = []byte(value)
			}
			if err := rows.Add(values); err != nil {
				return nil, err
			}
		}
		return []*vocabulary.Rows{rows}, nil
	})
	if err != nil {
		panic(err)
	}
	return file.Bytes()
}

// Declared returns the vocabulary for a schema, with its file in memory.
func (m Made) Declared() *schema.Vocabulary {
	file, err := Open(m.Bytes())
	if err != nil {
		panic(err)
	}
	declared := &schema.Vocabulary{Pieces: []string{strconv.Itoa(int(m))}}
	declared.Ancestors, declared.Relationships = int64(file.Len(vocabulary.Ancestor)), int64(file.Len(vocabulary.Relationship))
	declared.Attach(func() *vocabulary.File { return file })
	return declared
}

// Open opens a file that is taken to be sound.
func Open(data []byte) (*vocabulary.File, error) {
	var sums vocabulary.Sums
	_, _ = sums.Write(data) // which can't fail
	return vocabulary.Open(data, sums.OfPages)
}
