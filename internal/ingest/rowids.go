package ingest

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/bits"
	"regexp"
	"slices"
	"strconv"

	"ration/internal/day"
	"ration/internal/ingest/table"
	"ration/internal/schema"
)

// A column of type id names something of one patient's, such as a visit. Two tables may spell the same one
// differently, as CSV's 0017, Parquet's 17 and pandas's 17.0 do, so a whole number is reduced to its digits.
// Other IDs are folded as patients' are, unless those are exact.
//
// A number below plainIDs is its own code, so no two of those are ever confused. Any other ID gets one of the
// remaining codes from its keyed hash. Two IDs of one patient then share a code with a chance of 1 in 2 billion.
const plainIDs = schema.MaxSize / 2

// readID returns an ID's one spelling, or nil and the reason why there is none.
func (c *coder) readID(f *field, text []byte, kind table.Kind) ([]byte, Problem) {
	if _, isMissing := f.named[string(text)]; isMissing {
		return nil, 0
	}
	if text = plainText(text); isBlank(text) {
		return nil, Empty
	}
	if len(text) > 4 && !allDigits(text[len(text)-4:]) && groupedNumber.Match(text) {
		if bytes.Count(text, []byte(".")) == 1 && bytes.HasSuffix(text, []byte(".000")) {
			return nil, Unreadable // 17.000 is 17, or 17000
		}
		text = notDigit.ReplaceAll(text, nil)
	}
	if bytes.IndexByte(text, ',') > 0 {
		text = zeroFraction.ReplaceAll(text, nil)
	}
	if text = cutZeroFraction(text); !allDigits(text) {
		number, isNumber := scientific{}, false
		if bytes.ContainsAny(text, ".+") { // 1e5 may well be a hexadecimal ID
			number, isNumber = readScientific(text)
		}
		switch {
		case !isNumber && c.plan.ids.Exact && !startsWithUUID(text):
			return text, 0
		case !isNumber:
			return c.ids.fold(text, charsetOf(text)), 0
		case number.rounded || number.doubtful:
			return nil, Unreadable
		}
		text = number.full
	}
	if exactDigits, isFloat := floatDigits[kind]; isFloat && len(text) > exactDigits {
		return nil, Unreadable
	}
	for len(text) > 1 && text[0] == '0' {
		text = text[1:]
	}
	return text, 0
}

// groupedNumber matches a number whose thousands a spreadsheet has set off, as in 20,001.
var groupedNumber, notDigit = regexp.MustCompile(`^[1-9]\d{0,2}([,.'’\p{Zs}]\d{3})+$`), regexp.MustCompile(`\D`)

// floatDigits has the length up to which a type of float holds every whole number.
var floatDigits = map[table.Kind]int{table.Float16: 3, table.Float32: 7, table.Float64: 15}

func (c *coder) codeID(f *field, text []byte, kind table.Kind) (uint32, Problem) {
	id, problem := c.readID(f, text, kind)
	if id == nil {
		return f.column.Null(), problem
	}
	if len(id) <= 10 && allDigits(id) {
		if number, _ := strconv.ParseUint(string(id), 10, 64); number < plainIDs {
			return uint32(number), 0
		}
	}
	return uint32(plainIDs + c.plan.hash(id)%(schema.MaxSize-plainIDs)), 0
}

// WhereKey names the line that has a key's hash.
func (d *Days) WhereKey(key uint64) string {
	for of := d.spill.days.First; of <= d.spill.days.Last; of++ {
		rows, lines, _ := d.spill.read(of) // it only adds to another error
		if _, keys, _ := CheckUploaded(d.plan.schema, rows); slices.Contains(keys, key) {
			return d.plan.visits.file.Where(lines[slices.Index(keys, key)])
		}
	}
	return "an unknown line"
}

// checkKeysAreDistinct refuses two rows with one key, such as a row and its correction, since both would be stored.
func (d *Days) checkKeysAreDistinct(ctx context.Context) error {
	return sortAcrossDays(ctx, d.spill.days, func(of day.Day) ([]uint64, []int64, error) {
		rows, lines, err := d.spill.read(of)
		if err != nil {
			return nil, nil, err
		}
		_, keys, err := CheckUploaded(d.plan.schema, rows)
		var keyed int
		for row, key := range keys {
			if key != 0 && !d.isLaterCopy(rows, row, of) {
				if d.plan.options.SharesKeys {
					key ^= bits.RotateLeft64(rows.Patients[row], 32) // a key and an ID with the same text have the same hash
				}
				keys[keyed], lines[keyed], keyed = key, lines[row], keyed+1
			}
		}
		return keys[:keyed], lines[:keyed], err
	}, func(sorted []entry) error {
		for same := range byPatient(sorted) {
			if file := d.plan.visits.file; len(same) > 1 {
				advice := "export a key that differs between all rows"
				if d.plan.options.SharesKeys {
					advice = "if they are two sources' rows, give one source's as --with SOURCE=FILE"
				}
				return fmt.Errorf("%s and %s have the same %s, and a key names one row; keep only the newer row, or %s",
					file.Where(min(same[0].number, same[1].number)), file.Where(max(same[0].number, same[1].number)), cmp.Or(d.plan.schema.DescribeKey(), d.plan.visits.key), advice)
			}
		}
		return nil
	})
}
