package ingest

import (
	"cmp"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"ration/internal/ingest/table"
)

// Draft writes a schema file to start from. It uses only the file's header and the form of its IDs:
// a schema is public, and a bound or a code list taken from the rows would
// tell every analyst about some patient. With a headerLine of 0 it looks for the header.
func Draft(path, encoding string, headerLine int64) ([]byte, error) {
	named, err := findEncoding(encoding)
	if err != nil {
		return nil, err
	}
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
	base, _, _ := strings.Cut(filepath.Base(path), ".")
	return draft(sqlName(base), file.Header, proposeIDForm(path, likeliest(file.Header, unitPatterns), named)), nil
}

// Each list goes from the surest sign to the weakest.
var (
	unitPatterns = patterns(`^(patient|person|member|bene|subject|desynpuf)(_?(id|key|number))?$`, `(^|_)(patient|person|member|mrn|pat)(_|$)`)
	dayPatterns  = patterns(`^(visit|encounter|service|admit|admission)_?(start_)?(date|dt|day)$`, `^(start|date|day|clm_from_dt)$`, `(start|from|admit|visit).*(date|dt|time)`, `(date|_dt)$`, `(^|_)(dat(e|um|a)|fecha)|datum$`)
	// identifying matches what should not be grouped by, or can't be declared.
	identifying = regexp.MustCompile(`(^|_)(id|ssn|mrn|name|first|last|address|phone|email|description|notes?|stop|end|dt)$|date|time$`)
)

func patterns(texts ...string) (compiled []*regexp.Regexp) {
	for _, text := range texts {
		compiled = append(compiled, regexp.MustCompile(text))
	}
	return compiled
}

// usual holds the declarations that a name alone suggests.
var usual = []struct {
	name        *regexp.Regexp
	declaration string
}{
	{regexp.MustCompile(`^age(_years)?$`), "type: integer, min: 0, max: 110"},
	{regexp.MustCompile(`^(sex|gender)$`), "type: category, values: [F, M, X]"},
	{regexp.MustCompile(`^(length_of_stay|los)$`), "type: integer, min: 0, max: 60"},
	{regexp.MustCompile(`_minutes$`), "type: integer, min: 0, max: 600"},
	{regexp.MustCompile(`(^|_)(cost|charges?|amount|amt|paid)$`), "type: decimal, min: 0, max: 50000, places: 2"},
	{regexp.MustCompile(`^(is|has)_|_flag$|^readmitted$`), "type: boolean"},
}

func draft(name string, header []string, idForm string) []byte {
	unit, date := likeliest(header, unitPatterns), likeliest(header, dayPatterns)
	text := fmt.Appendf(nil, `# Drafted from the file's header and the form of its IDs. Check every line.
# A schema is public: take bounds and code lists from what is plausible or
# published, never from the rows. Remove nullable only where no value can be
# missing: without it, GROUP BY leaves such rows out.
name: %s
cap: {epsilon: 10, delta: 1.0e-7}
unlock: paced
# "ration load --dry-run" shows how many rows other limits would drop.
unit: {column: %s, rows_per_day: 1, days_per_year: 24}
day: {column: %s, zone: UTC}
columns:
`, name, role(unit, "patient_id")+idForm, role(date, "visit_date"))
	var undecided, leftOut []string
	seen := map[string]string{sqlName(unit): table.Signs(unit), sqlName(date): table.Signs(date)} // the signs of each name's heading
columns:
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
		for _, guess := range usual {
			if guess.name.MatchString(name) {
				text = fmt.Appendf(text, "  %s: {%s, nullable: true%s}\n", name, guess.declaration, source(name, heading))
				continue columns
			}
		}
		if identifying.MatchString(name) && !strings.HasSuffix(name, "concept_id") {
			leftOut = append(leftOut, name)
		} else {
			undecided = append(undecided, fmt.Sprintf("  # %s: {type: category, values_file: %[1]s.txt, nullable: true%s}\n", name, source(name, heading)))
		}
	}
	if len(undecided) > 0 {
		text = fmt.Appendf(text, "\n  # To use one of these, uncomment it and declare its values, or its type and bounds.\n%s", strings.Join(undecided, ""))
	}
	if len(leftOut) > 0 {
		text = fmt.Appendf(text, "\n  # Left out as identifiers, dates or free text: %s\n", strings.Join(leftOut, ", "))
	}
	return append(text, derivedHelp...)
}

const derivedHelp = `
  # A column can also come from a patient file, or from two dates:
  # sex: {type: category, values: [F, M], source: patients.GENDER}
  # age: {type: integer, min: 0, max: 110, years_between: [patients.BIRTHDATE, START]}
  # stay: {type: integer, min: 0, max: 60, days_between: [START, STOP]}
# patients: {key: Id}
`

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

// role spells the column of the unit or the day.
func role(heading, name string) string {
	if heading == "" {
		return name + `, source: "PUT ITS HEADER HERE"`
	}
	return sqlName(heading) + source(sqlName(heading), heading)
}

// source returns the setting that ties a heading to a name, if it needs one.
func source(name, heading string) string {
	if name == table.Identifier(heading) && table.Signs(heading) == "" {
		return ""
	}
	return ", source: " + strconv.Quote(heading)
}

var notInName = regexp.MustCompile(`[^a-z0-9_]`)

func sqlName(heading string) string {
	name := cmp.Or(notInName.ReplaceAllString(table.Identifier(heading), "_"), "unnamed")
	if name[0] <= '9' {
		name = "_" + name
	}
	return name[:min(len(name), 63)]
}
