package ingest

import (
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
// A spreadsheet never keeps more than spreadsheetDigits.
const roundedDigits, spreadsheetDigits = 6, 15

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
