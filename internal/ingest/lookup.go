package ingest

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"ration/internal/ingest/table"
	"ration/internal/schema"
	"ration/internal/schema/dates"
)

// loadFlag matches advice on a load's flags, which a lookup takes as settings.
var loadFlag = regexp.MustCompile(`--(quotes|encoding) (\S+)|--multiline`)

// ReadLookup is a schema.TableReader that takes a file, and its numbers, dates and booleans, as a load does.
func ReadLookup(path string, file schema.LookupFile, mostBytes int) ([]byte, error) {
	options := table.Options{Quoting: table.Quoting(file.Quotes), Multiline: file.Multiline}
	for _, column := range file.Columns {
		options.Wanted = append(options.Wanted, column.Name)
	}
	var err error
	if options.Encoding, err = findEncoding(file.Encoding); err != nil {
		return nil, err
	}
	rows, kinds, err := table.ReadAll(path, options, mostBytes)
	if err != nil {
		return nil, errors.New(loadFlag.ReplaceAllStringFunc(err.Error(), func(flag string) string {
			name, value, _ := strings.Cut(flag[len("--"):], " ")
			return "the lookup's setting " + name + ": " + cmp.Or(value, "true")
		}))
	}
	if err := respellLookup(rows, kinds, file); err != nil {
		return nil, err
	}
	records := [][]string{options.Wanted}
	for _, row := range rows {
		records = append(records, row.Fields)
	}
	var text bytes.Buffer
	err = csv.NewWriter(&text).WriteAll(records)
	return text.Bytes(), err
}

// respellLookup writes the values as a lookup holds them. It leaves one that it can't read for the schema to refuse.
func respellLookup(rows []table.Row, kinds []table.Kind, file schema.LookupFile) error {
	parser, err := dates.NewParser(file.Format, file.Zone)
	if err != nil {
		return fmt.Errorf("format: %w", err)
	}
	var wholeFile numberReader
	columns := make([]lookupColumn, len(kinds))
	for i, kind := range kinds {
		c := &columns[i]
		*c = lookupColumn{LookupColumn: file.Columns[i], missing: file.Missing, dates: parser, isTyped: kind >= table.ExactNumber}
		c.numbers.mark = map[string]byte{"point": '.', "comma": ','}[file.DecimalMark]
		c.isPlain = c.numbers.mark == 0 && !slices.ContainsFunc(rows, func(row table.Row) bool { return !c.Takes(row.Fields[i]) })
		for _, row := range rows {
			if row.Fields[i], err = c.respell(row.Fields[i], row.Line); err != nil {
				return fmt.Errorf("line %d: %s is %.40q: %w", row.Line, c.Name, row.Fields[i], err)
			}
		}
		wholeFile.merge(&c.numbers)
	}
	for _, c := range columns {
		isBorneOut := c.isPlain && wholeFile.sawPoint && !wholeFile.sawComma
		if open := c.numbers.settle(); open.line != 0 && !isBorneOut {
			return fmt.Errorf("line %d: %s is %s, where the mark could set off thousands or a fraction; give the lookup decimal_mark: point or comma%s",
				open.line, open.header, open.text, c.numbers.contradiction())
		}
	}
	return nil
}

// A lookupColumn reads one column's values.
type lookupColumn struct {
	schema.LookupColumn
	missing []string
	dates   *dates.Parser
	numbers numberReader
	// isTyped says that the file holds numbers, and no text that could be misread.
	isTyped bool
	// isPlain says that all of its values are spelled as a lookup holds them. Its numbers then keep their zeros.
	isPlain bool
}

var (
	errMayBeMissing = errors.New("some programs write that for NULL; give the lookup missing: [...] with each text that stands for NULL, or missing: [] if none does")
	errOtherZone    = errors.New("it may be a midnight in another zone than the schema's; save the column as dates")
)

// respell returns the value as it was, with any error.
func (c *lookupColumn) respell(value string, line int64) (string, error) {
	switch text := []byte(strings.TrimSpace(value)); {
	case len(text) == 0 || slices.Contains(c.missing, string(text)) || c.Type != schema.Text && isBlank(text):
		return "", nil
	case c.Type == schema.Text:
		if c.missing == nil && isBlank(text) {
			return value, errMayBeMissing
		}
	case c.Type == schema.Boolean:
		if truth, problem := boolean(text); problem == 0 {
			return strconv.FormatBool(truth == 1), nil
		}
	case c.Type == schema.Date:
		return c.date(value)
	case !c.isTyped:
		if plain, ok := c.numbers.plainly(text, c.Name, line); ok && !c.isPlain {
			return plain, nil
		}
	}
	return value, nil
}

func (c *lookupColumn) date(value string) (string, error) {
	switch read, err := c.dates.Read([]byte(strings.TrimSpace(value))); {
	case c.isPlain:
	case errors.Is(err, dates.ErrAmbiguous):
		return value, fmt.Errorf("%w; give the lookup a format, such as MM/DD/YYYY", err)
	case err != nil:
	case read.Zoned && read.Midnight:
		return read.Written.String(), nil
	case read.Zoned && isForeignMidnight(read):
		return value, errOtherZone
	default:
		return read.Day.String(), nil
	}
	return value, nil
}

// plainly writes a number as a program would, with all of its digits.
func (r *numberReader) plainly(text []byte, header string, line int64) (string, bool) {
	n, ok := r.scan(text, header, line)
	if !ok {
		return "", false
	}
	plain := cmp.Or(string(r.buffer[:n.wholeDigits]), "0")
	if fraction := string(r.buffer[n.wholeDigits:]); strings.Trim(fraction, "0") != "" || len(fraction) != len("000") && fraction != "" {
		plain += "." + fraction // an integer may not end in .000, which could be thousands
	}
	if n.exponent != 0 {
		plain += "e" + strconv.Itoa(n.exponent)
	}
	if n.isNegative {
		plain = "-" + plain
	}
	return plain, true
}
