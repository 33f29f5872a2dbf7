package dates

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"ration/internal/day"
)

// A format is a sequence of parts, each one of the constants below.
type format []byte

const (
	partYear      = 'Y'
	partMonth     = 'M'
	partMonthName = 'N'
	partDay       = 'D'
	partSeparator = '-' // any run of separators, since spreadsheets swap one for another
)

// evidentFormats have one meaning wherever they are written. The one without
// separators comes last.
var evidentFormats = []format{
	format("Y-M-D"), format("D-N-Y"), format("N-D-Y"), format("Y-N-D"), format("DNY"), format("YMD"),
}

var (
	ambiguousPattern = regexp.MustCompile(`^\d{1,2}[-/. ]+\d{1,2}[-/. ]+\d{4}\b`)
	shortYearPattern = regexp.MustCompile(`^\d{1,2}([-/.]\d{1,2}[-/.]|[-/ ]?[A-Za-z]{3}[-/ ]?)\d\d($|[ :])`)
	weekdayPattern   = regexp.MustCompile(`^(?i:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*)\.?,? +`)
	partPattern      = regexp.MustCompile(`^(?:(YYYY|%Y)|(MONTH|MON|MMMM?|%B)|(MM?|%M)|(DD?|%D)|([-/., ]+))`)
	timePattern      = regexp.MustCompile(`[ :T]('T')?%?H.*$|'T'.*$`)
)

// compile reads a format such as DD-Mon-YYYY. A time of day in it is ignored,
// as one may follow any date.
func compile(text string) (format, error) {
	var parts format
	rest := timePattern.ReplaceAllString(strings.ToUpper(text), "")
	for match := partPattern.FindStringSubmatch(rest); match != nil; match = partPattern.FindStringSubmatch(rest) {
		parts = append(parts, "YNMD-"[slices.Index(match[1:], match[0])])
		rest = rest[len(match[0]):]
	}
	order := strings.NewReplacer("-", "", "N", "M").Replace(string(parts))
	if rest != "" || order != "YMD" && order != "DMY" && order != "MDY" && order != "YM" && order != "MY" {
		return nil, fmt.Errorf("the date format %q is not understood; write the order of YYYY, MM (or Mon) and DD, as in MM/DD/YYYY or DD-Mon-YYYY", text)
	}
	return parts, nil
}

// swapped exchanges a numeric day and month that come before the year. For
// other formats, which nobody confuses, it returns nil.
func (f format) swapped() format {
	dayAt, monthAt := bytes.IndexByte(f, partDay), bytes.IndexByte(f, partMonth)
	if monthAt < 0 || dayAt < 0 || f[0] == partYear {
		return nil
	}
	other := slices.Clone(f)
	other[dayAt], other[monthAt] = partMonth, partDay
	return other
}

func (f format) digitsOnly() bool { return !bytes.ContainsAny(f, "N-") }

// read takes a date from the start of text.
func (f format) read(text []byte) (date day.Day, rest []byte, ok bool) {
	year, month, dayOfMonth := 0, 0, 1 // a format without a day names the first of a month
	// Next to a separator or a name, a day or a month may lack its leading zero.
	fewest := 1
	if len(f) == 3 && f[1] != partMonthName {
		fewest = 2
	}
	for _, part := range f {
		switch part {
		case partYear:
			year, text, ok = readDigits(text, 4, 4)
		case partMonth:
			month, text, ok = readDigits(text, fewest, 2)
		case partDay:
			dayOfMonth, text, ok = readDigits(text, fewest, 2)
		case partMonthName:
			month, text, ok = readMonthName(text)
		case partSeparator:
			for ok = false; len(text) > 0 && isSeparator(text[0]); ok = true {
				text = text[1:]
			}
		}
		if !ok {
			return 0, nil, false
		}
	}
	if year < firstYear || month < 1 || month > 12 || dayOfMonth < 1 {
		return 0, nil, false
	}
	date = day.Date(year, time.Month(month), dayOfMonth)
	return date, text, dayOfMonth <= 28 || date < day.Date(year, time.Month(month+1), 1)
}

func isSeparator(c byte) bool { return c == '-' || c == '/' || c == '.' || c == ' ' || c == ',' }

func readDigits(text []byte, fewest, most int) (value int, rest []byte, ok bool) {
	n := 0
	for ; n < most && n < len(text) && text[n]-'0' <= 9; n++ {
		value = value*10 + int(text[n]-'0')
	}
	return value, text[n:], n >= fewest
}

// readMonthName takes an English month, or its first three letters or more.
func readMonthName(text []byte) (month int, rest []byte, ok bool) {
	n := 0
	for n < len(text) && (text[n]|0x20)-'a' < 26 {
		n++
	}
	for month := time.January; n >= 3 && month <= time.December; month++ {
		if name := month.String(); n <= len(name) && strings.EqualFold(name[:n], string(text[:n])) {
			return int(month), text[n:], true
		}
	}
	return 0, nil, false
}
