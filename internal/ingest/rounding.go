package ingest

import (
	"bytes"
	"fmt"
	"math"
	"strconv"

	"ration/internal/ingest/table"
)

// A rounding is a way in which programs lose the last digits of a number and still write it
// out in full. Given a number that it could have changed, it returns how unlikely it is, in
// bits, that a sound ID looks like its output, or −∞ if this one doesn't.
type rounding struct {
	leastDigits int // of the numbers that it can change
	evidence    func(digits []byte) (bits float64)
}

// A spreadsheet keeps 15 digits, a double whole numbers up to 2^53, and a float up to 2^24.
const spreadsheetDigits, doubleDigits, floatDigits = 15, 16, 8

var roundings = []rounding{
	{spreadsheetDigits + 1, func(digits []byte) float64 {
		if len(bytes.TrimRight(digits, "0")) > spreadsheetDigits {
			return math.Inf(-1)
		}
		return float64(len(digits)-spreadsheetDigits) * math.Log2(10)
	}},
	{doubleDigits, func(digits []byte) float64 { return floatEvidence(digits, 64) }},
	{floatDigits, func(digits []byte) float64 { return floatEvidence(digits, 32) }},
}

// floatEvidence knows two ways to write a float: every digit, or enough to name it and then zeros.
func floatEvidence(digits []byte, sizeBits int) float64 {
	number, err := strconv.ParseFloat(string(digits), sizeBits)
	isWritten := func(precision int) bool {
		return strconv.FormatFloat(number, 'f', precision, sizeBits) == string(digits)
	}
	fits := isWritten(0) || isWritten(-1)
	if err != nil || !fits {
		return math.Inf(-1)
	}
	significandBits := 53
	if sizeBits == 32 {
		significandBits = 24
	}
	_, exponent := math.Frexp(number)
	lostBits := float64(exponent - significandBits)
	zeros := len(digits) - len(bytes.TrimRight(digits, "0"))
	if float64(zeros)*math.Log2(10) > lostBits {
		return 0 // rounding doesn't explain the zeros, as with IDs that go up in thousands
	}
	return max(min(lostBits, 1), lostBits-1) // a bit less, for having two ways, once they differ
}

// checkRounding refuses a batch of IDs that lost their last digits. No single ID shows that. But
// it is no accident if every long number is a rounded one, whatever text stands between them. Going
// by batches finds one bad part of a folder, and ends at the first sound number.
func checkRounding(batch *table.Batch, of *layout) error {
	ids := batch.Columns[len(of.fields)]
	if len(ids) == 0 {
		return nil
	}
	// Sound IDs look as rounded less than once in a million batches. Later batches need more
	// evidence, so that a long file hardly adds to that.
	convincingBits := 20 + math.Log2(1+float64(batch.Lines[0])/float64(len(ids)+500))
	const mostBitsOfOne = 10 // since people choose round numbers on purpose
	for _, way := range roundings {
		var bits float64
		var seen map[string]bool
		example := 0
		for row := 0; row < len(ids) && bits >= 0; row++ {
			id := ids[row]
			if len(id) < way.leastDigits || charsets[id[0]]&letters != 0 {
				continue
			}
			digits := bytes.TrimLeft(cutZeroFraction(id), "-0")
			if len(digits) >= way.leastDigits && allDigits(digits) && !seen[string(digits)] {
				if seen == nil {
					seen, example = map[string]bool{}, row
				}
				seen[string(digits)] = true
				bits += min(way.evidence(digits), mostBitsOfOne)
			}
		}
		if bits >= convincingBits {
			return fmt.Errorf("every long numeric ID from %s on, such as %s, is a number that a spreadsheet or floating point has "+
				"rounded, so patients can't be told apart; export %s as text from the original source, "+
				"or give --exact-ids if the IDs really are so", of.file.Where(batch.Lines[example]), ids[example], of.key)
		}
	}
	return nil
}
