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

var errTwoSigns = errors.New("and some of the dataset's IDs, loaded or erased, are 64-bit numbers with a sign while others have none, so one person " +
	"could be stored as two; export them all in one way, or give --trust-ids if these are other people. After a steward's load with that flag, no other needs it")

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
	if stored := c.plan.ids; !stored.Mixed && !c.ids.vouched && signs.addTo(stored).Mixed {
		return errTwoSigns
	}
	return nil
}

// AddsOnlySign reports whether f is an earlier IDForm that had no sign, apart from its one sign.
func (f IDForm) AddsOnlySign(earlier IDForm) bool {
	return f.Signed != f.Unsigned && !f.Mixed && reflect.DeepEqual(f.WithSignOf(IDForm{}), earlier)
}

// WithSignOf returns f with another IDForm's record of signs.
func (f IDForm) WithSignOf(other IDForm) IDForm {
	f.Signed, f.Unsigned, f.Mixed = other.Signed, other.Unsigned, other.Mixed
	return f
}

// HasSignOf reports whether two IDForms have the same record of signs.
func (f IDForm) HasSignOf(other IDForm) bool {
	return f.Signed == other.Signed && f.Unsigned == other.Unsigned && f.Mixed == other.Mixed
}

// addTo returns an IDForm that also records the spellings which the file has shown.
func (s *idSigns) addTo(form IDForm) IDForm {
	signed, unsigned := form.Mixed || form.Signed || s.signed.Load(), form.Mixed || form.Unsigned || s.unsigned.Load()
	form.Signed, form.Unsigned, form.Mixed = signed && !unsigned, unsigned && !signed, signed && unsigned
	return form
}
