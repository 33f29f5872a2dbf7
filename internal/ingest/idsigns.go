package ingest

import (
	"bytes"
	"errors"
	"reflect"
	"sync/atomic"
)

// Half of all 64-bit hashes are negative in one program and above 2⁶³ in another. Both spellings have the form
// <number>, so the first load that shows one of the two also settles that.
type idSigns struct{ signed, unsigned atomic.Bool }

var errTwoSigns = errors.New("and some of the dataset's IDs are 64-bit numbers with a sign while others have none, so one person " +
	"could be stored as two; export them all in one way, or give --trust-ids if these are other people. After a steward's load with that flag, no other needs it")

var errListsSign = errors.New("and of this file and an earlier list to erase, only one writes 64-bit numbers with a sign, so that list may have missed its patients; " +
	"if the list was right, export the IDs as it did. Otherwise a steward must erase them again in this spelling, and then load a file that has it, both with --trust-ids")

// checkSign fails once the stored IDs and the file's have shown both spellings, unless somebody has vouched for that.
func (c *coder) checkSign(written []byte) error {
	const leastBytes, twoTo63, twoTo64 = 19, "9223372036854775808", "18446744073709551616"
	if len(written) < leastBytes || len(written) > len(twoTo64) {
		return nil
	}
	digits, isNegative := bytes.CutPrefix(written, []byte("-"))
	signs, shown := &c.plan.signs, &c.plan.signs.unsigned
	switch {
	case !allDigits(digits) || digits[0] == '0':
		return nil
	case isNegative:
		shown = &signs.signed
	case len(digits) == len(twoTo63) && string(digits) < twoTo63, len(digits) == len(twoTo64) && string(digits) >= twoTo64:
		return nil
	}
	if !shown.Load() {
		shown.Store(true)
	}
	switch stored := c.plan.ids; {
	case stored.Mixed || c.ids.vouched || !signs.addTo(stored).Mixed:
		return nil
	case stored.Listed:
		return errListsSign
	}
	return errTwoSigns
}

// AddsOnlySign reports whether f is an earlier IDForm that had no sign, apart from its one sign. It may also confirm a list's.
func (f IDForm) AddsOnlySign(earlier IDForm) bool {
	if earlier.Listed && earlier.Signed == f.Signed {
		earlier = earlier.WithSignOf(IDForm{})
	}
	return f.Signed != f.Unsigned && !f.Mixed && !f.Listed && reflect.DeepEqual(f.WithSignOf(IDForm{}), earlier)
}

// WithSignOf returns f with another IDForm's record of signs.
func (f IDForm) WithSignOf(other IDForm) IDForm {
	f.Signed, f.Unsigned, f.Mixed, f.Listed = other.Signed, other.Unsigned, other.Mixed, other.Listed
	return f
}

// HasSignOf reports whether two IDForms have the same record of signs.
func (f IDForm) HasSignOf(other IDForm) bool {
	return f.Signed == other.Signed && f.Unsigned == other.Unsigned && f.Mixed == other.Mixed && f.Listed == other.Listed
}

func (f IDForm) hasSign() bool { return f.Signed || f.Unsigned || f.Mixed }

// asOfList returns what an erasure records, where a load of its list would record f. A list may well spell one person in both ways.
func (f IDForm) asOfList(stored IDForm) IDForm {
	if stored.hasSign() || f.Mixed {
		return f.WithSignOf(stored)
	}
	f.Listed = f.hasSign()
	return f
}

// addTo returns an IDForm that also records the spellings which the file has shown.
func (s *idSigns) addTo(form IDForm) IDForm {
	signed, unsigned := form.Mixed || form.Signed || s.signed.Load(), form.Mixed || form.Unsigned || s.unsigned.Load()
	form.Signed, form.Unsigned, form.Mixed = signed && !unsigned, unsigned && !signed, signed && unsigned
	return form
}
