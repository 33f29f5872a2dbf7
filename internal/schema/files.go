package schema

import (
	"fmt"
	"slices"

	"go.yaml.in/yaml/v3"

	"ration/internal/day"
	"ration/internal/schema/zones"
)

// Files states what a table's files are like, where one file alone can't show whether it is read rightly.
type Files struct {
	// EndWithNewline says that CSV without a last line end has been cut short.
	EndWithNewline bool `json:"end_with_newline,omitempty"`
	// Midnight says what a timestamp at some zone's midnight means: one of the constants, or the zone whose midnights are dates.
	Midnight string `json:"midnight,omitempty"`
	// DaysAhead is how far after today a load may create days, with rows or without. If it is nil, each such day needs a row.
	DaysAhead *int `json:"days_ahead,omitempty"`
}

const mostDaysAhead = 366

// areReadAs reports whether two settings make the same rows of any file.
func (f Files) areReadAs(other Files) bool {
	f.DaysAhead, other.DaysAhead = nil, nil
	return f == other
}

// These are values of Files.Midnight.
const (
	MidnightIsDate    = "date" // the date as written
	MidnightIsInstant = "instant"
	// MidnightAsks says that the days have no real times with an offset, so that even one such midnight stops a load.
	MidnightAsks = "ask"
)

func (p *parser) files(node *yaml.Node) Files {
	fields := p.fields(node, "files", "", "end_with_newline midnight days_ahead")
	files := Files{EndWithNewline: p.boolean(fields["end_with_newline"], "end_with_newline"), Midnight: p.text(fields["midnight"])}
	if ahead := fields["days_ahead"]; ahead != nil {
		files.DaysAhead = new(p.integer(ahead))
	}
	return files
}

func (f Files) validate() error {
	if ahead := f.DaysAhead; ahead != nil && (*ahead < 0 || *ahead > mostDaysAhead) {
		return fmt.Errorf("days_ahead is from 0 to %d, not %d", mostDaysAhead, *ahead)
	}
	if slices.Contains([]string{"", MidnightIsDate, MidnightIsInstant, MidnightAsks}, f.Midnight) {
		return nil
	}
	if _, err := zones.Load(f.Midnight); err != nil {
		return fmt.Errorf("midnight is ask, date, instant or a zone such as Europe/Berlin, not %q", f.Midnight)
	}
	return nil
}

// LoaderRelease returns the oldest release whose loader follows every rule of the table, or 0 if any loader does.
func (s *Schema) LoaderRelease() int {
	switch {
	case s.Files != Files{}:
		return 7
	case len(s.KeyColumns) > 0 || slices.ContainsFunc(s.Columns, func(c Column) bool { return c.OtherIsRare || c.Literal }):
		return 6
	}
	return 0
}

// IsFarDate reports whether a date is before 1860, or from 2099. Such dates often stand for none.
func IsFarDate(date day.Day) bool { return !ordinaryDates.Contains(date) }

var ordinaryDates = day.Range{First: day.Date(1860, 1, 1), Last: day.Date(2098, 12, 31)}
