package ingest

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
)

// A draft knows a file of patients or of coverage by its name and its header.

var (
	ofPatients = regexp.MustCompile(`^(patients?|persons?|people|members?|beneficiar(y|ies)|demographics?)$`)
	ofCoverage = regexp.MustCompile(`enrol|coverage|eligib|member_?months?|payer_(plan|transitions)|observation_period|registration`)

	birthPatterns = patterns(`^(birth_?(date|dt|datetime)|date_of_birth|dob|bene_birth_dt)$`)
	deathPatterns = patterns(`^(death_?(date|dt|datetime)|date_of_death|dod|bene_death_dt)$`)
	startPatterns = patterns(`(^|_)(start|begin|from|eff|effective)(_?(date|dt))?$`)
	endPatterns   = patterns(`(^|_)(end|stop|to|thru|term|termination)(_?(date|dt))?$`)
	monthPatterns = patterns(`(^|_)(year_?)?month$|^yyyymm$`)
	yearOfBirth   = regexp.MustCompile(`^(birth_?year|year_of_birth|yob)$`)
	// timePatterns take the place of a day in such a header.
	timePatterns = append(slices.Concat(monthPatterns, birthPatterns), yearOfBirth)
)

// A draftKind is what a table without a day has in place of one.
type draftKind struct {
	isOfPatients bool
	start, end   string // the headings of a span, which are the same for a month
}

func (k draftKind) hasSpans() bool { return k.start != "" }

func (k draftKind) hasDay() bool { return k == draftKind{} }

func (k draftKind) isMonthly() bool { return k.hasSpans() && k.start == k.end }

func kindOf(name string, header []string) draftKind {
	start, end, month := likeliest(header, startPatterns), likeliest(header, endPatterns), likeliest(header, monthPatterns)
	switch {
	case start != "" && end != "" && ofCoverage.MatchString(name+" "+sqlName(start)):
		return draftKind{start: start, end: end}
	case month != "" && ofCoverage.MatchString(name+" "+sqlName(month)):
		return draftKind{start: month, end: month}
	}
	others := slices.DeleteFunc(slices.Clone(header), func(heading string) bool {
		return anyFits([]string{heading}, birthPatterns) || anyFits([]string{heading}, deathPatterns)
	})
	return draftKind{isOfPatients: ofPatients.MatchString(name) && !anyFits(others, dayPatterns[:3])}
}

// guessDate declares the dates that such a table is for. In a table of events, they would only identify patients.
func (k draftKind) guessDate(heading string) (_ guess, found bool) {
	switch name := sqlName(heading); {
	case heading == k.start || heading == k.end || k.isOfPatients && anyFits([]string{heading}, slices.Concat(birthPatterns, deathPatterns)):
		return guess{declaration: dateType}, true
	case k.isOfPatients && yearOfBirth.MatchString(name):
		return guess{declaration: "type: integer, min: 1900, max: 2049"}, true
	}
	return guess{}, false
}

const dateType = "type: date, min: 1900-01-01, max: 2049-12-31"

// fitRowsPerYear returns the limit on a patient's spans in a year. A year can also have those that began before it.
func (d *draft) fitRowsPerYear() int {
	if d.kind.isMonthly() {
		return 12 * d.rows.fitRowsPerDay()
	}
	byYear := sample{}
	for hash, patient := range d.rows {
		byYear[hash] = new(sampledPatient)
		for _, of := range patient.days {
			byYear[hash].days = append(byYear[hash].days, of.NewYear(0))
		}
	}
	return max(2, 2*byYear.fitRowsPerDay())
}

// kindText returns the settings that say how many rows a patient has, and on which days.
func (d *draft) kindText() string {
	switch {
	case d.kind.isOfPatients:
		return "one_row_per: patient\n"
	case d.kind.hasSpans():
		return fmt.Sprintf("span: {start: %s, end: %s}\nrows_per_year: %d\n", sqlName(d.kind.start), sqlName(d.kind.end), d.fitRowsPerYear())
	}
	return fmt.Sprintf("day: {column: %s, zone: UTC%s}\n", role(d.date, "visit_date"), d.format())
}

func (d *draft) format() string {
	if d.dateFormat == "" {
		return ""
	}
	return ", format: " + strconv.Quote(d.dateFormat)
}
