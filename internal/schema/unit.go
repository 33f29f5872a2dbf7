package schema

import (
	"errors"
	"fmt"
	"regexp"
)

// Unit names the patient's column, and bounds the rows that loading keeps of one patient.
// Nothing in it but Source and PatientShare may change once a dataset exists.
type Unit struct {
	Column     string `json:"column"`
	RowsPerDay int    `json:"rows_per_day"`
	Source     string `json:"source,omitempty"` // the header in a file, if it isn't Column

	// DaysPerYear is the most days that are kept of one patient in any 365, and makes the cap
	// that of a year of a patient's history. It is 0 if the cap is for one patient-day.
	DaysPerYear int `json:"days_per_year,omitempty"`
	// Burst is how many of those days may come close together: see MostDays.
	Burst int `json:"burst,omitempty"`
	// KeepsNewYears says that every 1 January is kept, for a table of spans. DaysPerYear and Burst include those days: see Stated.
	KeepsNewYears bool `json:"keeps_new_years,omitempty"`
	// PatientShare is the most of each day's cap that wide charges may spend, in whole hundredths. It never falls.
	PatientShare float64 `json:"patient_share,omitempty"`
	// Protect is ProtectDay if the steward chose a cap for one patient-day. Datasets of
	// releases before 0.3 have such a cap without saying so, so ask ProtectsPatient.
	Protect string `json:"protect,omitempty"`

	// IDRules says which spellings of an ID are stored as one patient. A schema file
	// always gives the newest rules, and a dataset keeps those that it was created with.
	IDRules IDRules `json:"id_rules,omitempty"`
	// IDForm is the form that every patient ID must have, such as MRN<digits:8>. If it is
	// empty, the first load settles the form.
	IDForm string `json:"id_form,omitempty"`
}

// ProtectDay is the one value of Unit.Protect.
const ProtectDay = "day"

// YearDays is the length of the window in which DaysPerYear holds.
const YearDays = 365

// IDRules numbers the ways of spelling a patient's ID before it is hashed.
type IDRules int

// The rules. Changing one would split the patients that are stored under it.
const (
	NarrowIDRules  IDRules = 0 // of release 0.1
	WideIDRules    IDRules = 1 // of release 0.2
	OneFormIDRules IDRules = 2
)

// ProtectsPatient reports whether the cap is for a year of a patient's history, and not for one patient-day.
func (u Unit) ProtectsPatient() bool { return u.DaysPerYear > 0 }

// MostDays returns the most days that one patient can have kept among that many consecutive days.
//
// The limit is a token bucket that holds Burst days and refills at (DaysPerYear − Burst)/364
// a day, the highest rate at which 365 days hold no more than DaysPerYear.
func (u Unit) MostDays(days int) int {
	if !u.ProtectsPatient() || days < 1 {
		return max(days, 0)
	}
	return min(days, u.Burst+(days-1)*(u.DaysPerYear-u.Burst)/(YearDays-1))
}

// MergedDays returns how many of a patient's days a price takes to add up, among so many in a row.
// It is 0 if the cap is for a patient-day.
func (u Unit) MergedDays(days int) int {
	if !u.ProtectsPatient() {
		return 0
	}
	return u.MostDays(days)
}

// DefaultBurst is the Burst of a schema file that gives none. On heavy tails an eighth of the
// year's days keeps the most rows, and more makes the first months look busier than the rest
// (journal/days-per-year.md). It falls to 1 at 365 days a year, where nothing is dropped.
func DefaultBurst(daysPerYear int) int {
	const most, leastForTwo = 8, 12
	if daysPerYear < leastForTwo {
		return min(daysPerYear, 1)
	}
	return min(max(2, daysPerYear/8), most, YearDays+1-daysPerYear)
}

func (u Unit) validate() error {
	if err := checkName("unit.column", u.Column); err != nil {
		return err
	}
	switch stated := u.Stated(); {
	case u.RowsPerDay < 1 || u.RowsPerDay > MaxRowsPerDay:
		return fmt.Errorf("unit.rows_per_day is %d; give the most rows to keep per patient and day, from 1 to %d", u.RowsPerDay, MaxRowsPerDay)
	case u.IDRules < NarrowIDRules || u.IDRules > OneFormIDRules:
		return fmt.Errorf("unit.id_rules is %d, which this release doesn't know; upgrade it", u.IDRules)
	case u.Protect != "" && u.Protect != ProtectDay:
		return fmt.Errorf("unit.protect is %q; write day, or protect the whole patient with days_per_year in its place", u.Protect)
	case u.DaysPerYear < 0 || u.DaysPerYear > YearDays:
		return errDaysPerYear
	case u.Protect != "" && u.ProtectsPatient():
		return errors.New("the unit has both days_per_year and protect: day; keep one")
	case !u.ProtectsPatient() && u.Burst != 0:
		return errors.New("unit.burst goes only with days_per_year")
	case (u.ProtectsPatient() || u.KeepsNewYears) && (stated.Burst < 1 || stated.Burst > stated.DaysPerYear):
		return fmt.Errorf("unit.burst is %d; give the most days in a row to keep of one patient, from 1 to days_per_year", stated.Burst)
	}
	return errors.Join(u.validateShare(), CheckIDForm(u.IDForm))
}

var errDaysPerYear = fmt.Errorf("unit.days_per_year is the most days to keep of one patient in a year; give 1 to %d", YearDays)

var idFormSyntax = regexp.MustCompile(
	`^(?:(?:[^<>|]|<(?:number|uuid|UUID|letters|LETTERS|any)>|<(?:digits|hex|HEX|letters|LETTERS|alnum|ALNUM|base62):[1-9]\d{0,2}>)\|?)*$`)

// CheckIDForm checks the syntax of a form of IDs, or of several with | between them.
func CheckIDForm(form string) error {
	if !idFormSyntax.MatchString(form) {
		return fmt.Errorf("the form of IDs is %q; write fixed text and <number>, <uuid>, <digits:N>, <hex:N>, <letters:N>, <alnum:N> or "+
			"<base62:N>, where N is the length, as in MRN<digits:8>", form)
	}
	return nil
}
