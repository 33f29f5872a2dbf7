package ingest

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strconv"

	"ration/internal/ingest/table"
)

// Some programs change an ID and leave it in the right form: they round a number, or reorder the
// bytes of a UUID. No single ID shows that this happened, but most show that it didn't. So each
// file needs, for each kind of damage, one ID that the damage could not have produced. Rounding
// spares short numbers, so that ID must be among the file's longest.

// endsInZero is the weakest sign of rounding, since one sound ID in ten has it.
const endsInZero = 1

// damage says what may have happened to all of the longest of some IDs.
type damage struct {
	length, count int
	roundings     uint8 // a bit for each way that damageOf lists
	// A UUID has its version in byte 6, and .NET moves it to byte 7. These have a bit for the version in each.
	inByte6, inByte7 uint8
	first            doubt
}

func (c *coder) damageOf(written []byte, kind table.Kind) damage {
	if id := bytes.Trim(written, "{}"); len(id) == uuidDigits && kind == table.FixedBytes || len(id) == uuidBytes && startsWithUUID(id) {
		const versions = 1<<1 | 1<<3 | 1<<4 | 1<<5 | 1<<7
		found := damage{length: uuidDigits, count: 1}
		if id = bytes.ReplaceAll(id, []byte("-"), nil); bytes.ContainsAny(id[16:17], "89abAB") { // other variants have no version
			found.inByte6, found.inByte7 = 1<<(id[12]-'0')&versions, 1<<(id[14]-'0')&versions
		}
		return found
	}
	id, _ := c.ids.spell(zeroFraction.ReplaceAll(written, nil))
	id = bytes.TrimLeft(id, "-0")
	kept := len(bytes.TrimRight(id, "0"))
	// Counters start at a whole million, and only the nine nearest numbers round to it.
	if kind == table.FixedBytes || !allDigits(id) || len(id) <= roundedDigits || len(id) == roundedDigits+1 && kept == 1 {
		return damage{}
	}
	found := damage{length: len(id), count: 1}
	for way, fits := range [...]bool{
		kept < len(id),        // endsInZero: rounded to any number of digits
		kept <= roundedDigits, // by %g, or through a spreadsheet's 1.23457E+12
		kept <= spreadsheetDigits && len(id) > spreadsheetDigits,
		mayBeRoundedFloat(id, table.Float32), mayBeRoundedFloat(id, table.Float64),
	} {
		if fits {
			found.roundings |= 1 << way
		}
	}
	return found
}

func (d *damage) merge(other damage) {
	if other.length > d.length {
		*d = other
	} else if other.length == d.length {
		d.count, d.roundings = d.count+other.count, d.roundings&other.roundings
		d.inByte6, d.inByte7 = d.inByte6&other.inByte6, d.inByte7&other.inByte7
		d.first.merge(other.first)
	}
}

func (d *damage) isRuledOut() bool { return d.roundings == 0 && d.inByte7 == 0 }

func (d *damage) check(l *layout) error {
	const usualVersion = 1 << 4
	cause := errDoubtful
	if d.inByte7 != 0 && d.inByte7 != d.inByte6 && (d.inByte6 == 0 || d.inByte7 == usualVersion) {
		cause = errors.New("a UUID whose bytes seem to be in .NET's order, which would make it another patient; " +
			"export the column as text, or give --trust-ids if the source shows this very text")
	} else if d.roundings == 0 || d.roundings == endsInZero && d.count < fewRows {
		return nil
	}
	return fmt.Errorf("%s: %s is %q, %w", l.file.Where(d.first.line), l.key, d.first.text, cause)
}

// noteDamage adds a batch's IDs to their file's damage, and refuses a long run of damaged IDs among
// sound ones. While all damage is ruled out, it looks only at longer IDs and at one row in 64.
func (c *coder) noteDamage(ids [][]byte, kind table.Kind) error {
	const stride, longRun = 64, 50
	run, soundLength := &c.damagedRun, 0
	for row, written := range ids {
		isShort := len(written) <= roundedDigits && allDigits(written)
		isSkipped := len(written) <= soundLength && row%stride != 0 && run.isRuledOut() && c.damage.isRuledOut()
		if c.ids.vouched || isShort || isSkipped || written[0] >= 'A' && written[0] <= 'z' && len(written) < uuidDigits || row > 0 && bytes.Equal(written, ids[row-1]) {
			continue
		}
		this := c.damageOf(written, kind)
		this.first.note(c.batch.Lines[row], c.layout.key, written)
		c.damage.merge(this)
		if run.merge(this); run.isRuledOut() && this.length > 0 {
			*run, soundLength = damage{}, max(soundLength, len(written))
		} else if run.count >= longRun && run.check(c.layout) != nil {
			return run.check(c.layout)
		}
	}
	return nil
}

// holdsExactly reports whether a floating-point type has room for the whole numbers around an ID.
func holdsExactly(kind table.Kind, id []byte) bool {
	firstShared := [...]float64{table.Float16: 1 << 11, table.Float32: 1 << 24, table.Float64: 1 << 53}
	number, err := strconv.ParseFloat(string(id), 64)
	return err == nil && math.Abs(number) < firstShared[kind]
}

// mayBeRoundedFloat knows two ways to write a large float: every digit, or enough to name it and then zeros.
func mayBeRoundedFloat(digits []byte, kind table.Kind) bool {
	bits := [...]int{table.Float32: 32, table.Float64: 64}[kind]
	number, _ := strconv.ParseFloat(string(digits), bits)
	isWritten := func(precision int) bool { return strconv.FormatFloat(number, 'f', precision, bits) == string(digits) }
	return !holdsExactly(kind, digits) && (isWritten(0) || isWritten(-1))
}
