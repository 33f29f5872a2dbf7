package ingest

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"ration/internal/ingest/table"
	"ration/internal/schema"
)

// A vocabulary is what the schema says that a column's texts mean.
type vocabulary struct {
	// named holds a category's values, and any column's missing and map.
	named map[string]uint32
	// loose holds the same by their looseKey, or ambiguous where several have one key.
	loose      map[string]uint32
	ignoreCase bool
	other      *uint32 // the code of every further text
	// lowerCase holds the texts that stand for a value, in that case. If none is among them, None may not be missing.
	lowerCase map[string]bool
	// listed holds those of a number's missing and map that are numbers, which match in any spelling.
	listed []listedNumber
	// sameNumber holds two of a category's values that are one number, such as 414 and 0414.
	sameNumber []string
	numbered   []numberedCode // in order, if there is an other
	hasPoints  bool           // some value is a number with a point, so 250.0 may not be 250
	// reversed is for a boolean whose map gives a usual spelling the opposite value. The others then mean nothing.
	reversed bool
}

type listedNumber struct {
	value, finely int64 // in the column's places, and as readFinely gives it
	code          uint32
}

const ambiguous = ^uint32(0)

func newVocabulary(column *schema.Column, ignoreCase bool) vocabulary {
	v, codeOf := vocabulary{named: map[string]uint32{}, loose: map[string]uint32{}, lowerCase: map[string]bool{}, ignoreCase: ignoreCase}, column.Coder()
	byNumber := map[float64]string{}
	for code, value := range column.Values {
		v.named[value], v.lowerCase[strings.ToLower(value)] = uint32(code), true
		v.hasPoints = v.hasPoints || strings.Contains(value, ".") && charsetOf([]byte(value))&letters == 0
		if number, err := strconv.ParseFloat(value, 64); err == nil && charsetOf([]byte(value))&letters == 0 {
			if earlier, taken := byNumber[number]; taken && len(value) <= spreadsheetDigits {
				v.sameNumber = []string{earlier, value}
			}
			byNumber[number] = value
		}
	}
	for _, text := range column.Missing {
		v.named[text] = column.Null()
	}
	for text, value := range column.Map {
		v.named[text], _ = codeOf(value)
		v.lowerCase[strings.ToLower(text)] = true
		if usual, problem := boolean([]byte(text)); column.Type == schema.Boolean && problem == 0 && v.named[text] == 1-usual {
			v.reversed = true
		}
	}
	for text, code := range v.named {
		key := looseKey([]byte(text), ignoreCase)
		if earlier, taken := v.loose[key]; taken && earlier != code {
			code = ambiguous
		}
		v.loose[key] = code
	}
	for _, text := range slices.Concat(column.Missing, slices.Sorted(maps.Keys(column.Map))) {
		if value, ok := new(numberReader).read([]byte(text), &field{column: column}, 1); ok {
			v.listed = append(v.listed, listedNumber{value, readFinely([]byte(text), '.', column), v.named[text]})
		}
	}
	if column.Other != nil {
		code, _ := codeOf(*column.Other)
		v.other, v.numbered = &code, numberedCodes(v.named, code)
	}
	return v
}

// checkKind refuses a type of Parquet that has lost what the column needs.
func (f *field) checkKind(kind table.Kind) error {
	isCategory := f.column != nil && f.column.Type == schema.Category
	switch {
	case kind == table.FixedBytes && !isCategory:
		return fmt.Errorf("column %s holds raw bytes, such as 128-bit integers; export it as text or as 64-bit numbers", f.header)
	case kind == table.Float32 && f.dates != nil && !f.yearAlone && !f.dates.ReadsMonths():
		return fmt.Errorf("column %s holds dates as 32-bit floats, which round 20260303 to 20260304; export it as dates, text or integers, from the original source", f.header)
	case kind >= table.ExactNumber && f.sameNumber != nil:
		return fmt.Errorf("column %s holds numbers, in which the declared values %s and %s are the same; export it as text, from the original source",
			f.header, f.sameNumber[0], f.sameNumber[1])
	}
	return nil
}

// respelled looks for a text that the schema names in another typography, or that has been
// through a number, as 8507.0 and 1e+05 have.
func (f *field) respelled(text []byte) (code uint32, found bool) {
	code, found = f.loose[f.spellingOf(text)]
	return code, found && code != ambiguous
}

// spellingOf returns the key of loose under which a text is looked for.
func (f *field) spellingOf(text []byte) string {
	text = plainText(text)
	if !f.hasPoints && charsetOf(text)&numberMarks != 0 {
		if _, named := f.loose[looseKey(text, f.ignoreCase)]; !named {
			text = bytes.TrimSuffix(cutZeroFraction(text), []byte(",0"))
			if number, isNumber := readScientific(text); isNumber && !number.doubtful && !number.rounded {
				text = number.full
			}
		}
	}
	return looseKey(text, f.ignoreCase)
}

func (f *field) category(text []byte) (uint32, Problem) {
	if code, ok := f.named[string(text)]; ok {
		return code, 0
	}
	if isBlank(text) && !f.lowerCase[strings.ToLower(string(text))] {
		return f.column.Null(), Empty
	}
	if code, ok := f.respelled(text); ok {
		return code, Respelled
	}
	return f.column.Null(), Undeclared
}

// mapped returns what missing or map makes of a number or a boolean.
func (f *field) mapped(text []byte) (code uint32, found bool) {
	if code, found = f.named[string(text)]; found || charsetOf(text)&(numberMarks|unusualBytes) == 0 {
		return code, found
	}
	if text = cutZeroFraction(plainText(text)); f.column.Type == schema.Boolean {
		text = bytes.TrimSuffix(text, []byte(",0"))
	}
	code, found = f.named[string(text)]
	return code, found
}

func isBlank(text []byte) bool { return table.IsMissing(text) }

// whyNull names the problem of a text that could not be read.
func whyNull(text []byte) Problem {
	if isBlank(text) {
		return Empty
	}
	return Unreadable
}

func boolean(text []byte) (uint32, Problem) {
	switch string(text) {
	case "false", "False", "FALSE", "f", "F", "no", "No", "NO", "n", "N", "0", "0.0", "0,0":
		return 0, 0
	case "true", "True", "TRUE", "t", "T", "yes", "Yes", "YES", "y", "Y", "1", "1.0", "1,0":
		return 1, 0
	}
	if plain := plainText(text); !bytes.Equal(plain, text) {
		return boolean(plain)
	}
	return 2, whyNull(text)
}

func (r *numberReader) code(f *field, text []byte, line int64) (uint32, Problem) {
	r.isRounded = false
	value, ok := r.read(text, f, line)
	if !ok {
		value, ok = r.read(plainText(text), f, line)
	}
	if !ok {
		return f.column.Null(), whyNull(text)
	}
	for _, listed := range f.listed {
		if listed.value != value {
			continue
		}
		if finely := readFinely(text, r.mark, f.column); listed.finely == finely || listed.finely == sevenDigits(finely) {
			return listed.code, 0
		}
	}
	if c := f.column; c.Type == schema.Concept {
		switch isWhole := allDigits(text) || readFinely(text, r.mark, c) == readFinely(strconv.AppendInt(nil, value, 10), r.mark, c); {
		case value < 0 || value > c.Max || !isWhole: // the nearest ID would be another concept
			return c.Null(), NoConcept
		case c.Known != nil && !c.Known.Has(uint32(value)):
			return uint32(value), UnknownConcept
		case c.OfDomain != nil && value != 0 && !c.OfDomain.Has(uint32(value)):
			return uint32(value), OutsideDomain
		}
		return uint32(value), 0
	}
	code, problem := clamp(f.column, value)
	if problem == 0 && r.isRounded {
		return code, Rounded
	} else if problem == 0 || f.column.Literal {
		return code, problem
	}
	finely := readFinely(text, r.mark, f.column)
	if problem == BelowMin && value < 0 && f.column.Min >= 0 || isNines(finely, f.column) || isNines(sevenDigits(finely), f.column) {
		problem = MissingCode
	}
	return code, problem
}

const morePlaces = 4

// readFinely keeps more places than a column does, which tells a listed 99.9 from a 99.8 that also rounds to 100.
func readFinely(text []byte, mark byte, column *schema.Column) int64 {
	value, _ := (&numberReader{mark: mark}).read(plainText(text), &field{column: &schema.Column{Places: column.Places + morePlaces}}, 1)
	return value
}

// sevenDigits rounds off what a 32-bit float may have changed, as in 999.900024.
func sevenDigits(finely int64) int64 {
	unit := int64(1)
	for max(finely, -finely)/unit >= 1e7 {
		unit *= 10
	}
	return (finely/unit + finely%unit*2/unit) * unit
}

// isNines reports whether a number from readFinely is 99, -999, 999.9 or the like.
func isNines(finely int64, column *schema.Column) bool {
	for places := column.Places + morePlaces; places > 0 && finely%10 == 0; places-- {
		finely /= 10
	}
	digits := strconv.FormatInt(finely, 10)
	return len(digits) > 1 && strings.Trim(digits, "-9") == ""
}

func clamp(column *schema.Column, value int64) (uint32, Problem) {
	switch {
	case value < column.Min:
		return 0, BelowMin
	case value > column.Max:
		return uint32(column.Max - column.Min), AboveMax
	}
	return uint32(value - column.Min), 0
}
