package ingest

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"ration/internal/schema"
)

// draftText writes the schema file of one table or of several.
func draftText(tables []*draft) []byte {
	origin := "The limits and bounds are round numbers that keep nearly all of the rows."
	if slices.ContainsFunc(tables, func(d *draft) bool { return d.rows == nil }) {
		origin = "The rows were not read, so the limits and bounds are only the usual ones."
	}
	ofEvents := slices.DeleteFunc(slices.Clone(tables), func(d *draft) bool { return !d.kind.hasDay() })
	limits, isPlain := pooled(ofEvents).fitDays(), len(tables) == 1 && len(ofEvents) == 1
	days := fmt.Sprint("days_per_year: ", limits.DaysPerYear)
	if limits.Burst != schema.DefaultBurst(limits.DaysPerYear) {
		days += fmt.Sprint(", burst: ", limits.Burst)
	}
	days += ", patient_share: 0.5"
	fitRowLimits(ofEvents, limits)
	first, name := append(ofEvents, tables...)[0], "records"
	if isPlain {
		name, days = first.name, fmt.Sprintf("rows_per_day: %d, %s", first.rowsPerDay, strings.Join(append([]string{days}, limitLines(first.limits)...), ", "))
	}
	text := fmt.Appendf(nil, `# A draft: check every line.
# %s
# A schema is public: keep bounds round, and take code lists from what is
# published, never from the rows. Remove nullable only where no value can be
# missing: without it, GROUP BY hides a few such rows.
name: %s
cap: {epsilon: 10, delta: 1.0e-7}
unlock: paced
# "ration load --dry-run" shows how many rows other limits would drop.
unit: {column: %s, %s}
`, origin, name, role(first.unit, "patient_id")+first.idForm, days)
	unit, _, _ := strings.Cut(role(first.unit, "patient_id"), ",")
	if isPlain {
		first.settleKey(unit)
		return append(append(text, first.dayAndColumns()...), derivedHelp...)
	}
	text = append(text, "tables:\n"...)
	declareJoinedIDs(tables)
	for _, d := range tables {
		d.settleKey(unit)
		if text = fmt.Appendf(text, "  %s:\n", d.name); d.kind.hasDay() {
			text = fmt.Appendf(text, "    rows_per_day: %d\n", d.rowsPerDay)
			for _, line := range limitLines(d.limits) {
				text = fmt.Appendf(text, "    %s\n", line)
			}
		}
		if d.unit != first.unit {
			text = fmt.Appendf(text, "    unit: {source: %q}\n", cmp.Or(d.unit, headerWanted))
		}
		for line := range strings.Lines(d.dayAndColumns()) {
			text = append(text, strings.TrimRight("    "+line, " \n")+"\n"...)
		}
	}
	return text
}

// declareJoinedIDs keeps an identifier that several tables have, such as visit_id, since queries join on it.
func declareJoinedIDs(tables []*draft) {
	tablesWith, sharedIDs := map[string]int{}, []string(nil)
	for _, d := range tables {
		sharedIDs = append(sharedIDs, d.sharedIDs...)
		for _, c := range d.joinableIDs() {
			tablesWith[c.name]++
		}
	}
	for _, d := range tables {
		d.leftOut = slices.DeleteFunc(d.leftOut, func(c draftColumn) bool {
			if tablesWith[c.name] < 2 {
				return false
			}
			if c.guess.declaration = idType; slices.Contains(sharedIDs, c.name) {
				c.guess.declaration += ", shared: true"
			}
			d.columns = append(d.columns, c)
			return true
		})
	}
}

func (d *draft) joinableIDs() []draftColumn {
	return slices.DeleteFunc(slices.Clone(d.leftOut), func(c draftColumn) bool { return !ofOnePatient.MatchString(c.name) })
}

var ofOnePatient = regexp.MustCompile(`^(visit|visit_occurrence|encounter|stay|hadm|admission|claim)_id$`)

func (d *draft) dayAndColumns() string {
	text := []byte(d.kindText() + d.keyText() + strings.Join(append(d.habits.lines(d.rows != nil && !d.kind.isOfPatients), "columns:\n"), "\n"))
	undecided := slices.Clone(d.undecided)
	for _, c := range d.columns {
		if c.guess.usualMax == noUsualMax && !d.rows.holdsNumbers(slices.Index(d.numbers, c.heading)) {
			undecided = append(undecided, c)
			continue
		}
		text = fmt.Appendf(text, "  %s: {%s%s, nullable: true%s}\n", c.name, c.guess.declaration, d.bounds(c), source(c.name, c.heading))
	}
	if len(undecided) > 0 {
		text = append(text, "\n  # To use one of these, uncomment it and declare its values, or its type and bounds.\n"...)
	}
	for _, c := range undecided {
		text = fmt.Appendf(text, "  # %s: {type: category, values_file: %[1]s.txt%s, nullable: true%s}\n", c.name, takesUndeclared, source(c.name, c.heading))
	}
	var leftOut []string
	for _, c := range d.leftOut {
		leftOut = append(leftOut, c.name)
	}
	if len(leftOut) > 0 {
		text = fmt.Appendf(text, "\n  # Left out as identifiers, dates or free text: %s\n", strings.Join(leftOut, ", "))
	}
	return string(text)
}

// bounds returns the settings that a column needs if it is a number or a date.
func (d *draft) bounds(c draftColumn) string {
	number := slices.Index(d.numbers, c.heading)
	if c.guess.declaration == dateType {
		return d.format()
	} else if number < 0 {
		return ""
	}
	least, most := -d.rows.fitBound(number, 0, -1), d.rows.fitBound(number, c.guess.usualMax, +1)
	text := fmt.Sprintf(", min: %d, max: %d", least, most)
	const widestInCents = 40_000_000 // a column has at most 4 billion values
	switch {
	case c.guess.declaration != decimalType:
		return text
	case most-least < widestInCents:
		return text + ", places: 2"
	}
	return text + ", places: 0"
}

const derivedHelp = `
  # A column can also come from a patient file, or from two dates:
  # sex: {type: category, values: [F, M], undeclared: unlisted, source: patients.GENDER}
  # age: {type: integer, min: 0, max: 110, years_between: [patients.BIRTHDATE, START]}
  # stay: {type: integer, min: 0, max: 60, days_between: [START, STOP]}
# patients: {key: Id}
`
