package schema

import (
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"ration/internal/day"
	"ration/internal/privacy"
)

// A TableReader returns some columns of a table's file, whatever its format, as plain CSV with a header.
type TableReader func(path string, file LookupFile, mostBytes int) ([]byte, error)

// ReadFile reads and validates a schema file. The files that it names are looked for beside it.
func ReadFile(path string, readTable TableReader) (*Dataset, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	beside := func(name string) string {
		if filepath.IsAbs(name) {
			return name
		}
		return filepath.Join(filepath.Dir(path), name)
	}
	p := &parser{
		beside:   beside,
		readFile: func(name string) ([]byte, error) { return os.ReadFile(beside(name)) },
		readLookup: func(name string, file LookupFile) ([]byte, error) {
			return readTable(beside(name), file, maxPackedBytes)
		},
	}
	schema, err := p.parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return schema, nil
}

// Parse is ParseDataset for a schema of one table, which it returns.
func Parse(text []byte) (*Schema, error) {
	dataset, err := ParseDataset(text)
	if err != nil {
		return nil, err
	}
	return dataset.Tables[0], nil
}

// ParseDataset reads and validates the text of a schema file. It opens no file, so
// it is safe on text from the network, and refuses values_file and lookups.
func ParseDataset(text []byte) (*Dataset, error) {
	return ParseWith(text, func(string) ([]byte, error) {
		return nil, errors.New("a file can't be read from here; list the values, or use `ration dataset create`")
	})
}

// A parser walks the YAML tree itself, because columns keep their order, codes
// such as 007 and NO stay text, and every complaint names its line. It keeps
// the first error, and returns zero values from then on.
type parser struct {
	beside     func(name string) string // the path of a file that the schema names; nil if the schema is no file
	readFile   func(name string) ([]byte, error)
	readLookup func(name string, file LookupFile) ([]byte, error)
	err        error
}

// ParseWith is ParseDataset with a source for the files that the text names. A lookup's must be plain CSV.
func ParseWith(text []byte, readFile func(string) ([]byte, error)) (*Dataset, error) {
	p := &parser{readFile: readFile, readLookup: func(name string, _ LookupFile) ([]byte, error) { return readFile(name) }}
	return p.parse(text)
}

func (p *parser) parse(text []byte) (*Dataset, error) {
	document, err := readDocument(text)
	if err != nil {
		return nil, err
	}
	schema := p.dataset(document)
	if p.err != nil {
		return nil, explainTypography(text, p.err)
	}
	if err := schema.Validate(); err != nil {
		return nil, explainTypography(text, err)
	}
	return schema, nil
}

const unitSettings = "days_per_year burst patient_share protect source id_form"

func (p *parser) unit(node *yaml.Node, ofSeveralTables bool) Unit {
	what, required, optional := "unit", "column rows_per_day", unitSettings+" "+rowLimitSettings
	if ofSeveralTables {
		what, required, optional = "the unit of a schema with tables, which each have their own rows_per_day,", "column", unitSettings
	}
	fields := p.fields(node, what, required, optional)
	unit := Unit{
		Column:      p.name(fields["column"]),
		RowsPerDay:  p.integer(fields["rows_per_day"]),
		Source:      p.text(fields["source"]),
		DaysPerYear: p.integer(fields["days_per_year"]),
		Burst:       p.integer(fields["burst"]),
		Protect:     p.text(fields["protect"]),
		IDForm:      p.text(fields["id_form"]),
		IDRules:     OneFormIDRules,
	}
	if fields["days_per_year"] != nil && !unit.ProtectsPatient() {
		p.fail(fields["days_per_year"], "%v", errDaysPerYear)
	}
	unit.PatientShare = p.patientShare(fields["patient_share"])
	if fields["burst"] == nil {
		unit.Burst = DefaultBurst(unit.DaysPerYear)
	}
	return unit
}

func (p *parser) column(name, node *yaml.Node) Column {
	what := "column " + name.Value
	fields := p.fields(node, what, "type", "min max places values values_file nullable source years_between days_between format missing map other undeclared ignore_case literal domain shared global")
	column := Column{
		Name:         p.name(name),
		Type:         Type(p.text(fields["type"])),
		Places:       p.integer(fields["places"]),
		Values:       p.texts(fields["values"]),
		Domain:       p.text(fields["domain"]),
		Source:       p.text(fields["source"]),
		YearsBetween: p.texts(fields["years_between"]),
		DaysBetween:  p.texts(fields["days_between"]),
		Format:       p.text(fields["format"]),
		Missing:      p.texts(fields["missing"]),
		Nullable:     p.boolean(fields["nullable"], "nullable"),
		Shared:       p.boolean(fields["shared"], "shared"),
		Global:       p.boolean(fields["global"], "global"),
		IgnoreCase:   p.boolean(fields["ignore_case"], "ignore_case"),
		Literal:      p.boolean(fields["literal"], "literal"),
	}
	if column.Type == Concept && (fields["min"] != nil || fields["max"] != nil) {
		p.fail(name, "%s is a concept, whose values are those of the vocabulary; remove min and max", what)
	} else if column.Type != Concept && column.Bounded() && (fields["min"] == nil || fields["max"] == nil) {
		p.fail(name, "%s needs min and max; choose them from what is plausible, never from the rows", what)
	}
	if column.Type == Decimal && fields["places"] == nil {
		p.fail(name, "%s needs places, the number of digits to keep after the point", what)
	}
	if column.Type == Date {
		column.Min, column.Max = p.date(fields["min"]), p.date(fields["max"])
	} else if column.Type == Concept {
		column.Max = MaxConceptID
	} else if column.Places >= 0 && column.Places <= MaxPlaces {
		column.Min, column.Max = p.bound(fields["min"], column.Places), p.bound(fields["max"], column.Places)
	}
	if file := fields["values_file"]; file != nil {
		column.Values = append(column.Values, p.valuesFile(file)...)
	}
	for pair := range slices.Chunk(p.content(fields["map"], yaml.MappingNode, `texts and their values, such as {"> 89": 90}`), 2) {
		if column.Map == nil {
			column.Map = map[string]string{}
		}
		text := p.text(pair[0])
		if _, taken := column.Map[text]; taken || slices.Contains(column.Missing, text) {
			p.fail(pair[0], "%s gives %q twice in map and missing; remove one", what, text)
		}
		if isLeftEmpty(pair[1]) {
			p.fail(pair[0], `%s maps %q to nothing; write TEXT: VALUE or TEXT: null, with a space after the colon, and quote a text that has a comma`, what, text)
		}
		column.Map[text] = p.valueOrNull(pair[1])
	}
	if other := fields["other"]; other != nil {
		column.Other = new(p.valueOrNull(other))
	}
	if undeclared := fields["undeclared"]; undeclared != nil {
		value := p.valueOrNull(undeclared)
		if column.Type != Category || column.Other != nil || value == "" {
			p.fail(undeclared, "undeclared names a value for a category that has no other, as in undeclared: unlisted")
		}
		if column.Other, column.OtherIsRare = &value, true; len(column.Values) > 0 && !slices.Contains(column.Values, value) {
			column.Values = append(column.Values, value)
		}
	}
	if fields["nullable"] == nil { // GROUP BY could otherwise hide the rows that the schema itself makes NULL
		column.Nullable = column.declaresNulls() || column.Type == Concept
	}
	if err := column.validateDomain(); err != nil {
		p.fail(name, "%s: %v", what, err)
	}
	return column
}

func (p *parser) cap(node *yaml.Node) (limit privacy.Cap) {
	fields := p.fields(node, "cap", "", "epsilon delta rho")
	var err error
	switch {
	case len(fields) == 1 && fields["rho"] != nil:
		limit, err = privacy.RhoCap(p.text(fields["rho"]))
	case len(fields) == 2 && fields["epsilon"] != nil && fields["delta"] != nil:
		limit, err = privacy.EpsilonCap(p.float(fields["epsilon"]), p.float(fields["delta"]))
	default:
		err = errors.New("write the cap as {epsilon: 10, delta: 1.0e-7} or {rho: 0.3}")
	}
	if err != nil {
		p.fail(node, "%v", err)
	}
	return limit
}

// valuesFile reads a code list with one value on each line.
func (p *parser) valuesFile(node *yaml.Node) (values []string) {
	text, err := p.readFile(p.text(node))
	if err == nil {
		text, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), text)
	}
	if err == nil {
		if values, err = parseValueList(string(text)); err != nil {
			err = fmt.Errorf("in %s, %w", p.text(node), err)
		}
	}
	if err != nil {
		p.fail(node, "values_file: %v", err)
	}
	return values
}

func (p *parser) fail(node *yaml.Node, format string, arguments ...any) {
	if p.err == nil {
		p.err = fmt.Errorf("line %d: %s", node.Line, fmt.Sprintf(format, arguments...))
	}
}

// resolve follows an alias, and returns nil for an absent node or after an error.
func (p *parser) resolve(node *yaml.Node, kind yaml.Kind, wanted string) *yaml.Node {
	if node == nil || p.err != nil {
		return nil
	}
	if node.Alias != nil {
		node = node.Alias
	}
	if isLeftEmpty(node) {
		return nil
	}
	if node.Kind != kind {
		p.fail(node, "expected %s", wanted)
		return nil
	}
	return node
}

func (p *parser) content(node *yaml.Node, kind yaml.Kind, wanted string) []*yaml.Node {
	if node = p.resolve(node, kind, wanted); node == nil {
		return nil
	}
	return node.Content
}

// fields returns the entries of a mapping, whose keys must be among those
// listed. A misspelt key is an error, as ignoring it could weaken the cap.
func (p *parser) fields(node *yaml.Node, what, required, optional string) map[string]*yaml.Node {
	if node == nil {
		return nil
	}
	known := strings.Fields(required + " " + optional)
	fields := map[string]*yaml.Node{}
	for pair := range slices.Chunk(p.content(node, yaml.MappingNode, what+" to be written as {"+known[0]+": ...}"), 2) {
		key := pair[0]
		if !slices.Contains(known, key.Value) {
			p.fail(key, "%s has no setting %q; it takes %s", what, key.Value, strings.Join(known, ", "))
		}
		if fields[key.Value] != nil {
			p.fail(key, "%s gives %s twice; remove one", what, key.Value)
		}
		if isLeftEmpty(pair[1]) && key.Value != "columns" {
			p.fail(key, "%s gives %s no value; write one, or remove the setting", what, key.Value)
		}
		fields[key.Value] = pair[1]
	}
	for key := range strings.FieldsSeq(required) {
		if fields[key] == nil {
			p.fail(node, "%s needs %s", what, key)
		}
	}
	return fields
}

func (p *parser) text(node *yaml.Node) string {
	if node = p.resolve(node, yaml.ScalarNode, "a single value"); node == nil {
		return ""
	}
	return node.Value
}

func (p *parser) name(node *yaml.Node) string { return strings.ToLower(p.text(node)) }

// names reads one name, or a list of them.
func (p *parser) names(node *yaml.Node) (names []string) {
	if node == nil {
		return nil
	}
	if cmp.Or(node.Alias, node).Kind != yaml.SequenceNode {
		return []string{p.name(node)}
	}
	for _, text := range p.texts(node) {
		names = append(names, strings.ToLower(text))
	}
	return names
}

func (p *parser) texts(node *yaml.Node) (texts []string) {
	for _, item := range p.content(node, yaml.SequenceNode, "a list such as [a, b]") {
		texts = append(texts, p.text(item))
	}
	return texts
}

// valueOrNull returns the empty text for YAML's null.
func (p *parser) valueOrNull(node *yaml.Node) string {
	if node.Tag == "!!null" {
		return ""
	}
	return p.text(node)
}

func (p *parser) boolean(node *yaml.Node, what string) (value bool) {
	if node != nil && node.Decode(&value) != nil {
		p.fail(node, "%s is true or false", what)
	}
	return value
}

func (p *parser) integer(node *yaml.Node) int {
	value, err := strconv.Atoi(p.text(node))
	if err != nil && node != nil {
		p.fail(node, "%q is not a whole number", node.Value)
	}
	return value
}

func (p *parser) float(node *yaml.Node) float64 {
	value, err := strconv.ParseFloat(p.text(node), 64)
	if err != nil {
		p.fail(node, "%q is not a number", node.Value)
	}
	return value
}

func (p *parser) date(node *yaml.Node) int64 {
	date, err := day.Parse(p.text(node))
	if err != nil && node != nil {
		p.fail(node, "%q is not a date such as 2026-12-31", node.Value)
	}
	return int64(date)
}

var boundPattern = regexp.MustCompile(`^[-+]?[0-9]{0,30}\.?[0-9]{0,30}([eE][-+]?[0-9]{1,2})?$`)

func (p *parser) bound(node *yaml.Node, places int) int64 {
	if node == nil {
		return 0
	}
	value, err := parseScaled(p.text(node), places)
	if err != nil {
		p.fail(node, "%v", err)
	}
	return value
}

// parseScaled reads a number exactly, in units of 10^-places.
func parseScaled(text string, places int) (int64, error) {
	text = strings.ReplaceAll(text, "_", "")
	var value *big.Rat
	if boundPattern.MatchString(text) {
		value, _ = new(big.Rat).SetString(text)
	}
	switch {
	case value == nil:
		return 0, fmt.Errorf("the bound %q is not a number", text)
	case !value.Mul(value, big.NewRat(powersOfTen[places], 1)).IsInt():
		return 0, fmt.Errorf("the bound %s has more than %d digits after the point; round it, or use a decimal with more places", text, places)
	case !value.Num().IsInt64():
		return 0, errBoundTooLarge
	}
	return value.Num().Int64(), nil
}
