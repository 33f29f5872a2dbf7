package ingest

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"strconv"
)

// A roundingCheck finds long numeric IDs that lost their last digits before they
// were written out in full, as R and spreadsheets write them. No single ID shows
// that. But it is no accident if every one of them is a rounded number.
type roundingCheck struct {
	ruledOut [roundings]bool
	// samples holds some distinct IDs that could be rounded, and their lines.
	samples map[string]int64
}

// The ways in which a program writes a rounded number in full.
const (
	exactDouble    = iota // every digit of the nearest double
	shortestDouble        // enough digits to name the double, and then zeros
	spreadsheet           // spreadsheetDigits digits, and then zeros
	roundings
)

const (
	spreadsheetDigits = 15
	firstSharedDouble = "9007199254740992" // 2^53
	roundingSamples   = 64
	// A file is refused if sound IDs would look as rounded less than once in 2^convincingBits times.
	convincingBits = 20
)

// note takes an ID of more than spreadsheetDigits bytes.
func (r *roundingCheck) note(id []byte, line int64) {
	if r.ruledOut == [roundings]bool{true, true, true} {
		return
	}
	id = bytes.TrimLeft(id, "-0")
	if len(id) <= spreadsheetDigits || !allDigits(id) {
		return
	}
	fitsSpreadsheet := len(bytes.TrimRight(id, "0")) <= spreadsheetDigits
	r.ruledOut[spreadsheet] = r.ruledOut[spreadsheet] || !fitsSpreadsheet
	if len(id) > len(firstSharedDouble) || string(id) >= firstSharedDouble {
		double, _ := strconv.ParseFloat(string(id), 64)
		r.ruledOut[exactDouble] = r.ruledOut[exactDouble] || strconv.FormatFloat(double, 'f', 0, 64) != string(id)
		r.ruledOut[shortestDouble] = r.ruledOut[shortestDouble] ||
			strconv.FormatFloat(double, 'f', -1, 64) != string(id)
	} else if r.ruledOut[spreadsheet] {
		return // it fits a double, so it says nothing more
	}
	if r.samples == nil {
		r.samples = map[string]int64{}
	}
	if len(r.samples) < roundingSamples && r.samples[string(id)] == 0 {
		r.samples[string(id)] = line
	}
}

func (r *roundingCheck) merge(other *roundingCheck) {
	for way, ruledOut := range other.ruledOut {
		r.ruledOut[way] = r.ruledOut[way] || ruledOut
	}
	if r.samples == nil {
		r.samples = map[string]int64{}
	}
	maps.Copy(r.samples, other.samples)
}

// settle returns an error if the IDs that were noted are convincingly rounded.
func (r *roundingCheck) settle(of *layout) error {
	var doubleBits, spreadsheetBits float64
	var example string
	for id, line := range r.samples {
		double, _ := strconv.ParseFloat(id, 64)
		doubleBits += max(0, math.Log2(math.Nextafter(double, math.Inf(1))-double))
		spreadsheetBits += float64(len(id)-spreadsheetDigits) * math.Log2(10)
		if example == "" || line < r.samples[example] {
			example = id
		}
	}
	byDouble := doubleBits >= convincingBits && (!r.ruledOut[exactDouble] || !r.ruledOut[shortestDouble])
	bySpreadsheet := spreadsheetBits >= convincingBits && !r.ruledOut[spreadsheet]
	if !byDouble && !bySpreadsheet {
		return nil
	}
	return fmt.Errorf("every ID of more than %d digits, such as %s on %s, is a number that a spreadsheet or floating "+
		"point has rounded, so patients can't be told apart; export %s as text from the original source, "+
		"or give --exact-ids if the IDs really are so",
		spreadsheetDigits, example, of.file.Where(r.samples[example]), of.key)
}
