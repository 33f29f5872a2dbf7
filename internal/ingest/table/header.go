package table

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"ration/internal/schema"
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

// findHeader tries each delimiter and line end on the first rows of a file. The first row that
// has two of the wanted names decides which are right, so no text in a later row has a say.
func (p *part) findHeader(head []byte) (header, error) {
	rows, wanted := firstRows(head, p.options.Quoting), p.options.Wanted
	if len(rows) == 0 {
		return header{}, errors.New("the file is empty; it needs at least a header, so copy or export it again")
	}
	if len(wanted) == 0 {
		p.top = topRows(rows)
		return header{}, nil
	}
	for _, rival := range p.options.Rivals { // no other name would show the header
		if !slices.ContainsFunc(rows, func(row header) bool { return row.matches(wanted) > 0 }) &&
			slices.ContainsFunc(rows, func(row header) bool { return row.matches([]string{rival}) > 0 }) {
			wanted = []string{rival}
		}
	}
	inAnyDialect := slices.Clone(rows)
	if at := slices.IndexFunc(rows, func(row header) bool { return row.matches(wanted) >= min(2, len(wanted)) }); at >= 0 {
		found := rows[at].dialect
		rows = slices.DeleteFunc(rows, func(row header) bool { return row.dialect != found })
	}
	best := slices.MaxFunc(rows, func(a, b header) int { return a.matches(wanted) - b.matches(wanted) })
	if best.matches(wanted) == 0 {
		return header{}, fmt.Errorf("none of the first %d rows is a header with the columns %s; "+
			"the file needs one, separated by commas, semicolons, tabs or pipes%s",
			headerRows, strings.Join(wanted, ", "), encodingAdvice(string(head[:best.endBytes])))
	}
	// A row that lacks some of the names is the header all the same, if a table begins under it.
	for i, row := range rows[:len(rows)-1] {
		below := rows[i+1]
		if row.dialect == best.dialect && below.line < best.line && row.matches(wanted) >= min(2, max(1, len(wanted)-1)) &&
			len(below.names) == len(row.names) && below.filled() > 1 && below.matches(wanted) == 0 {
			best = row
		}
	}
	var err error
	if best.positions, err = p.locate(best.names); err != nil {
		return header{}, err
	}
	if best.nextLine > best.line+1 && !p.options.Multiline {
		return header{}, errLineBreak(best.line)
	}
	if err := p.checkAbove(best, inAnyDialect); err != nil {
		return header{}, err
	}
	best.dialect.multiline = p.options.Multiline
	return best, nil
}

// checkAbove notes the titles, and refuses a row that is none. Such a row has a record's values, or it and a later
// one of its width each have a date, and a digit in a field that is no date.
func (p *part) checkAbove(under header, rows []header) error {
	const problem = "line %d is a row of data above the header, which is on line %d; " +
		"move the header to the top, or put the files that were joined in a folder, and load that"
	type layout struct {
		dialect dialect
		width   int
	}
	orTitle := fmt.Sprintf(". If it is a title, which can look the same, take it out or load with --header-line %d", under.line)
	dated, keys := map[layout]int64{}, p.keysBelow(under, rows)
	for _, row := range rows {
		if row.dialect.newline != under.dialect.newline || row.line >= under.line {
			continue
		}
		if row.dialect == under.dialect {
			p.titles = append(p.titles, row.line)
		}
		if under.line == p.options.HeaderLine {
			continue
		}
		if row.dialect == under.dialect && p.isRecord(row.names, under) {
			return fmt.Errorf(problem, row.line, under.line)
		}
		if p.options.HoldsRecord != nil && p.options.HoldsRecord(row.names, keys) {
			return fmt.Errorf(problem+"%s", row.line, under.line, orTitle)
		}
		if p.hasDateAndID(row.names) {
			like := layout{row.dialect, len(row.names)}
			if line, found := dated[like]; found {
				return fmt.Errorf(problem+"%s", line, under.line, orTitle)
			}
			dated[like] = row.line
		}
	}
	return nil
}

// keysBelow returns the first values of Options.Key.
func (p *part) keysBelow(above header, rows []header) (keys []string) {
	wanted := slices.Index(p.options.Wanted, p.options.Key)
	if wanted < 0 || above.positions[wanted] == inPath {
		return nil
	}
	for _, row := range rows {
		if row.dialect == above.dialect && row.line > above.line && len(row.names) == len(above.names) {
			keys = append(keys, row.names[above.positions[wanted]])
		}
	}
	return keys
}

func (p *part) hasDateAndID(fields []string) bool {
	isDate := func(field string) bool { return p.options.IsDate != nil && p.options.IsDate([]byte(field)) }
	return slices.ContainsFunc(fields, isDate) &&
		slices.ContainsFunc(fields, func(field string) bool { return strings.ContainsAny(field, "0123456789") && !isDate(field) })
}

func (p *part) isRecord(fields []string, under header) bool {
	test := p.options.IsRecord
	if len(fields) > len(under.names) { // a title, or a row of an export with further columns
		test = p.options.IsSurelyRecord
	}
	if test == nil || len(fields) < len(under.names) {
		return false
	}
	values := make([][]byte, len(under.positions))
	for i, position := range under.positions {
		if position != inPath {
			values[i] = []byte(fields[position])
		}
	}
	return test(values)
}

// firstRows returns the first rows as every dialect reads them, in the order of their ends.
func firstRows(head []byte, quotes Quoting) (rows []header) {
	for _, newline := range []byte("\n\r") {
		if newline == '\r' && bytes.Count(head, []byte("\r")) == bytes.Count(head, []byte("\r\n")) {
			break
		}
		for _, delimiter := range []byte(",;\t|") {
			tried := dialect{delimiter: delimiter, newline: newline, unquoted: quotes == NoQuotes, multiline: true}
			rows = append(rows, tried.firstRows(head)...)
		}
	}
	slices.SortStableFunc(rows, func(a, b header) int { return a.endBytes - b.endBytes })
	return rows
}

// firstRows ends where the text shows that its lines end in another way.
func (d dialect) firstRows(head []byte) (rows []header) {
	s := scanner{dialect: d, text: bytes.Clone(head), line: 1}
	for s.more() && s.line <= headerRows {
		before := s
		fields, err := s.next()
		if err != nil {
			// A title may hold quotation marks of any kind.
			_, s.text, _ = bytes.Cut(before.text, []byte{d.newline})
			copy(s.text, head[len(head)-len(s.text):])
			s.line, fields = before.line+1, nil
		}
		row := header{dialect: d, line: before.line, endBytes: len(head) - len(s.text), nextLine: s.line}
		isHalfOfCRLF := d.newline == '\r' && bytes.HasPrefix(bytes.TrimLeft(s.text, "\r"), []byte("\n"))
		if isHalfOfCRLF || d.hasBareLineEnd(head[len(head)-len(before.text):row.endBytes]) {
			break
		}
		for _, field := range fields {
			row.names = append(row.names, string(trim(field)))
		}
		if row.filled() > 0 {
			rows = append(rows, row)
		}
	}
	return rows
}

// hasBareLineEnd reports whether a line ends in the middle of a row, outside its quotation marks.
func (d dialect) hasBareLineEnd(row []byte) bool {
	quoted := false
	for _, b := range bytes.TrimSpace(row) {
		switch {
		case b == '"' && !d.unquoted:
			quoted = !quoted
		case !quoted && b != d.newline && (b == '\r' || b == '\n'):
			return true
		}
	}
	return false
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
		present[schema.Identifier(name)] = true
	}
	for _, name := range wanted {
		if present[schema.Identifier(name)] {
			count++
		}
	}
	return count
}

// topRows returns the rows in the dialect that most often splits a row as it does the one
// above, or else in the one that gives the widest row.
func topRows(rows []header) (top []Row) {
	alike, lastWidth := map[dialect]int{}, map[dialect]int{}
	for _, row := range rows {
		if len(row.names) > 1 && len(row.names) == lastWidth[row.dialect] {
			alike[row.dialect]++
		}
		lastWidth[row.dialect] = len(row.names)
	}
	best := slices.MaxFunc(rows, func(a, b header) int { return cmp.Or(alike[a.dialect]-alike[b.dialect], a.filled()-b.filled()) })
	for _, row := range rows {
		if row.dialect == best.dialect {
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

// Signs returns the marks that are part of a name's meaning, as in NEUT#, NEUT% and ER-.
func Signs(name string) (signs string) {
	for i, r := range name {
		if unicode.IsSymbol(r) || r == '#' || r == '%' || r == '-' && i == len(name)-1 {
			signs += string(r)
		}
	}
	return signs
}

// matching returns the positions of the names that fit a wanted one best: those spelled exactly, or else
// with the same signs. One of the two may lack the signs, unless they tell wanted columns apart.
// Only a name in SQL, which can have none, is spared a # or %: CD4 is a count, and CD4% a share.
func matching(names, wanted []string, name string) []int {
	identifier, signs := schema.Identifier(name), Signs(name)
	hasTwin := slices.ContainsFunc(wanted, func(other string) bool { return schema.Identifier(other) == identifier && Signs(other) != signs })
	var exact, similar, loose []int
	for position, found := range names {
		switch {
		case found == name:
			exact = append(exact, position)
		case found == "" || schema.Identifier(found) != identifier:
		case Signs(found) == signs:
			similar = append(similar, position)
		case name != identifier && strings.ContainsAny(signs+Signs(found), "#%"):
		case !hasTwin && (signs == "" || Signs(found) == ""):
			loose = append(loose, position)
		}
	}
	if len(exact) > 0 {
		return exact
	}
	return append(similar, loose...)
}

// locate returns the position of each wanted column. A header beats a stand-in, and either beats a folder's name.
func (p *part) locate(names []string) ([]int, error) {
	wanted, fromPath := slices.Clone(p.options.Wanted), p.fromPath
	for i, name := range wanted {
		if standIn, found := p.options.StandIns[name]; found && len(matching(names, wanted, name)) == 0 {
			wanted[i] = standIn
		}
	}
	has := func(name string) bool { return len(matching(names, []string{name}, name)) > 0 }
	for _, rival := range p.options.Rivals {
		if !has(rival) || schema.Identifier(rival) == schema.Identifier(wanted[0]) {
			continue
		} else if has(wanted[0]) {
			return nil, fmt.Errorf("the file has both %s and %s, and either may hold the patients' IDs; keep only the column that does", wanted[0], rival)
		}
		wanted[0], p.options.Key = rival, rival
		if p.options.ID != "" {
			p.options.ID = rival
		}
	}
	p.options.Wanted = wanted
	var positions []int
	var missing []string
	for i, name := range wanted {
		exact := matching(names, wanted, name)
		_, isInPath := fromPath[schema.Identifier(name)]
		switch {
		case len(exact) == 0 && isInPath:
			exact = []int{inPath}
		case len(exact) == 0 && i < len(p.options.Optional) && p.options.Optional[i], len(exact) != 1 && p.options.isSpare(i):
			exact, p.kinds[i] = []int{inPath}, Absent // the path gives it no value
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
