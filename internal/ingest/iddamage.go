package ingest

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"ration/internal/ingest/table"
)

// Some programs change an ID and leave it in the right form: they round a number, or reorder a UUID's bytes.
// A sound ID can look like that by chance, as one in ten ends in 0. So a load stops only where chance can't
// explain a whole file, or a stretch of its rows (journal/rounded-ids.md).
const (
	fileOdds, stretchOdds = 1e3, 1e12
	mostOddsOfOneID       = 1e4 // people choose round numbers, such as a counter's first
	soundOdds             = 100 // an ID without the sign divides the odds by this

	// spreadsheetOdds take the place of fileOdds for that sign, since a spreadsheet rounds every number that is so long.
	spreadsheetOdds = 100

	signCount, lastDigit, bySpreadsheet, reorderedBytes = 8, 0, 2, 7 // signsOf lists the signs, and those are three of their positions
)

// A sign is a trace that one kind of damage leaves. One sound ID in oneIn shows it. With 1 or less, this ID can't tell.
type sign struct {
	shows bool
	oneIn float64
}

func (c *coder) signsOf(written []byte, isBytes bool) (signs [signCount]sign) {
	if id := bytes.Trim(written, "{}"); len(id) == uuidDigits && isBytes || startsWithUUID(id) {
		// .NET moves the version from digit 12 to digit 14. SQL Server's sequential IDs have a 1 there as text too.
		id = bytes.ReplaceAll(id, []byte("-"), nil)
		moved := bytes.ContainsAny(id[16:17], "89abAB") && (bytes.ContainsAny(id[14:15], "3457") || isBytes && id[14] == '1')
		if !moved || !bytes.ContainsAny(id[12:13], "13457") {
			signs[reorderedBytes] = sign{moved, 18}
		}
		return signs
	}
	if bytes.IndexByte(written, ',') >= 0 {
		written = zeroFraction.ReplaceAll(written, nil)
	}
	id, _ := c.ids.spell(written)
	if id = bytes.TrimLeftFunc(id, func(r rune) bool { return r < '1' || r > '9' }); isBytes || !allDigits(id) || len(id) <= roundedDigits {
		return signs
	}
	zerosAfter := func(digits int) sign {
		return sign{len(bytes.TrimRight(id, "0")) <= digits, math.Pow10(len(id) - digits)}
	}
	// A float is written with every digit (precision 0), or with enough to name it and then zeros (-1).
	float := func(bits, exactBits, precision int) sign {
		number, _ := strconv.ParseFloat(string(id), bits)
		_, needed := math.Frexp(number)
		return sign{needed > exactBits && strconv.FormatFloat(number, 'f', precision, bits) == string(id), math.Ldexp(1, needed-exactBits)}
	}
	byPrintf := zerosAfter(roundedDigits)
	// %g writes every long ID with an exponent, and R nearly none. But R's only long ID may well be a counter's 1e+06.
	if bytes.Contains(written, []byte("e+")) && bytes.IndexByte(written, '.') > 0 {
		byPrintf.oneIn = max(byPrintf.oneIn, fileOdds)
	}
	return [signCount]sign{
		zerosAfter(len(id) - 1), byPrintf, zerosAfter(spreadsheetDigits),
		float(32, 24, 0), float(32, 24, -1), float(64, 53, 0), float(64, 53, -1),
	}
}

// damage is the evidence, for each sign, that some rows' IDs were changed.
type damage [signCount]evidence

type evidence struct {
	odds     float64 // against chance, of the latest rows
	hasSound bool    // some ID lacks the sign
	example  doubt
}

func (d *damage) merge(other *damage) {
	for i, more := range other {
		d[i].odds, d[i].hasSound = max(d[i].odds, more.odds), d[i].hasSound || more.hasSound
		d[i].example.merge(more.example)
	}
}

// isRaised reports whether some odds are over 1. No ID may then be passed over, since the sample favours those that raise them.
func (d *damage) isRaised() bool {
	return slices.ContainsFunc(d[:], func(e evidence) bool { return e.odds > 1 })
}

func (d *damage) check(l *layout) error {
	found, cause := slices.IndexFunc(d[:], func(e evidence) bool { return e.odds >= stretchOdds || e.odds >= fileOdds && !e.hasSound }), errDoubtful
	if e := d[bySpreadsheet]; e.odds >= spreadsheetOdds && !e.hasSound {
		found = bySpreadsheet
	}
	if found < 0 {
		return nil
	} else if found == reorderedBytes {
		cause = errors.New("a UUID whose bytes seem to be in .NET's order, which would make it another patient; " +
			"export the column as text, or give --trust-ids if the source shows this very text")
	}
	return fmt.Errorf("%s: %s is %q, %w", l.file.Where(d[found].example.line), d[found].example.header, d[found].example.text, cause)
}

func isUnrounded(id []byte) bool {
	id = bytes.TrimSuffix(id, []byte(".0"))
	return len(id) <= roundedDigits || id[len(id)-1] > '9' || id[len(id)-1]%2 == 1
}

// startsRoundRun reports whether the first three IDs each end in 00 or are a multiple of 8, as the most plainly rounded ones do.
func startsRoundRun(ids [][]byte) bool {
	const run = 3
	return len(ids) >= run && !slices.ContainsFunc(ids[:run], func(id []byte) bool {
		if isUnrounded(id) {
			return true
		}
		id = bytes.TrimSuffix(id, []byte(".0"))
		end := 100*int(id[len(id)-3]-'0') + 10*int(id[len(id)-2]-'0') + int(id[len(id)-1]-'0')
		return end%100 != 0 && end%8 != 0
	})
}

// noteDamage weighs a batch's different IDs in a field, or its patients' after the last field. Beyond a file's first lines it takes a sample, until the odds start to rise.
// Every rounded number is even, so the sample also has the start of each long run of even ones, and of each short run of round ones.
func (c *coder) noteDamage(field int) {
	ids, kind, header := c.batch.Columns[field], c.batch.Kinds[field], c.layout.key
	isPatients := field == len(c.layout.fields)
	if !isPatients {
		header = c.layout.fields[field].header
	}
	const firstLines, stride, evenRun = 4096, 61, 8 // an even stride could pick only a counter's even numbers
	_, line := c.layout.file.Locate(c.lastLine)
	if c.weighed[field] == nil || len(c.weighed[field]) > firstLines {
		c.weighed[field] = map[string]bool{}
	}
	seen, isRising, unrounded := c.weighed[field], c.damage[field].isRaised(), -1 // no run starts up to that row
	for row, written := range ids {
		for later := row + evenRun - 1; unrounded < row && later >= row; later-- {
			if later >= len(ids) || isUnrounded(ids[later]) {
				unrounded = later
			}
		}
		startsRun := unrounded < row || startsRoundRun(ids[row:])
		if row%stride != 0 && !startsRun && !isRising && line > int64(firstLines+len(ids)) || seen[string(written)] {
			continue
		}
		seen[string(written)] = true
		for i, sign := range c.signsOf(written, kind == table.FixedBytes) {
			if !isPatients && (i == lastDigit || i == reorderedBytes) { // visits are often numbered in tens
				continue
			}
			if e := &c.damage[field][i]; sign.oneIn > 1 && sign.shows {
				e.odds = max(1, e.odds) * min(sign.oneIn, mostOddsOfOneID)
				e.example.note(c.batch.Lines[row], header, written)
			} else if sign.oneIn > 1 && e.odds < stretchOdds {
				*e = evidence{odds: e.odds / soundOdds, hasSound: true}
			}
		}
		isRising = c.damage[field].isRaised()
	}
}
