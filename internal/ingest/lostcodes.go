package ingest

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"ration/internal/ingest/table"
	"ration/internal/schema"
)

// A numberedCode is a text that the schema names, and that a program would take for a number.
type numberedCode struct {
	number float64
	text   string
}

// numberedCodes returns, in order, those that would be miscounted as other.
func numberedCodes(named map[string]uint32, other uint32) (codes []numberedCode) {
	for text, code := range named {
		if number, err := strconv.ParseFloat(text, 64); err == nil && code != other && strings.ContainsAny(text, "0123456789") {
			codes = append(codes, numberedCode{number, text})
		}
	}
	slices.SortFunc(codes, func(a, b numberedCode) int {
		return cmp.Or(cmp.Compare(a.number, b.number), cmp.Compare(a.text, b.text))
	})
	return codes
}

// checkIsNoLostCode refuses an undeclared text that is how a program writes a named one as a
// number. 2155 may be 02155, and 250.0 may be 250.00, but each may also be a code of its own.
func (f *field) checkIsNoLostCode(text []byte) error {
	written := strings.Replace(string(text), ",", ".", 1)
	if strings.Contains(written, ",") { // two commas are separators of thousands
		written = string(plainSpelling(text))
	}
	number, err := strconv.ParseFloat(written, 64)
	isPadded := len(text) > 1 && text[0] == '0' && written[1] != '.'
	if err != nil || isPadded {
		return nil
	}
	slack, isNumber := roundingSlack(text)
	at, _ := slices.BinarySearchFunc(f.numbered, number-slack, func(c numberedCode, least float64) int { return cmp.Compare(c.number, least) })
	if isNumber && at < len(f.numbered) && f.numbered[at].number <= number+slack {
		return fmt.Errorf("%s is %q, which may be the declared %s after it was stored as a number; export it as text from the original source, "+
			"or give --allow-bad-values if it is another code", f.header, text, f.numbered[at].text)
	}
	return nil
}

// checkFloats refuses codes that are too long for their floating-point type, if the schema has such a code too.
func (f *field) checkFloats(kind table.Kind, texts [][]byte, rows []int32) error {
	if f.column != nil && f.column.Type == schema.Concept {
		return f.checkConceptsAreWhole(kind, texts, rows)
	}
	if kind <= table.ExactNumber || len(f.numbered) == 0 || f.column.Type != schema.Category {
		return nil
	}
	longest := f.numbered[len(f.numbered)-1].text
	if holdsExactly(kind, []byte(longest)) {
		return nil
	}
	for _, row := range rows {
		if text := texts[row]; !isBlank(text) && !holdsExactly(kind, text) {
			return fmt.Errorf("%s is %q in a column of floats, which have too few digits for codes such as the declared %s; "+
				"export it as text from the original source, or give --allow-bad-values if no code was rounded", f.header, text, longest)
		}
	}
	return nil
}

// checkConceptsAreWhole refuses an ID that may have been rounded, since its neighbours are usually concepts too.
func (f *field) checkConceptsAreWhole(kind table.Kind, texts [][]byte, rows []int32) error {
	for _, row := range rows {
		text, isRounded := texts[row], false
		if kind == table.Float16 || kind == table.Float32 {
			isRounded = !isBlank(text) && !holdsExactly(kind, text)
		} else if len(text) > 1 && text[1]-'0' > 9 {
			number, _ := readScientific(text)
			isRounded = number.doubtful
		}
		if isRounded {
			return fmt.Errorf("%s is %q, which has been through a type with too few digits for concept IDs; "+
				"export it as whole numbers from the original source, or give --allow-bad-values if no ID was rounded", f.header, text)
		}
	}
	return nil
}

// roundingSlack returns how far a number may be from the one that was rounded to it. A long one
// that neither a spreadsheet nor a double would give has not been through a number.
func roundingSlack(text []byte) (slack float64, isNumber bool) {
	const leastDigits = 3 // of a spreadsheet's 1.55E+12
	if number, found := readScientific(text); found {
		kept := max(leastDigits, len(strings.TrimRight(string(number.full), "0")))
		return math.Pow10(len(number.full)-kept) / 2, true
	}
	switch digits := cutZeroFraction(text); {
	case len(digits) <= spreadsheetDigits || !allDigits(digits):
		return 0, true
	case strings.Trim(string(digits[spreadsheetDigits:]), "0") == "":
		return math.Pow10(len(digits) - spreadsheetDigits), true
	default:
		// A float is written with every digit, or with enough to name it and then zeros.
		number, _ := strconv.ParseFloat(string(digits), 64)
		return 0, strconv.FormatFloat(number, 'f', 0, 64) == string(digits) || strconv.FormatFloat(number, 'f', -1, 64) == string(digits) || holdsExactly(table.Float64, digits)
	}
}

// holdsExactly reports whether a floating-point type has room for the whole numbers around one.
func holdsExactly(kind table.Kind, digits []byte) bool {
	firstShared := [...]float64{table.Float16: 1 << 11, table.Float32: 1 << 24, table.Float64: 1 << 53}
	number, err := strconv.ParseFloat(string(digits), 64)
	return err == nil && math.Abs(number) < firstShared[kind]
}
