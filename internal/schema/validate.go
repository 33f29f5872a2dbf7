package schema

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/schema/dates"
	"ration/internal/schema/zones"
)

// Limits on a schema.
const (
	MaxTables     = 32
	MaxColumns    = 256     // in all of a dataset's tables
	MaxValues     = 100_000 // of one category
	MaxValueBytes = 200
	MaxSize       = 4_000_000_000     // codes of one number
	MaxMagnitude  = 1_000_000_000_000 // of a bound, in units of 10^-Places
	MaxPlaces     = 9
	MaxRowsPerDay = 1000
)

var namePattern = regexp.MustCompile(`^[a-z_][a-z0-9_]{0,62}$`)

// Validate checks everything that the rest of the system assumes of one table.
func (s *Schema) Validate() error {
	if err := checkName("name", s.Name); err != nil {
		return err
	}
	if err := validateCap(s.Cap); err != nil {
		return err
	}
	if s.Unlock != Paced && s.Unlock != Immediate {
		return fmt.Errorf("unlock is %q; write paced or immediate", s.Unlock)
	}
	if err := s.validateUnitAndDay(); err != nil {
		return err
	}
	if err := errors.Join(s.validateKey(), s.validateRowLimits(), s.Files.validate()); err != nil {
		return err
	}
	seen := map[string]bool{s.Unit.Column: true, s.Day.Column: true}
	for i := range s.Columns {
		column := &s.Columns[i]
		if err := checkName("a column's name", column.Name); err != nil {
			return err
		}
		if seen[column.Name] {
			return fmt.Errorf("column %s is declared twice; list each column once, and leave the unit and the day out of columns", column.Name)
		}
		seen[column.Name] = true
		if err := errors.Join(column.validateDomain(), s.validateSources(column)); err != nil {
			return fmt.Errorf("column %s: %w", column.Name, err)
		}
		if err := column.validateMapping(); err != nil {
			return fmt.Errorf("column %s: %w", column.Name, err)
		}
	}
	return nil
}

// ValidateNew is Validate for a dataset that is about to be created.
func (s *Schema) ValidateNew() error {
	if _, err := zones.Load(s.Day.Zone); err != nil {
		return s.Day.errZone()
	}
	if stated := s.Unit.Stated(); stated.ProtectsPatient() && stated.Burst == stated.DaysPerYear {
		return errors.New("a patient earns back days_per_year less burst days in a year, so with the two equal their later " +
			"years would never be kept; give a days_per_year of at least 2, and a smaller burst")
	}
	if !s.Unit.ProtectsPatient() && s.Unit.Protect == "" {
		return errors.New(`the unit must say what the cap protects. With "days_per_year: 24", the cap is for a whole year of a ` +
			`patient's history, and at most that many of their days in a year are kept. With "protect: day", it is only for a ` +
			`patient's rows of one day: answers cost far less, but somebody who comes often is hardly protected`)
	}
	if err := s.Validate(); err != nil {
		return err
	}
	if s.DayCap() < privacy.LeastDayCap {
		return fmt.Errorf("the cap leaves rho = %v for each day, and the noisy sizes of storage would take most or all of that; "+
			"raise the cap, or lower days_per_year, so that a day has at least %v", s.DayCap(), privacy.LeastDayCap)
	}
	return nil
}

// validateCap refuses a cap whose ρ is more than its (ε, δ) allows, since the
// sender computed it.
func validateCap(limit privacy.Cap) error {
	if limit.Rho < 1 || limit.Rho > privacy.MaxRho {
		return errors.New("the cap's rho must be from 1e-12 to 1e6")
	}
	if limit == (privacy.Cap{Rho: limit.Rho}) {
		return nil
	}
	if _, err := privacy.EpsilonCap(limit.Epsilon, limit.Delta); err != nil {
		return err
	}
	if epsilon, _ := limit.Guarantee(limit.Rho, 1); !(limit.Order > 1 && epsilon <= limit.Epsilon) {
		return errors.New("the cap's rho and order don't give its epsilon and delta; create the dataset from a schema file")
	}
	return nil
}

func checkName(what, name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%s is %q; use up to 63 letters, digits and underscores, starting with a letter (a header that is spelled otherwise goes in source)", what, name)
	}
	return nil
}

func (s *Schema) validateUnitAndDay() error {
	if err := s.Unit.validate(); err != nil {
		return err
	}
	if s.DayCap() < 1 {
		return errors.New("the cap leaves each day less than rho = 1e-12; raise it")
	}
	if err := s.validateKind(); err != nil {
		return err
	}
	if s.Unit.Column == s.Day.Column {
		return fmt.Errorf("the unit and the day are both %s; name two different columns", s.Day.Column)
	}
	parser, err := s.Day.Parser("")
	if err == nil && parser.ReadsMonths() {
		err = fmt.Errorf("day.format is %q, which names no day of the month; for a row that is about a whole month, declare a span", s.Day.Format)
	}
	return err
}

// Parser returns the reader of dates in d's zone. An empty format stands for
// d's own.
func (d Day) Parser(format string) (*dates.Parser, error) {
	zone, err := d.location()
	if err != nil || d.Zone == "" || d.Zone == "Local" {
		return nil, d.errZone()
	}
	if format == "" {
		format = d.Format
	}
	return dates.NewParser(format, zone)
}

func (d Day) errZone() error {
	return fmt.Errorf("day.zone is %q; name a zone such as UTC or America/New_York", d.Zone)
}

// IsMachinesZone reports whether d's zone is the link to each machine's own, which releases up to 0.2 accepted.
func (d Day) IsMachinesZone() bool { return d.Zone == "localtime" }

func (d Day) location() (*time.Location, error) {
	if d.IsMachinesZone() {
		return time.Local, nil // not every machine has the link
	}
	if zone, err := zones.Load(d.Zone); err == nil {
		return zone, nil
	}
	return time.LoadLocation(d.Zone) // releases up to 0.2 took any name that the machine had, such as posix/Japan
}

// Today returns the present day in d's zone, which is valid.
func (d Day) Today() day.Day { return d.At(time.Now()) }

// At returns the day that a moment falls on in the zone.
func (d Day) At(moment time.Time) day.Day {
	zone, _ := d.location()
	return day.Of(moment.In(zone))
}

func (c *Column) validateDomain() error {
	switch {
	case !c.Bounded() && c.Type != Category && c.Type != Boolean && c.Type != ID:
		return fmt.Errorf("type is %q; write integer, decimal, category, boolean, date, id or concept", c.Type)
	case !c.Bounded() && (c.Min != 0 || c.Max != 0):
		return errors.New("only an integer, a decimal or a date has min and max")
	case c.Type == Concept && (c.Min != 0 || c.Max != MaxConceptID):
		return fmt.Errorf("a concept's min is 0 and its max is %d", MaxConceptID)
	case c.Type != Concept && c.Domain != "" || len(c.Domain) > MaxValueBytes:
		return errors.New("only a concept has a domain, which is a domain_id of the vocabulary")
	case c.Type != Decimal && c.Places != 0:
		return errors.New("only a decimal has places")
	case c.Type != Category && len(c.Values) > 0:
		return errors.New("only a category has values")
	case c.Type == Category:
		return validateValues(c.Values)
	case c.Places < 0 || c.Places > MaxPlaces:
		return fmt.Errorf("places is %d; give 0 to %d", c.Places, MaxPlaces)
	case c.Min > c.Max:
		return errors.New("min is above max; swap them")
	case c.Type == Date && (c.Min < int64(day.Date(1, 1, 1)) || c.Max > int64(day.Date(9999, 12, 31))):
		return errors.New("min and max must be in the years 1 to 9999")
	case c.Min < -MaxMagnitude || c.Max > MaxMagnitude:
		return errBoundTooLarge
	case c.Max-c.Min >= MaxSize:
		return fmt.Errorf("the range holds more than %d values; narrow min and max, or keep fewer places", int64(MaxSize))
	}
	return nil
}

var errBoundTooLarge = errors.New("a bound has more than 12 digits, counting its places; use a larger unit or fewer places")

func validateValues(values []string) error {
	if len(values) == 0 || len(values) > MaxValues {
		return fmt.Errorf("a category needs 1 to %d values, and this has %d; list them in values or values_file, from a public code list", MaxValues, len(values))
	}
	seen := make(map[string]bool, len(values))
	for _, value := range values {
		switch {
		case value == "":
			return errors.New("an empty value is NULL; remove it, and write nullable: true to give NULL a group")
		case len(value) > MaxValueBytes:
			return fmt.Errorf("the value that starts %.20q is longer than %d bytes; use a code", value, MaxValueBytes)
		case !utf8.ValidString(value):
			return fmt.Errorf("the value %q is not UTF-8; save the file as UTF-8", value)
		case value != strings.TrimSpace(value):
			return fmt.Errorf("the value %q starts or ends with a space, which loading removes; remove it here too", value)
		case seen[value]:
			return fmt.Errorf("the value %q is listed twice; remove one", value)
		}
		seen[value] = true
	}
	return nil
}

// validateMapping checks the settings that say where a file's values go. The domain is valid.
func (c *Column) validateMapping() error {
	switch {
	case c.IgnoreCase && c.Type != Category:
		return errors.New("only a category has ignore_case")
	case c.Literal && (!c.Numeric() && c.Type != Date || c.Derived()):
		return errors.New("only a number or a date that is read from one field has literal")
	case c.Shared && c.Type != ID:
		return errors.New("only an id has shared")
	case c.Global && (c.Type != ID || c.Shared):
		return errors.New("only an id that is not shared has global")
	case c.OtherIsRare && (c.Type != Category || c.Other == nil):
		return errors.New("only a category with other has other_is_rare")
	case len(c.Missing)+len(c.Map) == 0 && c.Other == nil:
		return nil
	case c.Type == ID && (len(c.Map) > 0 || c.Other != nil):
		return errors.New("an id has no map or other")
	case c.Type == Concept && (len(c.Map) > 0 || c.Other != nil):
		return errors.New("a concept has no map or other")
	case c.Derived() && (len(c.Map) > 0 || c.Other != nil):
		return errors.New("a column derived from two dates has no map or other")
	case c.Derived() && len(c.MissingDates()) < len(c.Missing):
		return errors.New("in a column derived from two dates, missing lists dates such as 1900-01-01")
	case len(c.Missing)+len(c.Map) > MaxValues:
		return fmt.Errorf("missing and map list more than %d texts", MaxValues)
	}
	targets := slices.Sorted(maps.Values(c.Map))
	if c.Other != nil {
		targets = append(targets, *c.Other)
	}
	code := c.Coder()
	for _, target := range targets {
		if _, declared := code(target); !declared {
			return fmt.Errorf("map and other must lead to null or to a value of the column, and %.40q is neither", target)
		}
	}
	return nil
}

// Sources returns the headers that c is read from: one, or the two dates that
// it is derived from.
func (c *Column) Sources() []string {
	switch {
	case len(c.YearsBetween) > 0:
		return c.YearsBetween
	case len(c.DaysBetween) > 0:
		return c.DaysBetween
	case c.Source != "":
		return []string{c.Source}
	}
	return []string{c.Name}
}

// MissingDates returns the dates that stand for no date in a derived column.
func (c *Column) MissingDates() (missing []day.Day) {
	for _, text := range c.Missing {
		if date, err := time.Parse(time.DateOnly, text); err == nil {
			missing = append(missing, day.Of(date))
		}
	}
	return missing
}

// NamesDateTexts reports whether c is a date with settings that the command of release 0.4.0 ignores.
func (c *Column) NamesDateTexts() bool {
	return c.Type == Date && (len(c.Missing) > len(c.MissingDates()) || len(c.Map) > 0 || c.Other != nil)
}

// Derived reports whether c is computed from two dates.
func (c *Column) Derived() bool { return len(c.YearsBetween)+len(c.DaysBetween) > 0 }

func (s *Schema) validateSources(c *Column) error {
	for _, source := range c.Sources() {
		if _, ok := PatientHeader(source); ok && s.PatientKey == "" {
			return fmt.Errorf("%s is in the patient file; name that file's ID column, as in patients: {key: Id}", source)
		}
	}
	switch {
	case !c.Derived() && c.Type == Date:
	case !c.Derived() && c.Format != "":
		return errors.New("format goes only with years_between or days_between, or with a date")
	case !c.Derived():
		return nil
	case c.Source != "" || len(c.YearsBetween) > 0 && len(c.DaysBetween) > 0:
		return errors.New("give only one of source, years_between and days_between")
	case len(c.Sources()) != 2:
		return errors.New("name two date columns, the earlier first, as in days_between: [admitted, discharged]")
	case c.Type != Integer:
		return errors.New("a column derived from two dates must be an integer")
	}
	_, err := s.Day.Parser(c.Format)
	return err
}
