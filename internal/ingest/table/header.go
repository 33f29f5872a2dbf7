package table

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// headerRows is how far down a file the header may be, below titles and notes.
const headerRows = 100

// A header is a row that may be the one that names the columns.
type header struct {
	dialect   dialect
	names     []string
	positions []int // of the wanted columns
	line      int64
	endBytes  int
	nextLine  int64
}

// findHeader tries each delimiter on the first rows of a file. The wanted names
// decide which row and which delimiter are right, so nothing is guessed.
func (p *part) findHeader(head []byte) (header, error) {
	rows, wanted := firstRows(head, p.options.Quotes), p.options.Wanted
	if len(rows) == 0 {
		return header{}, errors.New("the file is empty; it needs at least a header")
	}
	if len(wanted) == 0 {
		p.top = topRows(rows)
		return header{}, nil
	}
	best := slices.MaxFunc(rows, func(a, b header) int { return a.matches(wanted) - b.matches(wanted) })
	if best.matches(wanted) == 0 {
		return header{}, fmt.Errorf("none of the first %d rows is a header with the columns %s; "+
			"the file needs one, separated by commas, semicolons, tabs or pipes%s",
			headerRows, strings.Join(wanted, ", "), encodingAdvice(string(head[:best.endBytes])))
	}
	var err error
	if best.positions, err = locate(best.names, wanted, p.fromPath); err != nil {
		return header{}, err
	}
	if best.nextLine > best.line+1 && !p.options.Multiline {
		return header{}, errLineBreak(best.line)
	}
	for _, row := range rows {
		if row.dialect == best.dialect && row.line < best.line && p.isRecord(row.names, best) {
			return header{}, fmt.Errorf("line %d is a row of data above the header, which is on line %d; "+
				"move the header to the top", row.line, best.line)
		}
	}
	best.dialect.multiline = p.options.Multiline
	return best, nil
}

func (p *part) isRecord(fields []string, under header) bool {
	if p.options.IsRecord == nil || len(fields) != len(under.names) {
		return false
	}
	values := make([][]byte, len(under.positions))
	for i, position := range under.positions {
		if position != inPath {
			values[i] = []byte(fields[position])
		}
	}
	return p.options.IsRecord(values)
}

func firstRows(head []byte, quotes Quotes) (rows []header) {
	newline := byte('\n')
	if bytes.Count(head, []byte("\r")) > 2*bytes.Count(head, []byte("\n")) {
		newline = '\r'
	}
	for _, delimiter := range []byte(",;\t|") {
		tried := dialect{delimiter: delimiter, newline: newline, unquoted: quotes == NoQuotes, multiline: true}
		s := scanner{dialect: tried, text: bytes.Clone(head), line: 1}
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
			row := header{dialect: s.dialect, line: before.line, endBytes: len(head) - len(s.text), nextLine: s.line}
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

// topRows returns the rows as the delimiter that gives the widest one splits them.
func topRows(rows []header) (top []Row) {
	widest := slices.MaxFunc(rows, func(a, b header) int { return a.filled() - b.filled() })
	for _, row := range rows {
		if row.dialect == widest.dialect {
			top = append(top, Row{row.line, row.names})
		}
	}
	return top
}

// encodingAdvice returns the end of a message about a header that may be in another encoding.
func encodingAdvice(text string) string {
	if utf8.ValidString(text) && !strings.Contains(text, "\x00") {
		return ""
	}
	return "; the text is not UTF-8, so name its encoding, as in --encoding windows-1252 or --encoding utf-16le"
}

// Identifier spells a header as a schema would: "Visit Date" is visit_date.
func Identifier(name string) string {
	words := strings.FieldsFunc(strings.ToLower(norm.NFC.String(name)), func(r rune) bool {
		return !unicode.IsLetter(r) && !unicode.IsDigit(r)
	})
	return strings.Join(words, "_")
}

// locate returns the position of each wanted column. A name that is spelled
// exactly beats one that differs in case or punctuation, and either beats a folder's name.
func locate(names, wanted []string, fromPath map[string]string) ([]int, error) {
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
		_, isInPath := fromPath[Identifier(name)]
		switch {
		case len(exact) == 0 && isInPath:
			exact = []int{inPath}
		case len(exact) > 1:
			return nil, fmt.Errorf("columns %d and %d are both named %s; rename or remove one", exact[0]+1, exact[1]+1, name)
		case len(exact) == 0 && !slices.Contains(missing, name):
			missing = append(missing, name)
		}
		positions = append(positions, exact...)
	}
	if len(missing) > 0 {
		present := strings.Join(names, ", ")
		return nil, fmt.Errorf("the header lacks %s, which the schema needs; it has %.400s%s",
			strings.Join(missing, ", "), strings.ToValidUTF8(present, "?"), encodingAdvice(present))
	}
	return positions, nil
}
