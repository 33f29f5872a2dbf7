package ingest

import (
	"bytes"
	"strconv"

	"ration/internal/schema"
)

// A numberReader reads numbers exactly, as programs and spreadsheets write
// them. Most spellings have one meaning. 1,234 and 1.234 have two, so without
// a declared mark they are read in the English way and remembered, and the load
// fails unless the rest of the column and of the file bear that out. With a declared mark, it
// fails if either goes against that.
type numberReader struct {
	mark byte // the declared decimal mark, or 0

	sawPoint, sawComma bool  // as the certain decimal mark of some number
	doubtful           doubt // the first such value
	commaInDoubt       bool  // in any of them

	isRounded bool // the last number of a literal column had more places than that keeps

	buffer []byte
}

// A doubt is a value such as 1,234. Its line is 0 if there is none.
type doubt struct {
	line         int64
	header, text string
}

func (d *doubt) note(line int64, header string, text []byte) {
	if d.line == 0 || line < d.line {
		*d = doubt{line, header, string(text)}
	}
}

func (d *doubt) merge(other doubt) {
	if other.line != 0 {
		d.note(other.line, other.header, []byte(other.text))
	}
}

func (r *numberReader) merge(other *numberReader) {
	r.sawPoint, r.sawComma = r.sawPoint || other.sawPoint, r.sawComma || other.sawComma
	r.doubtful.merge(other.doubtful)
	r.commaInDoubt = r.commaInDoubt || other.commaInDoubt
}

// settle returns a doubtful value that may have been misread, if there is one.
func (r *numberReader) settle() doubt {
	if r.mark != 0 && r.contradiction() == "" || r.mark == 0 && r.sawPoint && !r.sawComma {
		return doubt{}
	}
	return r.doubtful
}

// contradiction returns the end of a message if every certain decimal mark is another than the declared one.
func (r *numberReader) contradiction() string {
	switch {
	case r.mark == ',' && r.sawPoint && !r.sawComma:
		return " (comma was given, but other numbers have a point)"
	case r.mark == '.' && r.sawComma && !r.sawPoint:
		return " (point was given, but other numbers have a comma)"
	}
	return ""
}

// read returns a number in units of the column's last place, rounded half away
// from zero. A magnitude far beyond any bound is cut down, and stays beyond it.
func (r *numberReader) read(text []byte, f *field, line int64) (value int64, ok bool) {
	// The common case: a few digits, perhaps with a point and no more places than are kept.
	at, fraction := 0, -1
	for ; at < len(text) && len(text) <= 9; at++ {
		if digit := text[at] - '0'; digit <= 9 {
			value = value*10 + int64(digit)
		} else if text[at] == '.' && fraction < 0 {
			fraction = len(text) - at - 1
		} else {
			break
		}
	}
	if at == 0 || at < len(text) || fraction == 0 || fraction == 3 || fraction > f.column.Places {
		return r.readSlowly(text, f, line)
	}
	if fraction > 0 {
		r.sawPoint = true
	}
	for range f.column.Places - max(0, fraction) {
		value *= 10
	}
	return value, true
}

// A scanned number has its digits in the reader's buffer.
type scanned struct {
	wholeDigits, exponent int
	isNegative            bool
}

func (r *numberReader) scan(text []byte, header string, line int64) (n scanned, ok bool) {
	body, negative := cutSign(text)
	if negative && len(body) == 0 && bytes.ContainsAny(text, currencies) {
		r.buffer = r.buffer[:0]
		return n, true // the accounting format of spreadsheets writes zero as $ -
	}
	exponent := 0
	if at := bytes.IndexAny(body, "eE"); at >= 0 {
		parsed, err := strconv.ParseInt(string(body[at+1:]), 10, 16)
		if err != nil {
			return n, false
		}
		body, exponent = body[:at], int(parsed)
	}
	mark, doubtful := decimalMark(body)
	switch {
	case doubtful && exponent != 0:
		mark, doubtful = body[len(body)-len(".000")], false
	case doubtful && r.mark != 0:
		mark = r.mark
	}
	whole, fraction, hasFraction := bytes.Cut(body, []byte{mark})
	if r.buffer, ok = appendWhole(r.buffer[:0], whole); !ok || !allDigits(fraction) || len(whole)+len(fraction) == 0 {
		return n, false
	}
	switch {
	case doubtful:
		r.doubtful.note(line, header, text)
		r.commaInDoubt = r.commaInDoubt || bytes.IndexByte(body, ',') >= 0
	case hasFraction || bytes.ContainsAny(whole, ".,"):
		r.sawPoint, r.sawComma = r.sawPoint || mark == '.', r.sawComma || mark == ','
	}
	n = scanned{len(r.buffer), exponent, negative}
	r.buffer = append(r.buffer, fraction...)
	return n, true
}

func (r *numberReader) readSlowly(text []byte, f *field, line int64) (value int64, ok bool) {
	n, ok := r.scan(text, f.header, line)
	if !ok {
		return 0, false
	}
	if point := n.wholeDigits + n.exponent; f.column.Literal {
		digits, point := shortestDigits(r.buffer, point)
		value, r.isRounded = roundToOdd(digits, point+f.column.Places)
	} else {
		value = round(r.buffer, point+f.column.Places)
	}
	if n.isNegative {
		value = -value
	}
	return value, true
}

const currencies = "$€£"

// cutSign removes a currency symbol and a sign, which may be an accountant's parentheses.
func cutSign(text []byte) (body []byte, negative bool) {
	if len(text) > 0 && text[0]-'0' <= 9 && text[len(text)-1]-'0' <= 9 {
		return text, false
	}
	const padding = currencies + " \u00a0\u202f"
	text = bytes.Trim(text, padding)
	for _, sign := range [...][2]string{{"-", ""}, {"−", ""}, {"(", ")"}, {"", "-"}, {"+", ""}} {
		if rest, ok := bytes.CutPrefix(text, []byte(sign[0])); ok && bytes.HasSuffix(rest, []byte(sign[1])) {
			return bytes.Trim(rest[:len(rest)-len(sign[1])], padding), sign[0] != "+"
		}
	}
	return text, false
}

// decimalMark returns the mark that a number's own spelling implies. If either
// would do, it returns the point, and doubtful.
func decimalMark(body []byte) (mark byte, doubtful bool) {
	at := bytes.LastIndexAny(body, ".,")
	switch {
	case at < 0:
		return '.', false
	case bytes.IndexByte(body[:at], body[at]) >= 0:
		return '.' + ',' - body[at], false // only a mark of thousands repeats
	case len(body)-at == 4 && at >= 1 && at <= 3 && body[0] != '0' && allDigits(body[:at]):
		return '.', true
	}
	return body[at], false
}

// appendWhole appends the digits of a whole number, which may be set off in thousands.
func appendWhole(digits, whole []byte) (_ []byte, ok bool) {
	group, grouped := 0, false
	for _, r := range string(whole) {
		switch r {
		case ',', '.', ' ', '\'', '’', '\u00a0', '\u202f':
			if group == 0 || group > 3 || grouped && group != 3 {
				return digits, false
			}
			group, grouped = 0, true
		default:
			if r < '0' || r > '9' {
				return digits, false
			}
			digits, group = append(digits, byte(r)), group+1
		}
	}
	return digits, !grouped || group == 3
}

func allDigits(text []byte) bool {
	for _, c := range text {
		if c-'0' > 9 {
			return false
		}
	}
	return true
}

// round returns the number that has the first count digits before its point.
func round(digits []byte, count int) (value int64) {
	for i := 0; i < count && value <= schema.MaxMagnitude; i++ {
		if value *= 10; i < len(digits) {
			value += int64(digits[i] - '0')
		}
	}
	if count >= 0 && count < len(digits) && digits[count] >= '5' {
		value++
	}
	return value
}

// roundToOdd is round for a literal column. A number between two whole ones becomes the odd one, so it stays on its side of
// every even number, and so of every threshold that has fewer places than the column.
func roundToOdd(digits []byte, count int) (value int64, isRounded bool) {
	cut := min(max(count, 0), len(digits))
	if value = round(digits[:cut], count); len(bytes.Trim(digits[cut:], "0")) == 0 {
		return value, false
	}
	return value | 1, true
}

// shortestDigits takes digits of which so many stand before the point. If they spell a float with more digits than it needs,
// as some programs write 5.0999999999999996 for 5.1, it returns those that it needs. 7.000000000000001 is another float than 7, and stays.
func shortestDigits(digits []byte, point int) (_ []byte, newPoint int) {
	const floatDigits = 15
	significant := bytes.Trim(digits, "0")
	if len(significant) <= floatDigits {
		return digits, point
	}
	float, err := strconv.ParseFloat("0."+string(digits)+"e"+strconv.Itoa(point), 64)
	spell := func(precision int) ([]byte, int) {
		mantissa, exponent, _ := bytes.Cut(strconv.AppendFloat(nil, float, 'e', precision, 64), []byte("e"))
		power, _ := strconv.Atoi(string(exponent))
		return bytes.Replace(mantissa, []byte("."), nil, 1), power + 1
	}
	if written, _ := spell(len(significant) - 1); err != nil || !bytes.Equal(written, significant) {
		return digits, point
	}
	return spell(-1)
}

// cutZeroFraction turns 17.0 into 17. Data frames write whole numbers in that
// way once a column has a gap.
func cutZeroFraction(text []byte) []byte {
	whole, fraction, _ := bytes.Cut(text, []byte("."))
	if len(whole) > 0 && allDigits(bytes.TrimPrefix(whole, []byte("-"))) && len(bytes.TrimRight(fraction, "0")) == 0 {
		return whole
	}
	return text
}

// plainSpelling writes 17.0, 17,0 and 1,234,567 as bare digits, and leaves any other ID as it is.
func plainSpelling(id []byte) []byte {
	if cut := cutZeroFraction(id); len(cut) < len(id) {
		return cut
	}
	whole := id
	for _, fraction := range [...]string{",0", ",00", ".0", ".00"} {
		if before, found := bytes.CutSuffix(id, []byte(fraction)); found {
			whole = before
		}
	}
	// A lone point, as in 12.345, may just as well join a site to a number.
	lonePoint := bytes.Count(id, []byte(".")) == 1 && !bytes.Contains(id, []byte(","))
	if len(whole) > 0 && whole[0]-'0' <= 9 && !lonePoint {
		if digits, ok := appendWhole(nil, whole); ok {
			return digits
		}
	}
	return id
}
