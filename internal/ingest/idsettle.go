package ingest

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"ration/internal/ingest/table"
	"ration/internal/schema"
)

// An IDForm is what the catalog keeps about a dataset's IDs. It may come from the rows, so only stewards see it.
type IDForm struct {
	Form  string `json:"form,omitempty"`  // or several, with | between them; it only grows
	Exact bool   `json:"exact,omitempty"` // case and leading zeros tell patients apart; it never changes
	// Signed or Unsigned says how the first load or erasure wrote 64-bit numbers: see idSigns.
	Signed   bool `json:"signed,omitempty"`
	Unsigned bool `json:"unsigned,omitempty"`
	// Mixed says that both were loaded, and that a steward has vouched for them.
	Mixed bool `json:"mixed,omitempty"`
	// Listed says that only a list to erase has shown the sign. The first load that shows one has the last word.
	Listed bool `json:"listed,omitempty"`
	// Shapes is release 0.3's description of the IDs. A node of that release stores no IDForm without one.
	Shapes []json.RawMessage `json:"shapes,omitempty"`
}

// IsSettled reports whether a load has stored IDs.
func (f IDForm) IsSettled() bool { return len(f.Shapes) > 0 }

// These are release 0.3's shapes of a number after any letters, and of a UUID.
var (
	numberShape = regexp.MustCompile(`^{(?:"letters":1,)?"tail":{"width":(\d+),"last":(\d+)}(?:,"not_hex":true)?}$`)
	uuidShape   = regexp.MustCompile(`^{("marks":32,)?"letters":\d,"inner":1,"tail":{"width":32,[^}]*}}$`)
)

// hasShapesOf reports whether release 0.3's description shows that the stored IDs have a form, which so needs no declaring.
func (f IDForm) hasShapesOf(form string, unit schema.Unit) bool {
	prefix, isNumbered := strings.CutSuffix(form, "<number>")
	return f.IsSettled() && !slices.ContainsFunc(f.Shapes, func(shape json.RawMessage) bool {
		if found := numberShape.FindSubmatch(shape); found != nil && isNumbered && charsetOf([]byte(prefix))&^letters == 0 {
			digits, _ := strconv.Atoi(string(found[2]))
			return string(found[1]) != strconv.Itoa(len(prefix)+digits)
		}
		// Without folding, 32 digits and a UUID with hyphens are different IDs.
		found, folds := uuidShape.FindSubmatch(shape), unit.IDRules == schema.OneFormIDRules && !f.Exact
		return form != "<uuid>" || found == nil || found[1] == nil && !folds
	})
}

// hadMarks reports whether release 0.3 stored IDs with punctuation, among which 17,0 was hashed as written.
func (f IDForm) hadMarks() bool {
	return slices.ContainsFunc(f.Shapes, func(shape json.RawMessage) bool { return bytes.Contains(shape, []byte(`"marks"`)) })
}

// declared returns the dataset's form, or "" if it has none yet.
func (f IDForm) declared(unit schema.Unit) string {
	for _, form := range []string{"<number>", "<uuid>"} {
		if f.Form == "" && f.hasShapesOf(form, unit) {
			return form
		}
	}
	return cmp.Or(f.Form, unit.IDForm)
}

// Keeps reports whether f takes every ID that an earlier IDForm took, and hashes it alike.
func (f IDForm) Keeps(earlier IDForm, unit schema.Unit) bool {
	forms := strings.Split(f.declared(schema.Unit{IDRules: unit.IDRules}), "|")
	isLost := func(form string) bool { return form != "" && !slices.Contains(forms, form) }
	return (f.Exact == earlier.Exact || !earlier.IsSettled()) && !slices.ContainsFunc(strings.Split(earlier.declared(unit), "|"), isLost)
}

// declareIDs applies the schema and the options to a stored IDForm.
func (p *plan) declareIDs(stored IDForm) (IDForm, error) {
	unit, next := p.schema.Unit, stored
	if next.Form = cmp.Or(p.options.NewIDForm, stored.declared(unit)); next.Form == "" && p.options.ExactIDs {
		next.Form = "<any>"
	}
	needsCase := strings.Contains(next.Form, "<base62")
	if !stored.IsSettled() {
		next.Exact = unit.IDRules == schema.OneFormIDRules && (needsCase || strings.Contains(next.Form, "<any>"))
		next.Shapes = []json.RawMessage{[]byte("{}")}
	}
	switch {
	case !next.Keeps(stored, unit):
		return next, fmt.Errorf("the dataset's IDs have the form %s, and under another its patients would be stored twice; export IDs in that form. "+
			"Only if other people have IDs of a second form, list both, with | between them", stored.declared(unit))
	case needsCase && !next.Exact && unit.IDRules == schema.OneFormIDRules:
		return next, errors.New("the dataset's first load settled that case tells no patients apart, so <base62> needs a new dataset")
	}
	return next, schema.CheckIDForm(next.Form)
}

// identify returns the spelling of an ID that is hashed. An error completes a sentence that starts with the ID.
func (c *coder) identify(written []byte, kind table.Kind) ([]byte, error) {
	forms, isBytes := c.plan.forms, kind == table.FixedBytes
	if c.ids.rules == schema.OneFormIDRules && bytes.IndexByte(written, ',') > 0 && !c.ids.fits(forms, written, written) && !c.plan.ids.hadMarks() {
		written = zeroFraction.ReplaceAll(written, nil) // 17,0 is 17
	}
	id, err := c.ids.spell(written)
	if err == nil {
		err = c.checkSign(cutZeroFraction(written))
	}
	switch {
	case kind == table.Bytes && string(written) == table.NotText:
		return nil, errors.New("which stands for a value that is binary and not text; export it as hexadecimal")
	case kind > table.ExactNumber && !holdsExactly(kind, written):
		return nil, errRounded
	case err != nil:
		return nil, err
	case bytes.Contains(written, []byte("/_history/")):
		return nil, errors.New("which names one version of a patient, so each edit would make a new patient; export it without /_history and what follows")
	case forms == nil:
		return id, c.guessForm(written, id, isBytes)
	case c.plan.options.ExactIDs && c.ids.folds && !c.ids.fits(forms, written, cutZeroFraction(written)) && c.ids.fits(forms, id, id):
		return nil, errors.New("and in this dataset padding tells no patients apart, whatever --exact-ids says; leave that flag out")
	case !c.ids.fits(forms, written, id) || isBytes && c.plan.ids.Form == "<number>" && c.ids.rules == schema.OneFormIDRules:
		return nil, fmt.Errorf("but the dataset's IDs have the form %s (its id_form), so one person could be stored as two; export every ID in that form, "+
			"and leave it empty for an unknown patient. Only if these are other people, add their form: --id-form '%[1]s|FORM'", c.plan.ids.Form)
	}
	return id, nil
}

var zeroFraction = regexp.MustCompile(`,00?$`)

// A formGuess holds the default forms of a load's first ID, while the dataset has no form.
type formGuess struct {
	once     sync.Once
	texts    []string
	forms    []form
	ruledOut []atomic.Bool // some ID doesn't have that form
	smallest []form        // the first of them, with one digit for each number
	counts   atomic.Bool   // some ID has that
}

// best returns the best form that every ID so far has had, or "".
func (g *formGuess) best() string {
	for i, text := range g.texts {
		if !g.ruledOut[i].Load() && (i > 0 || g.counts.Load()) {
			return text
		}
	}
	return ""
}

// check is for the end of a file, since any ID may yet show that the numbers are counters.
func (g *formGuess) check() error {
	if g.texts != nil && g.best() == "" {
		return fmt.Errorf("more than one number in an ID varies in length, %w", errNoDefaultForm)
	}
	return nil
}

// guessForm rules out the default forms that an ID doesn't have, and fails if none is left.
func (c *coder) guessForm(written, spelled []byte, isBytes bool) error {
	guess := &c.plan.guess
	guess.once.Do(func() {
		if guess.texts = defaultForms(string(plainText(written))); isBytes && c.ids.folds && len(written) != uuidDigits && !startsWithUUID(written) {
			guess.texts = slices.Repeat([]string{fmt.Sprintf("<hex:%d>", len(written))}, 2)
		} else if guess.texts == nil {
			guess.texts = defaultForms(string(spelled))
		}
		guess.forms, guess.ruledOut = parseForms(strings.Join(guess.texts, "|")), make([]atomic.Bool, len(guess.texts))
		guess.smallest = parseForms(strings.ReplaceAll(cmp.Or(guess.texts...), "<number>", "<digits:1>"))
	})
	if !guess.counts.Load() && c.ids.fits(guess.smallest, written, written) {
		guess.counts.Store(true)
	}
	err := errNoDefaultForm
	for i := range guess.forms {
		if !guess.ruledOut[i].Load() && c.ids.fits(guess.forms[i:i+1], written, spelled) {
			err = nil
		} else if !guess.ruledOut[i].Load() {
			guess.ruledOut[i].Store(true)
		}
	}
	return err
}

var errNoDefaultForm = errors.New("and the IDs are not all numbers or UUIDs written alike, so one person could be stored as two; correct the export if they are " +
	`masked or mixed, or else declare their form with id_form in the schema's unit or with --id-form; "ration dataset draft" proposes one`)

// ErrFormChanged means that a file has to be read again.
var ErrFormChanged = errors.New("another load has meanwhile settled the form of this dataset's IDs; load again")

// IDForm returns what the catalog is to keep once these rows are loaded. Another load may have changed the stored IDForm since they were read.
func (d *Days) IDForm(stored IDForm) (IDForm, error) {
	next, err := d.plan.declareIDs(stored)
	read := d.plan.ids
	if read.Form = cmp.Or(read.Form, d.plan.guess.best()); err != nil || !d.hasIDs {
		return stored, err
	}
	unit := d.plan.schema.Unit
	if mayHaveRows := stored.IsSettled() || d.plan.options.HasStoredDays && unit.IDRules < schema.OneFormIDRules; next.Form == "" && mayHaveRows && !stored.hasShapesOf(read.Form, unit) {
		return stored, fmt.Errorf("this dataset is from before release 0.4, so give --id-form once, with the form that its earlier loads' IDs had; "+
			"this file's IDs have the form '%s'", read.Form)
	}
	if next.Form = cmp.Or(next.Form, read.Form); !next.Keeps(read, unit) {
		return stored, ErrFormChanged
	}
	if next = d.plan.signs.addTo(next); next.Mixed && !stored.Mixed && !read.HasSignOf(stored) {
		return stored, ErrFormChanged
	}
	if own := d.plan.signs.addTo(IDForm{}); stored.Listed && own.hasSign() {
		next = next.WithSignOf(own)
	}
	return next, nil
}
