package ingest

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"unicode/utf8"

	"ration/internal/day"
	"ration/internal/ingest/table"
	"ration/internal/schema"
	"ration/internal/schema/dates"
)

// noDate stands for a missing date among days held as uint32.
const noDate = 1 << 31

// A coder turns the text of one file's fields into codes and days, and notes
// what it could not take as written. Each goroutine has its own.
type coder struct {
	idModels    idModels
	plan        *plan
	layout      *layout
	typed       numberReader // for Parquet's numbers, which no decimal mark concerns
	ids         idSpeller
	weighed     map[int]map[string]bool // by field, the IDs of the last run that noteDamage has seen
	*habits                             // the last of runs
	runs        []*habits               // of each run of lines that it has read
	headers     []int64                 // the lines that repeat the header
	rows, coded int64                   // all that it saw, and those whose fields it read
	recent      []*recentCodes          // for each field, or nil

	midnightsOn map[fieldOn]*midnights

	// findings has an entry for each field, then each of the schema's columns
	// (used by the derived ones), and last for whole rows.
	findings []findings

	batch    *table.Batch
	selected []int32    // the batch's rows that are still wanted
	hashes   []uint64   // of the selected rows' patients
	vectors  [][]uint32 // for each field, the selected rows' values
	flaws    []flaw     // of the selected rows of a patient file

	clamped []clampedValue // of the selected rows
}

func newCoder(plan *plan, layout *layout) *coder {
	c := &coder{
		plan:        plan,
		layout:      layout,
		typed:       numberReader{mark: '.'},
		ids:         plan.speller(layout),
		habits:      newHabits(layout),
		midnightsOn: map[fieldOn]*midnights{},
		recent:      make([]*recentCodes, len(layout.fields)),
		vectors:     make([][]uint32, len(layout.fields)),
	}
	for _, field := range layout.fields {
		c.findings = append(c.findings, findings{column: field.header, nullable: field.nullable})
	}
	for _, column := range plan.schema.Columns {
		c.findings = append(c.findings, findings{column: column.Name, nullable: column.Nullable})
	}
	// A row whose patient is unknown lacks all of the patient file's values.
	lacksGroup := slices.ContainsFunc(plan.patients.fields, func(f field) bool { return !f.nullable })
	c.findings = append(c.findings, findings{nullable: !lacksGroup})
	return c
}

func (c *coder) ofRows() *findings { return &c.findings[len(c.findings)-1] }

// start selects all the rows of a batch.
func (c *coder) start(batch *table.Batch) error {
	c.batch, c.selected = batch, c.selected[:0]
	c.rows, c.headers = c.rows+int64(len(batch.Lines)), append(c.headers, batch.Headers...)
	if len(batch.Lines) == 0 {
		return nil
	}
	for row := range batch.Lines {
		c.selected = append(c.selected, int32(row))
	}
	// A repeated header leaves a gap in the lines, and the next file starts them again.
	if _, inFile := c.layout.file.Locate(batch.Lines[0]); len(c.runs) == 0 || batch.Lines[0] != c.lastLine+1 || inFile == 1 {
		c.habits, c.weighed = newHabits(c.layout), map[int]map[string]bool{}
		c.firstLine, c.runs = batch.Lines[0], append(c.runs, c.habits)
	}
	c.lastLine = batch.Lines[len(batch.Lines)-1]
	if batch.Unended {
		c.ofRows().note(Unended, batch.Lines[len(batch.Lines)-1], nil)
	}
	for f := range c.layout.fields {
		if err := c.layout.fields[f].checkKind(batch.Kinds[f]); err != nil {
			return fmt.Errorf("%s: %w", c.layout.file.Where(batch.Lines[0]), err)
		}
	}
	return nil
}

// hashPatients fills in hashes, and drops the rows that name no patient.
func (c *coder) hashPatients() error {
	key := len(c.layout.fields)
	ids, kind, kept := c.batch.Columns[key], c.batch.Kinds[key], c.selected[:0]
	c.hashes = c.hashes[:0]
	for _, row := range c.selected {
		written, line := ids[row], c.batch.Lines[row]
		if isBlank(written) {
			c.ofRows().note(NoPatient, line, nil)
			continue
		}
		id, err := c.identifyQuickly(written, kind)
		if err != nil {
			return fmt.Errorf("%s: %s is %.80q, %w", c.layout.file.Where(line), c.layout.key, written, c.explain(err))
		}
		kept, c.hashes = append(kept, row), append(c.hashes, c.plan.hash(id))
		if len(id) > len(written) {
			c.noteExponent(written, id)
		}
	}
	c.selected = kept
	c.coded += int64(len(kept))
	for f := 0; f <= key && len(ids) > 0 && !c.ids.vouched; f++ {
		if f == key || c.layout.fields[f].column != nil && c.layout.fields[f].column.Type == schema.ID {
			c.noteDamage(f)
		}
	}
	return nil
}

// These complete a sentence that starts with a value.
var (
	errNotUTF8 = errors.New("which is not UTF-8")
	errGarbled = errors.New("which shows that the file is not in the encoding that was named")
)

// explain adds the remedy to an error about the file's encoding.
func (c *coder) explain(err error) error {
	if errors.Is(err, errNotUTF8) || errors.Is(err, errGarbled) {
		return fmt.Errorf("%w; name its encoding, as in %s windows-1252 for Excel's CSV, or save the file as UTF-8",
			err, c.layout.flag("encoding"))
	}
	return err
}

// codeFields fills in the vectors from the given field on.
func (c *coder) codeFields(first int) error {
	for f := first; f < len(c.layout.fields); f++ {
		field, texts := &c.layout.fields[f], c.batch.Columns[f]
		vector := slices.Grow(c.vectors[f][:0], len(c.selected))[:len(c.selected)]
		c.vectors[f] = vector
		numbers := &c.numbers[f]
		if c.batch.Kinds[f] >= table.ExactNumber {
			numbers = &c.typed
		}
		if err := field.checkFloats(c.batch.Kinds[f], texts, c.selected); err != nil && !c.plan.options.AllowBadValues {
			return err
		}
		maps := len(field.named) > 0 && field.column.Type != schema.Category
		if c.recent[f] == nil && field.hasFewTexts() {
			c.recent[f] = new(recentCodes)
		}
		for i, recent := 0, c.recent[f]; i < len(c.selected); i++ {
			if recent != nil {
				if i = recent.recall(vector, texts, c.selected, i); i == len(c.selected) {
					break
				}
			}
			row := c.selected[i]
			if maps {
				if code, found := field.mapped(texts[row]); found {
					vector[i] = code
					continue
				}
			}
			var problem Problem
			var err error
			switch text := texts[row]; {
			case field.column == nil:
				vector[i], problem, err = c.date(f, text, c.batch.Lines[row])
			case field.column.Type == schema.Category:
				vector[i], problem = field.category(text)
			case field.column.Type == schema.ID:
				vector[i], problem = c.codeID(field, text, c.batch.Kinds[f])
			case field.reversed:
				vector[i], problem = field.column.Null(), whyNull(plainText(text))
			case field.column.Type == schema.Boolean:
				vector[i], problem = boolean(text)
			default:
				vector[i], problem = numbers.code(field, text, c.batch.Lines[row])
			}
			// A number with a mark is evidence of the file's habits each time.
			if problem == 0 && recent != nil && (field.column.Type != schema.Integer || allDigits(texts[row])) {
				recent.remember(texts[row], vector[i])
			}
			if problem == Unreadable || problem == Undeclared {
				err = field.checkEncoding(texts[row])
				if field.other != nil {
					vector[i], problem = *field.other, Other
					if err == nil && len(field.numbered) > 0 && !c.plan.options.AllowBadValues {
						err = field.checkIsNoLostCode(texts[row])
					}
				}
			}
			if err != nil {
				return fmt.Errorf("%s: %w", c.layout.file.Where(c.batch.Lines[row]), c.explain(err))
			}
			if problem != 0 {
				if c.batch.Kinds[f] == table.Absent {
					if c.plan.options.OnlyKeys { // nothing is stored
						continue
					}
					problem = NoColumn
				}
				c.findings[f].note(problem, c.batch.Lines[row], texts[row])
				if problem == Other {
					c.findings[f].byProblem[Other].notePatient(c.hashes[i])
				}
				c.noteClampedText(i, field, problem, texts[row], numbers.mark)
				if c.layout.ofPatients {
					c.flaws = append(c.flaws, flaw{i, f, problem})
				}
			}
		}
	}
	return nil
}

// writtenDate is date for a text that the schema doesn't name.
func (c *coder) writtenDate(position int, text []byte, line int64) (uint32, Problem, error) {
	f := &c.layout.fields[position]
	reading, err := f.readDate(text)
	if err != nil {
		reading, err = f.readDate(plainText(text))
	}
	if errors.Is(err, dates.ErrUnreadable) && f.yearAlone {
		if year, _ := strconv.Atoi(string(cutZeroFraction(text))); year >= 1000 && year <= 9999 {
			reading, err = dates.Reading{Day: day.Date(year, 1, 1)}, nil
		}
	}
	switch err {
	case nil:
		switch {
		case slices.Contains(f.missingDates, reading.Day) || reading.Zoned && slices.Contains(f.missingDates, reading.Written):
			return noDate, 0, nil
		case f.latest != nil && reading.Day > *f.latest:
			return uint32(*f.latest), 0, nil
		case (position > 0 || c.layout.ofPatients) && f.standsForNone(reading.Day):
			return noDate, Unreadable, nil
		case !reading.Zoned:
			c.evenDates[position].note(reading.Day, text, line, f.header)
			return uint32(reading.Day), 0, nil
		case c.plan.schema.Day.IsMachinesZone():
			return 0, 0, fmt.Errorf("%s is %q, and this dataset's zone, %s, is another on each machine; export local times without an offset",
				f.header, text, c.plan.schema.Day.Zone)
		}
		return uint32(c.dayOfInstant(position, reading, text, line)), 0, nil
	case dates.ErrUnreadable:
		return noDate, whyNull(text), nil
	case dates.ErrAmbiguous, dates.ErrSwapped:
		return 0, 0, fmt.Errorf("%s is %q, and %w; give %s MM/DD/YYYY or DD/MM/YYYY, or put that format in the schema",
			f.header, text, err, c.layout.flag("date-format"))
	}
	return 0, 0, fmt.Errorf("%s is %q, and %w", f.header, text, err)
}

// checkEncoding returns an error if a value may be unreadable only because of the file's encoding.
func (f *field) checkEncoding(text []byte) error {
	switch {
	case !utf8.Valid(text):
		return fmt.Errorf("%s is %q, %w", f.header, text, errNotUTF8)
	case f.encoding == nil || charsetOf(text)&unusualBytes == 0:
		return nil
	}
	// Text in another encoding is hardly ever UTF-8 by chance.
	original, err := f.encoding.NewEncoder().Bytes(text)
	if err != nil || utf8.Valid(original) && utf8.RuneCount(original) < len(original) {
		return fmt.Errorf("%s is %q, %w", f.header, text, errGarbled)
	}
	return nil
}
