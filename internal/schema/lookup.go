package schema

import (
	"crypto/sha256"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"ration/internal/day"
)

// Lookup is a public table, such as a list of code sets. It is part of the schema, and says nothing of any patient.
type Lookup struct {
	Name    string         `json:"name"`
	Columns []LookupColumn `json:"columns"` // at least one

	digested sync.Once
	digest   [sha256.Size]byte
	shelf    *shelf // if the columns have no Values: see WithRows
}

// LookupColumn has one value for each of its lookup's rows.
type LookupColumn struct {
	Name string `json:"name"`
	Type Type   `json:"type"` // Text, Integer, Decimal, Boolean or Date
	// Values are spelled as SQL writes them, without quotes: -1.5, true or 2026-12-01. The empty text is NULL.
	Values []string `json:"values"`
}

// LookupFile says how to read a lookup's file. Its settings mean what a load's flags do, and no dataset stores them.
type LookupFile struct {
	Columns                               []LookupColumn // with no values
	Quotes, Encoding, DecimalMark, Format string
	Multiline                             bool
	// Missing lists the texts that are NULL. It is nil if the schema does not say.
	Missing []string
	// Zone is that of the first table that names one, or else UTC.
	Zone *time.Location
}

// Len returns the number of rows.
func (l *Lookup) Len() int { return len(l.WithRows().Columns[0].Values) }

// Digest is a hash of the lookup's name, columns and rows.
func (l *Lookup) Digest() [sha256.Size]byte {
	l.digested.Do(func() {
		text, _ := json.Marshal(l) // strings always encode
		l.digest = sha256.Sum256(text)
	})
	return l.digest
}

func (l *Lookup) validate() error {
	if err := checkName("its name", l.Name); err != nil {
		return err
	}
	if len(l.Columns) == 0 || len(l.Columns) > MaxColumns {
		return fmt.Errorf("give it 1 to %d columns", MaxColumns)
	}
	for i, column := range l.Columns {
		switch err := checkName("a column's name", column.Name); {
		case err != nil:
			return err
		case slices.ContainsFunc(l.Columns[:i], func(other LookupColumn) bool { return other.Name == column.Name }):
			return fmt.Errorf("column %s is declared twice; remove one", column.Name)
		case lookupExamples[column.Type] == "":
			return fmt.Errorf("the type of %s is %q; write text, integer, decimal, boolean or date", column.Name, column.Type)
		case len(column.Values) != l.Len():
			return errors.New("its columns differ in length")
		}
		for _, value := range column.Values {
			if spelled, ok := column.spell(value); !ok || spelled != value {
				return column.errValue(value)
			}
		}
	}
	return nil
}

var lookupExamples = map[Type]string{
	Text: "text in UTF-8", Integer: "a whole number such as -12", Decimal: "a number such as -1.5", Boolean: "true or false", Date: "a date such as 2026-12-31",
}

func (c *LookupColumn) errValue(value string) error {
	return fmt.Errorf("%s is %.40q, and must be %s", c.Name, value, lookupExamples[c.Type])
}

var plainDecimal = regexp.MustCompile(`^-?[0-9]{1,18}(\.[0-9]{1,18})?$`)

// Takes reports whether a value is spelled plainly enough for the column.
func (c *LookupColumn) Takes(value string) bool {
	_, ok := c.spell(value)
	return ok
}

// spell returns a file's value as Values has it.
func (c *LookupColumn) spell(value string) (spelled string, ok bool) {
	switch value = strings.TrimSpace(value); {
	case value == "" || c.Type == Text:
		return value, utf8.ValidString(value) && !strings.ContainsRune(value, 0)
	case c.Type == Integer:
		number, err := parseScaled(value, 0)
		return strconv.FormatInt(number, 10), err == nil && !strings.HasSuffix(value, ".000") // which may be thousands
	case c.Type == Boolean:
		truth, err := strconv.ParseBool(value)
		return strconv.FormatBool(truth), err == nil
	case c.Type == Date:
		_, err := day.Parse(value)
		return value, err == nil
	case !plainDecimal.MatchString(value) && boundPattern.MatchString(value): // such as 1.5E+03
		if number, ok := new(big.Rat).SetString(value); ok {
			places, _ := number.FloatPrec()
			value = number.FloatString(places)
		}
	}
	return value, plainDecimal.MatchString(value)
}

// readCSV fills the declared columns from a file with a header. It ignores the file's other columns.
func (l *Lookup) readCSV(file io.Reader) error {
	reader := csv.NewReader(file)
	header, err := reader.Read()
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	fields := make([]int, len(l.Columns))
	for i, column := range l.Columns {
		if fields[i] = slices.Index(header, column.Name); fields[i] < 0 {
			return fmt.Errorf("it has no column %s", column.Name)
		}
	}
	for {
		row, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return l.refuseTotals()
		} else if err != nil {
			return err
		} else if strings.TrimSpace(strings.Join(row, "")) == "" {
			continue // spreadsheets end with such rows
		}
		for i, field := range fields {
			column := &l.Columns[i]
			value, ok := column.spell(row[field])
			if !ok {
				return fmt.Errorf("row %d: %w", len(column.Values)+1, column.errValue(row[field]))
			}
			column.Values = append(column.Values, value)
		}
	}
}

// totalLabel matches what a spreadsheet writes beside a sum. Its first group is empty for a word that could also be a code.
var totalLabel = regexp.MustCompile(`(?i)^(grand |sub[ -]?)?totals?:?$`)

// refuseTotals looks for a row that sums up the others: one whose only text is such a label. A bare "Total" counts only as the last.
func (l *Lookup) refuseTotals() error {
	for row := range l.Len() {
		var texts []string
		for _, column := range l.Columns {
			if column.Type == Text && column.Values[row] != "" {
				texts = append(texts, column.Values[row])
			}
		}
		if len(texts) != 1 {
			continue
		}
		if match := totalLabel.FindStringSubmatch(texts[0]); match != nil && (match[1] != "" || row > 0 && row == l.Len()-1) {
			return fmt.Errorf("row %d is %q, and seems to sum up the others; delete it, or if Total is a code move it above the last row", row+1, texts[0])
		}
	}
	return nil
}
