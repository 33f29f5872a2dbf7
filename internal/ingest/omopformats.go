package ingest

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strconv"

	"ration/internal/day"
	"ration/internal/omop"
	"ration/internal/schema/dates"
)

// A column has at most 4 billion codes, and one of OMOP's holds values in every unit. So a draft chooses among a few fixed
// formats, which are far wider than any one test's results, and declares each column literal.

// A format is the bounds and places of a number, or the bounds of a date in days.
type format struct {
	min, max float64
	places   int
}

func dateFormat(firstYear, lastYear int) format {
	return format{min: float64(day.Date(firstYear, 1, 1)), max: float64(day.Date(lastYear, 12, 31))}
}

// formats has the usual one first.
var formats = map[omop.Kind][]format{
	omop.Year:       {{1850, 2099, 0}, {0, 9999, 0}},
	omop.Month:      {{0, 12, 0}, {-99, 99, 0}},
	omop.DayOfMonth: {{0, 31, 0}, {-99, 99, 0}},
	omop.Count:      {{-1000, 10_000, 0}, {-100_000, 100_000, 0}, {-1e9, 2e9, 0}},
	omop.Date:       {dateFormat(1900, 2099), dateFormat(1900, 9999), dateFormat(1000, 2099), dateFormat(1000, 9999)},
	omop.Measure:    {{-1e6, 2e6, 3}, {-1e5, 2e5, 4}, {-1e7, 2e7, 2}, {-1e8, 2e8, 1}, {-1e9, 2e9, 0}},
}

// finerMeasure is the position of the one format that has more places than the usual one.
const finerMeasure = 1

func (f format) declaration(kind omop.Kind) string {
	switch kind {
	case omop.Date:
		return fmt.Sprintf("type: date, min: %s, max: %s, literal: true", day.Day(f.min), day.Day(f.max))
	case omop.Measure:
		return fmt.Sprintf("type: decimal, min: %.0f, max: %.0f, places: %d, literal: true", f.min, f.max, f.places)
	}
	return fmt.Sprintf("type: integer, min: %.0f, max: %.0f, literal: true", f.min, f.max)
}

// misfits are the values that a format would change.
type misfits struct{ clamped, rounded affected }

type affected struct {
	rows     int
	patients []uint64 // up to fewPatients of theirs
}

func (a *affected) add(rows int, patients ...uint64) {
	a.rows += rows
	for _, patient := range patients {
		if len(a.patients) < fewPatients && !slices.Contains(a.patients, patient) {
			a.patients = append(a.patients, patient)
		}
	}
}

func (a *affected) isFew() bool { return len(a.patients) < fewPatients }

type surveyedColumn struct {
	omop.Column
	heading string
	formats []format  // none for an ID or a concept
	misfits []misfits // for each of them
	isEnd   bool      // of a span, which is open beyond its max
	domain  string    // of a concept, if the model gives it a small one and the rows bear that out
	held    heldConcepts
	ids     surveyedIDs
}

func newSurveyedColumn(model omop.Column, heading string, isEnd bool) *surveyedColumn {
	return &surveyedColumn{Column: model, heading: heading, formats: formats[model.Kind], misfits: make([]misfits, len(formats[model.Kind])), isEnd: isEnd,
		domain: omop.DomainOf(model.Name), held: heldConcepts{}}
}

// measure adds a batch's values to one goroutine's misfits.
func (c *surveyedColumn) measure(found []misfits, texts [][]byte, patients []uint64, parser *dates.Parser) []misfits {
	if found == nil {
		found = make([]misfits, len(c.formats))
	}
	for row := 0; row < len(texts) && len(found) > 0; row++ {
		value, ok := c.value(texts[row], parser)
		for i := 0; ok && i < len(found); i++ {
			if f := c.formats[i]; value < f.min || value > f.max && !c.isEnd {
				found[i].clamped.add(1, patients[row])
			} else if scaled := value * math.Pow10(f.places); math.Abs(scaled-math.Round(scaled)) > 1e-14*math.Abs(scaled) {
				found[i].rounded.add(1, patients[row])
			}
		}
	}
	return found
}

func (c *surveyedColumn) value(text []byte, parser *dates.Parser) (_ float64, ok bool) {
	if isBlank(text) {
		return 0, false
	}
	if c.Kind == omop.Date {
		date, err := parser.Parse(text)
		return float64(date), err == nil
	}
	value, err := strconv.ParseFloat(string(text), 64)
	if err != nil {
		value, err = strconv.ParseFloat(string(bytes.Replace(text, []byte(","), []byte("."), 1)), 64)
	}
	return value, err == nil
}

func (c *surveyedColumn) merge(found []misfits) {
	for i, more := range found {
		c.misfits[i].clamped.add(more.clamped.rows, more.clamped.patients...)
		c.misfits[i].rounded.add(more.rounded.rows, more.rounded.patients...)
	}
}

// fit chooses the column's format, and notes what that can't hold.
func (c *surveyedColumn) fit(table string, rows int, note func(string)) format {
	at := slices.IndexFunc(c.misfits, func(m misfits) bool {
		// A clamped measure is still beyond every threshold within the bounds, and a wider format would cost all others a place.
		return m.clamped.isFew() || c.Kind == omop.Measure && float64(m.clamped.rows) <= draftLoss*float64(rows)
	})
	if at < 0 {
		at = len(c.formats) - 1
	} else if c.Kind == omop.Measure && at == 0 && !c.misfits[0].rounded.isFew() && c.misfits[finerMeasure].clamped.isFew() {
		at = finerMeasure
	}
	chosen, changed := c.formats[at], c.misfits[at]
	if changed.clamped.rows > 0 {
		note(fmt.Sprintf("%s.%s has %d values beyond its bounds, which a load moves to the nearer one", table, c.Name, changed.clamped.rows))
	}
	if changed.rounded.rows > 0 {
		note(fmt.Sprintf("%s.%s has %d values with over %d places. A load rounds them, and leaves each on its side of every number whose last of those digits is even",
			table, c.Name, changed.rounded.rows, chosen.places))
	}
	return chosen
}
