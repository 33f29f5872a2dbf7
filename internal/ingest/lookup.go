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
	"time"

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
	rows, err := table.ReadAll(path, options, mostBytes)
	if err != nil {
		return nil, errors.New(loadFlag.ReplaceAllStringFunc(err.Error(), func(flag string) string {
			name, value, _ := strings.Cut(flag[len("--"):], " ")
			return "the lookup's setting " + name + ": " + cmp.Or(value, "true")
		}))
	}
	for i, column := range file.Columns {
		if err := respell(rows, i, column, file); err != nil {
			return nil, err
		}
	}
	records := [][]string{options.Wanted}
	for _, row := range rows {
		records = append(records, row.Fields)
	}
	var text bytes.Buffer
	err = csv.NewWriter(&text).WriteAll(records)
	return text.Bytes(), err
}

// respell writes a column's values as a lookup holds them. It leaves one that it can't read for the schema to refuse.
func respell(rows []table.Row, place int, column schema.LookupColumn, file schema.LookupFile) error {
	numbers := numberReader{mark: map[string]byte{"point": '.', "comma": ','}[file.DecimalMark]}
	isOdd := func(row table.Row) bool { return !column.Takes(row.Fields[place]) }
	if column.Type == schema.Text || numbers.mark == 0 && !slices.ContainsFunc(rows, isOdd) {
		return nil
	}
	parser, err := dates.NewParser(file.Format, time.UTC)
	if err != nil {
		return fmt.Errorf("format: %w", err)
	}
	for _, row := range rows {
		value := &row.Fields[place]
		switch text := []byte(strings.TrimSpace(*value)); {
		case len(text) == 0:
		case column.Type == schema.Boolean:
			if truth, problem := boolean(text); problem == 0 {
				*value = strconv.FormatBool(truth == 1)
			}
		case column.Type == schema.Date:
			if read, err := parser.Read(text); err == nil && read.Zoned {
				*value = read.Written.String()
			} else if err == nil {
				*value = read.Day.String()
			} else if errors.Is(err, dates.ErrAmbiguous) {
				return fmt.Errorf("line %d: %s is %.40q: %w; give the lookup a format, such as MM/DD/YYYY", row.Line, column.Name, text, err)
			}
		default:
			if plain, ok := numbers.plainly(text, column.Name, row.Line); ok {
				*value = plain
			}
		}
	}
	if open := numbers.settle(); open.line != 0 {
		return fmt.Errorf("line %d: %s is %s, where the mark could set off thousands or a fraction; give the lookup decimal_mark: point or comma%s",
			open.line, open.header, open.text, numbers.contradiction())
	}
	return nil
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
