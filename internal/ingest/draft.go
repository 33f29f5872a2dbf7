package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding"

	"ration/internal/ingest/table"
	"ration/internal/schema"
)

// DraftOptions say how to read the file that a schema is drafted from.
type DraftOptions struct {
	Encoding   string
	HeaderLine int64 // with 0, Draft looks for the header
	DateFormat string
	Multiline  bool
	// Unfitted, if set, is told why the rows could not be read. The draft then has the usual limits and bounds.
	Unfitted func(why error)
	// Note, if set, is told what a draft leaves out or can't keep exactly. That may be about a few patients, so no schema says it.
	Note func(text string)
}

// Draft writes a schema file to start from, with a table for each file. A schema is public, so the rows only choose among
// round limits and bounds (see fit.go), and the form of IDs. All else comes from the header.
func Draft(ctx context.Context, paths []string, options DraftOptions) ([]byte, error) {
	var tables []*draft
	for _, path := range paths {
		table, err := draftTable(ctx, path, options)
		if err != nil {
			return nil, err
		}
		tables = append(tables, table)
	}
	return draftText(tables), ctx.Err()
}

func draftTable(ctx context.Context, path string, options DraftOptions) (*draft, error) {
	named, err := findEncoding(options.Encoding)
	if err != nil {
		return nil, err
	}
	header, err := readHeader(path, named, options.HeaderLine)
	if err != nil {
		return nil, err
	}
	headerOf := func(part string) ([]string, error) { return readHeader(part, named, options.HeaderLine) }
	header = sharedHeader(path, header, headerOf, options.Note)
	base, _, _ := strings.Cut(filepath.Base(path), ".")
	d := newDraft(sqlName(base), header)
	d.dateFormat, d.idForm = options.DateFormat, proposeIDForm(path, d.unit, named)
	reading := table.Options{Encoding: named, Multiline: options.Multiline, Key: d.unit, Wanted: append([]string{d.unit, d.date}, d.numbers...)}
	d.keyColumns = d.findKeyColumns()
	d.habits.begin(path)
	for _, c := range append(d.joinableIDs(), d.keyColumns...) {
		reading.Wanted = append(reading.Wanted, c.heading)
	}
	if info, _ := os.Stat(path); info == nil || !info.IsDir() && !info.Mode().IsRegular() {
		err = errors.New("a pipe can't be read twice")
	} else if d.kind.isOfPatients {
		d.rows = sample{} // which has no days to fit
	} else if d.unit == "" || d.date == "" {
		err = errors.New("no one column is clearly the patient or the day")
	} else {
		formats := []string{options.DateFormat}
		if d.kind.isMonthly() {
			formats = append(formats, "YYYY-MM", "YYYYMM")
		}
		for _, format := range formats {
			if err = d.readSample(ctx, path, reading, format); err == nil {
				break
			}
		}
	}
	if err != nil && options.Unfitted != nil {
		options.Unfitted(fmt.Errorf("%s: %w", path, err))
	}
	d.rowsPerDay = d.rows.fitRowsPerDay()
	return d, nil
}

func readHeader(path string, named encoding.Encoding, headerLine int64) ([]string, error) {
	file, err := table.Open(path, table.Options{Encoding: named})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	file.Close()
	if file.Top != nil {
		names, err := findHeader(file.Top)
		if headerLine != 0 {
			names, err = headerOnLine(file.Top, headerLine)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		file.Header = append(names, file.Header...) // which has the columns that the path gives
	}
	if !utf8.ValidString(strings.Join(file.Header, " ")) {
		return nil, fmt.Errorf("%s: the header is not UTF-8; name its encoding, as in --encoding windows-1252", path)
	}
	return file.Header, nil
}

// Each list goes from the surest sign to the weakest.
var (
	unitPatterns = patterns(`^(patient|person|member|bene|subject|desynpuf)(_?(id|key|number))?$`, `^(e?mpi(_?id)?|nhs_?(no|number))$`, `(^|_)(patient|person|member|mrn|pat)(_|$)`)
	dayPatterns  = patterns(`^(visit|encounter|service|admit|admission)_?(start_)?(date|dt|day)$`, `^(start|date|day|clm_from_dt)$`, `(start|from|admit|visit).*(date|dt|time)`, `(date|_dt)$`, `(^|_)(dat(e|um|a)|fecha)|datum$`)
	// ofPatient matches names that say something about a patient, such as PATIENT_CLASS, and namesPatient those of them that are an ID.
	ofPatient    = regexp.MustCompile(`(^|_)(patient|person|member|pat)_`)
	namesPatient = regexp.MustCompile(`(^|_)mrn(_|$)|(^|_)(patient|person|member|pat)(_(id|identifier|key|no|nr|nbr|num|number|uuid|guid|hash|code|ref))+$`)
	// identifying matches what should not be grouped by, or can't be declared.
	identifying = regexp.MustCompile(`(^|_)(id|ssn|mrn|name|first|last|address|phone|email|description|notes?|stop|end|dt)$|date|time$`)
)

func patterns(texts ...string) (compiled []*regexp.Regexp) {
	for _, text := range texts {
		compiled = append(compiled, regexp.MustCompile(text))
	}
	return compiled
}

// A guess is the declaration that a column's name suggests.
type guess struct {
	name        *regexp.Regexp
	declaration string
	usualMax    int // 0 unless it is a number
}

var guesses = []guess{
	{regexp.MustCompile(`^age(_years)?$`), "type: integer", 110},
	{regexp.MustCompile(`^(sex|gender)$`), "type: category, values: [F, M, X]" + takesUndeclared, 0},
	{regexp.MustCompile(`^(length_of_stay|los)$`), "type: integer", 60},
	{regexp.MustCompile(`_minutes$`), "type: integer", 600},
	{regexp.MustCompile(`(^|_)(cost|charges?|amount|amt|paid)$`), decimalType, 50000},
	{regexp.MustCompile(`^(is|has)_|_flag$|^readmitted$`), "type: boolean", 0},
	{regexp.MustCompile(`(^|_)(value|valuenum|value_as_number|result|quantity|dose|supply|score|price|total)$`), decimalType, noUsualMax},
}

const (
	decimalType = "type: decimal"
	idType      = "type: id"
	// takesUndeclared keeps one patient's new code from stopping a load, which analysts would see as a missing day.
	takesUndeclared = ", undeclared: unlisted"
	// noUsualMax marks a name that only suggests a measurement. Such a column is declared if the rows show numbers in it.
	noUsualMax = 1
)

// A draft is a schema file in the making.
type draft struct {
	name        string
	unit, date  string // their headings, or empty if those are unclear
	kind        draftKind
	habits      fileHabits
	dateFormat  string
	idForm      string // the setting that the IDs need, if any
	columns     []draftColumn
	numbers     []string // the headings of the columns that are numbers
	undecided   []draftColumn
	leftOut     []draftColumn
	rows        sample   // nil if they could not be read
	highestHash uint64   // rows has every patient up to this one
	sharedIDs   []string // the joinable IDs whose values several patients have
	rowsPerDay  int
	limits      schema.RowLimits

	keyColumns []draftColumn // those that the header suggests
	key        []string      // once it is settled
	isKeySure  bool
}

type draftColumn struct {
	name, heading string
	guess         guess
}

func newDraft(name string, header []string) *draft {
	unit, date := likeliest(header, unitPatterns), likeliest(header, dayPatterns)
	if ofPatient.MatchString(sqlName(unit)) && !namesPatient.MatchString(sqlName(unit)) {
		unit = ""
	}
	d := &draft{name: name, unit: unit, date: date, kind: kindOf(name, header), rowsPerDay: 1}
	if d.kind.isOfPatients && unit == "" {
		d.unit = likeliest(header, patterns(`^id$`))
	}
	seen := map[string]string{sqlName(d.unit): table.Signs(d.unit)} // the signs of each name's heading
	if d.kind.hasDay() {
		seen[sqlName(date)] = table.Signs(date)
	} else {
		d.date = d.kind.start
	}
	for _, heading := range header {
		name := sqlName(heading)
		signs, taken := seen[name]
		for number := 2; taken && signs != table.Signs(heading); number++ {
			name = fmt.Sprintf("%.59s_%d", sqlName(heading), number)
			signs, taken = seen[name]
		}
		if heading == "" || taken {
			continue
		}
		seen[name] = table.Signs(heading)
		dated, isDate := d.kind.guessDate(heading)
		switch at := slices.IndexFunc(guesses, func(g guess) bool { return g.name.MatchString(name) }); {
		case isDate:
			d.columns = append(d.columns, draftColumn{name, heading, dated})
		case at >= 0:
			d.columns = append(d.columns, draftColumn{name, heading, guesses[at]})
			if guesses[at].usualMax > 0 {
				d.numbers = append(d.numbers, heading)
			}
		case identifying.MatchString(name) && !strings.HasSuffix(name, "concept_id"):
			d.leftOut = append(d.leftOut, draftColumn{name: name, heading: heading})
		default:
			d.undecided = append(d.undecided, draftColumn{name: name, heading: heading})
		}
	}
	return d
}

// anyFits reports whether some heading matches some pattern.
func anyFits(header []string, patterns []*regexp.Regexp) bool {
	return slices.ContainsFunc(header, func(heading string) bool { return likeliest([]string{heading}, patterns) != "" })
}

// likeliest returns the heading that matches the earliest pattern, if just one does.
func likeliest(header []string, patterns []*regexp.Regexp) string {
	for _, pattern := range patterns {
		matching := slices.DeleteFunc(slices.Clone(header), func(heading string) bool { return !pattern.MatchString(sqlName(heading)) })
		if len(matching) == 1 {
			return matching[0]
		}
		if len(matching) > 1 {
			break
		}
	}
	return ""
}

const headerWanted = "PUT ITS HEADER HERE"

// role spells the column of the unit or the day.
func role(heading, name string) string {
	if heading == "" {
		return name + ", source: " + strconv.Quote(headerWanted)
	}
	return sqlName(heading) + source(sqlName(heading), heading)
}

// source returns the setting that ties a heading to a name, if it needs one.
func source(name, heading string) string {
	if name == schema.Identifier(heading) && table.Signs(heading) == "" {
		return ""
	}
	return ", source: " + strconv.Quote(heading)
}

var notInName = regexp.MustCompile(`[^a-z0-9_]`)

func sqlName(heading string) string {
	name := cmp.Or(notInName.ReplaceAllString(schema.Identifier(heading), "_"), "unnamed")
	if name[0] <= '9' {
		name = "_" + name
	}
	return name[:min(len(name), 63)]
}
