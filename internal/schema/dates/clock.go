package dates

import "bytes"

// A clock is the time of day that follows a date.
type clock struct {
	seconds       int // since midnight; a whole day for 24:00
	zoned         bool
	offsetSeconds int // east of UTC
}

// readClock reads all of text, as in "T16:17:47.5Z", " 4:17 PM" or " 16:17:47 -05:00".
func readClock(text []byte) (c clock, err error) {
	if text[0] != 'T' && text[0] != 't' && text[0] != ' ' && text[0] != ':' && text[0] != ',' {
		// HL7 writes 20090208161747, with nothing between date and time. Seconds
		// or milliseconds since 1970 have another number of digits.
		if digits := len(text) - len(bytes.TrimLeft(text, "0123456789")); digits != 4 && digits != 6 {
			return c, ErrUnreadable
		}
	} else {
		text = skipSpaces(text[1:])
	}
	var fields [3]int // hours, minutes and seconds
	var ok bool
	if fields[0], text, ok = readDigits(text, 1, 2); !ok {
		return c, ErrUnreadable
	}
	for i := 1; i < len(fields); i++ {
		value, rest, ok := readDigits(bytes.TrimPrefix(text, []byte(":")), 2, 2)
		if !ok {
			break
		}
		fields[i], text = value, rest
	}
	if len(text) > 0 && (text[0] == '.' || text[0] == ',') {
		_, text, _ = readDigits(text[1:], 0, 12)
	}
	text = skipSpaces(text)
	if len(text) >= 2 && text[1]|0x20 == 'm' && (text[0]|0x20 == 'a' || text[0]|0x20 == 'p') {
		if fields[0] > 12 {
			return c, ErrUnreadable
		}
		if fields[0] %= 12; text[0]|0x20 == 'p' {
			fields[0] += 12
		}
		text = skipSpaces(text[2:])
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

// readOffset reads all of text, as in "Z", "UTC", "-05", "+0530" or "GMT+01:00".
func readOffset(text []byte) (seconds int, err error) {
	if len(text) == 1 && text[0]|0x20 == 'z' {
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
	if !ok || sign != '+' && sign != '-' || hours > 18 {
		return 0, ErrUnreadable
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
	for len(text) > 0 && text[0] == ' ' {
		text = text[1:]
	}
	return text
}
