package ingest

import (
	"bytes"
	"errors"
	"regexp"
	"strconv"
	"strings"
)

// A scientific is a whole number that was written with an exponent.
type scientific struct {
	full []byte // all of its digits
	// rounded says that digits were lost for certain, and doubtful that they may have been: SAS
	// rounds to 2.0261006E12, and Java writes the exact number in the same way.
	rounded, doubtful bool
	usual             bool // it has a point and a plus, as in 1.5e+07
}

// printf's %g and spreadsheets round to roundedDigits.
const roundedDigits = 6

var scientificPattern = regexp.MustCompile(`^(-?)([1-9])(?:([.,])(\d+))?([eE])(\+?)(\d{1,3})$`)

func readScientific(text []byte) (number scientific, found bool) {
	const exactDigits = 15 // a double holds every whole number of this length
	parts := scientificPattern.FindStringSubmatch(string(text))
	if parts == nil {
		return number, false
	}
	sign, digits, mark, letter, plus := parts[1], parts[2]+parts[4], parts[3], parts[5], parts[6]
	exponent, _ := strconv.Atoi(parts[7])
	significant, length := strings.TrimRight(digits, "0"), exponent+1
	if len(significant) > length {
		return number, false
	}
	number.full = []byte(sign + significant + strings.Repeat("0", length-len(significant)))
	// R writes 1e+05 only where that is shorter than the number in full.
	byR := letter == "e" && digits == significant && len(digits) < roundedDigits && len(text) < len(number.full)
	bySpreadsheet := letter == "E" && plus != ""
	number.doubtful = len(digits) < length && !byR
	number.rounded = length > exactDigits || number.doubtful && bySpreadsheet
	number.usual = mark == "." && plus != ""
	return number, true
}

// These complete a sentence that starts with the ID.
var (
	errRounded = errors.New("an ID that a spreadsheet or a floating-point number may have rounded, " +
		"so patients can't be told apart; export the column as text or as 64-bit integers, from the original source")
	errDoubtful = errors.New(errRounded.Error() + ". Give --exact-ids only if every digit that it leaves out is a zero")
)

// id returns the number as an ID.
func (n scientific) id(vouched bool) ([]byte, error) {
	switch {
	case n.rounded:
		return nil, errRounded
	case n.doubtful && !vouched:
		return nil, errDoubtful
	}
	return n.full, nil
}

// exponents tells R's 1.01e+11, which is exact, from that of %g, which is rounded. R writes only
// round numbers so, and their neighbours in full. %g writes every long number so.
type exponents struct {
	shortened       doubt // the first ID that has more than roundedDigits, and was written with fewer
	shortenedDigits int   // the most that such an ID has
	fullDigits      int   // the most that were written out
}

// note takes an ID as it was written, and as it is hashed.
func (e *exponents) note(written, id []byte, line int64, header string) {
	if len(id) > len(written) && len(id) > roundedDigits {
		if _, found := readScientific(written); found {
			e.shortened.note(line, header, written)
			e.shortenedDigits = max(e.shortenedDigits, len(id))
		}
	} else if len(id) > e.fullDigits && allDigits(bytes.TrimPrefix(cutZeroFraction(written), []byte("-"))) {
		e.fullDigits = len(id)
	}
}

func (e *exponents) merge(other exponents) {
	e.shortened.merge(other.shortened)
	e.shortenedDigits, e.fullDigits = max(e.shortenedDigits, other.shortenedDigits), max(e.fullDigits, other.fullDigits)
}

// settle returns an ID that may have been rounded, if there is one.
func (e *exponents) settle() doubt {
	// The neighbour of 1e+06 is 999999, which %g writes in full too.
	if e.fullDigits > roundedDigits || e.fullDigits+1 >= e.shortenedDigits {
		return doubt{}
	}
	return e.shortened
}
