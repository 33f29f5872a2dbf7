package privacy

import (
	"strconv"
	"strings"
)

const (
	maxDecimalLength = 100
	// maxScaled is the largest result of parseScaled. It leaves room to round up.
	maxScaled = 9e18
)

// parseScaled reads an unsigned decimal with an optional exponent, and returns
// the whole part of its product with 10^places and whether nothing was cut off.
// It fails on any other text and on a product above maxScaled.
func parseScaled(text string, places int) (scaled int64, exact, ok bool) {
	if len(text) > maxDecimalLength {
		return 0, false, false
	}
	if at := strings.IndexAny(text, "eE"); at >= 0 {
		exponent, err := strconv.ParseInt(text[at+1:], 10, 16)
		if err != nil {
			return 0, false, false
		}
		text, places = text[:at], places+int(exponent)
	}
	whole, fraction, _ := strings.Cut(text, ".")
	if whole == "" && fraction == "" {
		return 0, false, false
	}
	exact = true
	kept := len(whole) + places // digits still to come before the point
	for _, digits := range [...]string{whole, fraction} {
		for _, digit := range []byte(digits) {
			switch {
			case digit < '0' || digit > '9', kept > 0 && scaled > maxScaled/10:
				return 0, false, false
			case kept > 0:
				scaled = scaled*10 + int64(digit-'0')
			case digit != '0':
				exact = false
			}
			kept--
		}
	}
	for ; kept > 0 && scaled > 0; kept-- {
		if scaled > maxScaled/10 {
			return 0, false, false
		}
		scaled *= 10
	}
	return scaled, exact, scaled <= maxScaled
}
