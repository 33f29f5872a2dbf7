package dates

import (
	"errors"
	"testing"
	"time"
	_ "time/tzdata"

	"pgregory.net/rapid"

	"ration/internal/day"
)

func newYork(t testing.TB, format string) *Parser {
	zone, err := time.LoadLocation("America/New_York")
	if err != nil {
		t.Fatal(err)
	}
	parser, err := NewParser(format, zone)
	if err != nil {
		t.Fatal(err)
	}
	return parser
}

func TestParse(t *testing.T) {
	for _, c := range []struct{ format, text, want string }{
		{"", "2026-12-01", "2026-12-01"},
		{"", "2026/3/1", "2026-03-01"},
		{"", "20090208", "2009-02-08"},
		{"", "20090208233000", "2009-02-08"},
		{"", "01-Mar-2015", "2015-03-01"},
		{"", "01MAR2015:23:59:59", "2015-03-01"},
		{"", "March 1, 2015", "2015-03-01"},
		{"", "1 Sept 1931", "1931-09-01"},
		{"", "2024-02-29", "2024-02-29"},
		{"", "2023-01-27 00:30:00", "2023-01-27"},
		{"", "2023-01-27 24:00", "2023-01-28"},
		{"", "2023-01-27T04:59:59.999Z", "2023-01-26"},
		{"", "2023-01-27T05:00:00Z", "2023-01-27"},
		{"", "2023-07-27 04:00:00 UTC", "2023-07-27"},
		{"", "2023-01-27 10:29:00+05:30", "2023-01-26"},
		{"", "2023-01-27 21:00:00-08", "2023-01-28"},
		{"", "2023-01-27 21:00:00 -0800 PST", "2023-01-28"},
		{"", "1968-01-01T04:00:00Z", "1967-12-31"},
		{"", "2023-01-27 12:30 AM Z", "2023-01-26"},
		{"", "2023-01-27 12:30 PM Z", "2023-01-27"},
		{"", "2026-12-02 11:17:00 p.m. -08", "2026-12-03"},
		{"", "2026-12-02-16.17.00.000000", "2026-12-02"},
		{"", "Wednesday, December 2, 2026", "2026-12-02"},
		{"", "20261202.0", "2026-12-02"},
		{"", "Dec 2, 2026, 4:17\u202fPM", "2026-12-02"},
		{"", "02-DEC-2026 04.17.00.000000 AM +00:00", "2026-12-01"},
		{"", "Dec  2 2026  4:17:00:000PM", "2026-12-02"},
		{"", "2026-12-02T23:00-08:00", "2026-12-03"},
		{"MM/DD/YYYY", "1/2/2024 4:17 PM", "2024-01-02"},
		{"MM/DD/YYYY", "2024-03-04", "2024-03-04"},
		{"dd.mm.yyyy hh24:mi:ss", "01.02.2024 16:17:00", "2024-02-01"},
		{"DD-Mon-YYYY", "01-MAR-2015", "2015-03-01"},
		{"%d/%m/%Y %H:%M", "01/02/2024 10:00", "2024-02-01"},
		{"DDMMYYYY", "01022024", "2024-02-01"},
	} {
		if got, err := newYork(t, c.format).Parse([]byte(c.text)); err != nil || got.String() != c.want {
			t.Errorf("%q with format %q: got %v, %v; want %s", c.text, c.format, got, err, c.want)
		}
	}
}

func TestParseNeverGuesses(t *testing.T) {
	for _, c := range []struct {
		format, text string
		want         error
	}{
		{"", "01/02/2024", ErrAmbiguous},
		{"", "25.12.2024 10:00", ErrAmbiguous},
		{"", "01-Mar-15", ErrShortYear},
		{"MM/DD/YYYY", "1/2/24", ErrShortYear},
		{"", "2023-01-27 23:00 CST", ErrZoneName},
		{"", "2026-12-02 09:00-10:00", ErrSlot},
		{"", "2026-12-02T14:00-15:00", ErrSlot},
		{"", "2026-12-02 1130-1200", ErrSlot},
		{"", "2026-12-02 9-10", ErrSlot},
		{"", "2026-12-02-05:00", ErrUnreadable},
		{"", "", ErrUnreadable},
		{"", "2023-02-29", ErrUnreadable},
		{"", "2023-13-01", ErrUnreadable},
		{"", "2023-01-271", ErrUnreadable},
		{"", "2023-01-27 25:00", ErrUnreadable},
		{"", "01022009", ErrUnreadable},
		{"", "45123", ErrUnreadable},
		{"", "1701011200", ErrUnreadable},
		{"", "1701011200000", ErrUnreadable},
		{"MM/DD/YYYY", "25/12/2024", ErrSwapped},
		{"MM/DD/YYYY", "02/30/2024", ErrUnreadable},
		{"DD-Mon-YYYY", "01/02/2024", ErrAmbiguous},
		{"MMDDYYYY", "20130208", ErrUnreadable},
	} {
		if got, err := newYork(t, c.format).Parse([]byte(c.text)); !errors.Is(err, c.want) {
			t.Errorf("%q with format %q: got %v, %v; want %v", c.text, c.format, got, err, c.want)
		}
	}
}

func TestFormatsThatAreRefused(t *testing.T) {
	for _, format := range []string{"MM/DD/YY", "YYYY-DD-MM", "DD/YYYY", "soon"} {
		if _, err := NewParser(format, time.UTC); err == nil {
			t.Errorf("%q was accepted", format)
		}
	}
}

func TestParseAgreesWithPackageTime(t *testing.T) {
	parser := newYork(t, "")
	rapid.Check(t, func(t *rapid.T) {
		offset := time.FixedZone("", 900*rapid.IntRange(-48, 56).Draw(t, "quarterHours"))
		instant := time.Unix(rapid.Int64Range(-3e9, 4e9).Draw(t, "seconds"), 0).In(offset)
		layout := rapid.SampledFrom([]string{time.RFC3339, "2006-01-02 15:04:05.000 -0700", "02-Jan-2006 3:04:05 PM -07:00", "20060102150405-0700"}).Draw(t, "layout")
		if got, err := parser.Parse([]byte(instant.Format(layout))); err != nil || got != day.Of(instant.In(parser.zone)) {
			t.Fatalf("%s: got %v, %v", instant.Format(layout), got, err)
		}
	})
}

func TestYearsBetween(t *testing.T) {
	born := day.Date(2000, 2, 29)
	for on, want := range map[day.Day]int{born: 0, born - 1: -1, day.Date(2021, 2, 28): 20, day.Date(2021, 3, 1): 21, day.Date(2024, 2, 29): 24} {
		if got := YearsBetween(born, on); got != want {
			t.Errorf("on %s: got %d, want %d", on, got, want)
		}
	}
}
