package table

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// headerRows is how far down a file the header may be, below titles and notes.
const headerRows = 100

// A header is a row that may be the one that names the columns.
type header struct {
	dialect   dialect
	names     []string
	positions []int // of the wanted columns
	endBytes  int
	nextLine  int64
}

// findHeader tries each delimiter on the first rows of a file. The wanted names
// decide which row and which delimiter are right, so nothing is guessed.
func findHeader(head []byte, wanted []string) (header, error) {
	rows := firstRows(head)
	if len(rows) == 0 {
		return header{}, errors.New("the file is empty; it needs at least a header")
	}
	if len(wanted) == 0 {
		return likeliestHeader(rows)
	}
	best := slices.MaxFunc(rows, func(a, b header) int { return a.matches(wanted) - b.matches(wanted) })
	if best.matches(wanted) == 0 {
		return header{}, fmt.Errorf("none of the first %d rows is a header with the columns %s; the file needs one, separated by commas, semicolons, tabs or pipes", headerRows, strings.Join(wanted, ", "))
	}
	var err error
	best.positions, err = locate(best.names, wanted)
	return best, err
}

func firstRows(head []byte) (rows []header) {
	newline := byte('\n')
	if bytes.Count(head, []byte("\r")) > 2*bytes.Count(head, []byte("\n")) {
		newline = '\r'
	}
	for _, delimiter := range []byte(",;\t|") {
		s := scanner{dialect: dialect{delimiter, newline}, text: bytes.Clone(head), line: 1}
		for s.more() && s.line <= headerRows {
			before := s
			fields, err := s.next()
			if err != nil {
				// A title may hold quotation marks of any kind.
				_, s.text, _ = bytes.Cut(before.text, []byte{newline})
				copy(s.text, head[len(head)-len(s.text):])
				s.line = before.line + 1
				continue
			}
			row := header{dialect: s.dialect, endBytes: len(head) - len(s.text), nextLine: s.line}
			for _, field := range fields {
				row.names = append(row.names, string(trim(field)))
			}
			if row.filled() > 0 {
				rows = append(rows, row)
			}
		}
	}
	return rows
}

func (h header) filled() (count int) {
	for _, name := range h.names {
		if name != "" {
			count++
		}
	}
	return count
}

func (h header) matches(wanted []string) (count int) {
	present := map[string]bool{}
	for _, name := range h.names {
		present[Identifier(name)] = true
	}
	for _, name := range wanted {
		if present[Identifier(name)] {
			count++
		}
	}
	return count
}

// likeliestHeader returns the first row that is about as wide as any, unless
// it holds a number or a date. Such a row is a record, and must not be taken
// for public names.
func likeliestHeader(rows []header) (header, error) {
	widest := slices.MaxFunc(rows, func(a, b header) int { return a.filled() - b.filled() })
	first := rows[slices.IndexFunc(rows, func(row header) bool {
		return row.dialect == widest.dialect && 3*row.filled() > 2*widest.filled()
	})]
	for _, name := range first.names {
		digits := 0
		for _, r := range name {
			if unicode.IsDigit(r) {
				digits++
			}
		}
		if name != "" && 2*digits >= len(name) && unicode.IsDigit(rune(strings.TrimLeft(name, "+-")[0])) {
			return header{}, fmt.Errorf("line %d holds a number or a date, so it looks like a record; put a header that names the columns above it", first.nextLine-1)
		}
	}
	return first, nil
}

// Identifier spells a header as a schema would: "Visit Date" is visit_date.
func Identifier(name string) string {
	words := strings.FieldsFunc(strings.ToLower(name), func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
	return strings.Join(words, "_")
}

// locate returns the position of each wanted column. A name that is spelled
// exactly beats one that differs in case or punctuation.
func locate(names, wanted []string) ([]int, error) {
	var positions []int
	var missing []string
	for _, name := range wanted {
		var exact, similar []int
		for position, found := range names {
			if found == name {
				exact = append(exact, position)
			} else if found != "" && Identifier(found) == Identifier(name) {
				similar = append(similar, position)
			}
		}
		if len(exact) == 0 {
			exact = similar
		}
		switch {
		case len(exact) > 1:
			return nil, fmt.Errorf("columns %d and %d are both named %s; rename or remove one", exact[0]+1, exact[1]+1, name)
		case len(exact) == 0 && !slices.Contains(missing, name):
			missing = append(missing, name)
		}
		positions = append(positions, exact...)
	}
	if len(missing) > 0 {
		return nil, fmt.Errorf("the header lacks %s, which the schema needs; it has %.400s", strings.Join(missing, ", "), strings.Join(names, ", "))
	}
	return positions, nil
}
