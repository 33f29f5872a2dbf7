package dates

import (
	"bytes"
	"regexp"
	"unicode"
	"unicode/utf8"
)

// A clock is the time of day that follows a date.
type clock struct {
	seconds       int // since midnight; a whole day for 24:00
	zoned         bool
	offsetSeconds int // east of UTC
}

// readClock reads all of text, as in "T16:17:47.5Z", " 4:17 PM" or " 16:17:47 -05:00".
func readClock(text []byte) (c clock, err error) {
	standard := text[0]|caseBit == 't'
	if bytes.IndexByte([]byte("Tt :,-"), text[0]) < 0 {
		// HL7 writes 20090208161747, with nothing between date and time. Seconds
		// or milliseconds since 1970 have another number of digits.
		if digits := len(text) - len(bytes.TrimLeft(text, "0123456789")); digits != 4 && digits != 6 {
			return c, ErrUnreadable
		}
		standard = true
	} else if text[0] == '-' && !dottedClock.Match(text) {
		return c, ErrUnreadable // an offset, or the start of another date
	} else {
		text = skipSpaces(text[1:])
	}
	var fields [3]int // hours, minutes and seconds
	var ok bool
	if fields[0], text, ok = readDigits(text, 1, 2); !ok {
		return c, ErrUnreadable
	}
	// Oracle and DB2 put points between the fields. In ISO 8601 a point starts a fraction.
	separator := []byte(":")
	if !standard && bytes.HasPrefix(text, []byte(".")) {
		separator = []byte(".")
	}
	read, isCompact := 1, !bytes.HasPrefix(text, separator)
	for ; read < len(fields); read++ {
		value, rest, ok := readDigits(bytes.TrimPrefix(text, separator), 2, 2)
		if !ok {
			break
		}
		fields[read], text = value, rest
	}
	// SQL Server puts a colon before milliseconds.
	if len(text) > 0 && (text[0] == '.' || text[0] == ',' || text[0] == ':' && read == len(fields)) {
		_, text, _ = readDigits(text[1:], 0, 12)
	}
	text = skipSpaces(text)
	if half, rest := cutHalfOfDay(text); half != 0 {
		if fields[0] > 12 {
			return c, ErrUnreadable
		}
		fields[0] %= 12
		if half == 'p' {
			fields[0] += 12
		}
		text = skipSpaces(rest)
	}
	if !standard && read < len(fields) && (laterClock.Match(text) || isCompact && laterDigits.Match(text)) {
		return c, ErrSlot
	}
	// A leap second belongs to the day that it ends.
	c.seconds = fields[0]*3600 + fields[1]*60 + min(fields[2], 59)
	if c.seconds > secondsPerDay || fields[1] > 59 || fields[2] > 60 {
		return c, ErrUnreadable
	}
	if c.zoned = len(text) > 0; c.zoned {
		c.offsetSeconds, err = readOffset(text)
	}
	return c, err
}

const caseBit = 0x20 // set in lower-case ASCII letters

var (
	dottedClock = regexp.MustCompile(`^-\d\d\.\d\d\.\d\d`)
	laterClock  = regexp.MustCompile(`^- *\d\d?:\d\d`)
	laterDigits = regexp.MustCompile(`^- *\d`) // after a time with no separator, as in 1130-1200 or 9-10
)

// cutHalfOfDay takes PM, pm or p.m., or the same for the morning, and returns 'a', 'p' or 0.
func cutHalfOfDay(text []byte) (half byte, rest []byte) {
	if len(text) < len("pm") || text[0]|caseBit != 'a' && text[0]|caseBit != 'p' {
		return 0, text
	}
	for _, ending := range [...]string{"m", "M", ".m.", ".M.", ". m."} {
		if rest, found := bytes.CutPrefix(text[1:], []byte(ending)); found {
			return text[0] | caseBit, rest
		}
	}
	return 0, text
}

// readOffset reads all of text, as in "Z", "UTC", "-05", "+0530" or "GMT+01:00".
func readOffset(text []byte) (seconds int, err error) {
	if len(text) == 1 && text[0]|caseBit == 'z' {
		return 0, nil
	}
	if bytes.HasPrefix(text, []byte("UTC")) || bytes.HasPrefix(text, []byte("GMT")) {
		if text = text[3:]; len(text) == 0 {
			return 0, nil
		}
	}
	if isZoneName(text) {
		return 0, ErrZoneName
	}
	sign := text[0]
	hours, text, ok := readDigits(text[1:], 1, 2)
	if !ok || sign != '+' && sign != '-' {
		return 0, ErrUnreadable
	}
	const furthestWest, furthestEast = 12, 14 // hours, of any zone
	if sign == '-' && hours > furthestWest || hours > furthestEast {
		return 0, ErrSlot
	}
	minutes, text, _ := readDigits(bytes.TrimPrefix(text, []byte(":")), 0, 2)
	// After an offset, a name adds nothing.
	if text = skipSpaces(text); minutes > 59 || len(text) > 0 && !isZoneName(text) {
		return 0, ErrUnreadable
	}
	if seconds = hours*3600 + minutes*60; sign == '-' {
		seconds = -seconds
	}
	return seconds, nil
}

func isZoneName(text []byte) bool {
	return len(text) >= 3 && !bytes.ContainsFunc(text, func(c rune) bool { return c < 'A' || c > 'Z' })
}

func skipSpaces(text []byte) []byte {
	if len(text) == 0 || text[0] > ' ' && text[0] < utf8.RuneSelf {
		return text
	}
	return bytes.TrimLeftFunc(text, unicode.IsSpace)
}
