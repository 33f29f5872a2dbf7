package ingest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dchest/siphash"

	"ration/internal/day"
	"ration/internal/ingest/table"
	"ration/internal/omop"
	"ration/internal/schema"
	"ration/internal/schema/dates"
)

// A survey is what one pass over an OMOP table shows.
type survey struct {
	omop.Table
	dayHeading string
	columns    []*surveyedColumn // those that the file has
	scanned    []*surveyedColumn // those of them whose values matter
	habits     fileHabits
	idForm     string
	rows       int
	key        keyReach

	// sampled has every dated row of the patients whose hashes are at most highestHash. Once all are read, it is in order of patient and day.
	sampled     []sampledRow
	highestHash atomic.Uint64
	mutex       sync.Mutex // guards rows, sampled and the columns' concepts while they are read

	// fitOMOP fills these in. For spans, RowsPerYear is that of a calendar year.
	rowsPerDay int
	limits     schema.RowLimits
}

type sampledRow struct {
	patient    uint64
	start, end day.Day // only a span has an end
}

// A keyReach says among which rows the values of a table's omop.Table.Key all differ.
type keyReach int32

const (
	noKey keyReach = iota
	keyWithinPatient
	keyAmongAll
)

// mostSurveyedRows bounds the sample of one table, to 32 MiB.
const mostSurveyedRows = 1 << 21

func (s *survey) read(ctx context.Context, path string, options DraftOptions) error {
	named, err := findEncoding(options.Encoding)
	if err != nil {
		return err
	}
	parser, err := dates.NewParser(options.DateFormat, time.UTC)
	if err != nil {
		return err
	}
	reading := table.Options{Encoding: named, Multiline: options.Multiline, HeaderLine: options.HeaderLine, INT96: table.UTC, Key: omop.Person, ID: omop.Person}
	if reading.Wanted, err = s.findColumns(path, reading, options.Note); err != nil {
		return err
	}
	s.habits.begin(path)
	if s.Name == "person" {
		s.idForm = proposeIDForm(path, omop.Person, named)
	}
	file, err := table.Open(path, reading)
	if err != nil {
		return err
	}
	defer file.Close()
	keys, err := newSpill(nil, day.Range{First: 0, Last: sortedParts - 1})
	if err != nil {
		return err
	}
	defer keys.file.Close()
	var workers []*surveyor
	s.highestHash.Store(math.MaxUint64)
	err = file.Scan(ctx, func() func(*table.Batch) error {
		workers = append(workers, &surveyor{survey: s, file: file, dates: parser, keys: keys.newWriter(), misfits: make([][]misfits, len(s.scanned)), ids: make([]surveyedIDs, len(s.scanned))})
		return workers[len(workers)-1].add
	})
	for _, worker := range workers {
		err = cmp.Or(err, worker.keys.flush())
		for c, found := range worker.misfits {
			s.scanned[c].merge(found)
			s.scanned[c].ids.merge(&worker.ids[c])
		}
	}
	if err != nil {
		return err
	}
	slices.SortFunc(s.sampled, func(a, b sampledRow) int {
		return cmp.Or(cmp.Compare(a.patient, b.patient), cmp.Compare(a.start, b.start))
	})
	return s.findKey(ctx, keys)
}

// findColumns returns the headings to read: the person's, that of each of s.scanned, and last that of the day or of a span's start.
func (s *survey) findColumns(path string, reading table.Options, note func(string)) (wanted []string, _ error) {
	reading.Wanted = []string{omop.Person}
	file, err := table.Open(path, reading)
	if err != nil {
		return nil, err
	}
	file.Close()
	header := sharedHeader(path, file.Header, func(part string) ([]string, error) {
		own, err := table.Open(part, reading)
		if err != nil {
			return nil, err
		}
		own.Close()
		return own.Header, nil
	}, note)
	// Beside each date, the model has a timestamp that some exports keep in its place.
	find := func(name string) (heading string, found bool) {
		for _, heading := range []string{name, name + "time"} {
			if slices.ContainsFunc(header, func(own string) bool { return schema.Identifier(own) == heading }) {
				return heading, true
			}
		}
		return name, false
	}
	wanted = reading.Wanted
	for _, model := range s.Columns {
		if heading, found := find(model.Name); found || model.Name == s.Start || model.Name == s.End {
			s.columns = append(s.columns, newSurveyedColumn(model, heading, model.Name == s.End))
		}
	}
	for _, c := range s.columns {
		if len(c.formats) > 0 || c.Name == s.Key || c.Kind == omop.ID || c.domain != "" {
			s.scanned, wanted = append(s.scanned, c), append(wanted, c.heading)
		}
	}
	if name := cmp.Or(s.Day, s.Start); name != "" {
		s.dayHeading, _ = find(name)
		wanted = append(wanted, s.dayHeading)
	}
	return wanted, nil
}

func (s *survey) position(name string) int {
	return slices.IndexFunc(s.scanned, func(c *surveyedColumn) bool { return c.Name == name })
}

// A surveyor takes one goroutine's batches.
type surveyor struct {
	*survey
	file    *table.File
	dates   *dates.Parser
	keys    *spillWriter  // a "day" is a part of the keys' hashes, and a "line" has some bits of the patient's
	misfits [][]misfits   // for each column and each of its formats
	ids     []surveyedIDs // for each column

	patients []uint64 // of the batch's rows
}

func (w *surveyor) add(batch *table.Batch) error {
	w.patients = w.patients[:0]
	for _, id := range batch.Columns[0] {
		w.patients = append(w.patients, hashSpelling(id))
	}
	for c, column := range w.scanned {
		w.misfits[c] = column.measure(w.misfits[c], batch.Columns[1+c], w.patients, w.dates)
		if column.Kind == omop.ID {
			w.ids[c].add(batch.Columns[1+c], w.patients, batch.Lines)
		}
		if column.domain != "" {
			found := conceptsIn(batch.Columns[1+c], w.patients)
			w.mutex.Lock()
			column.held.merge(found)
			w.mutex.Unlock()
		}
	}
	return cmp.Or(w.sample(batch), w.addKeys(batch))
}

// hashSpelling gives 17, 0017 and 17.0 one hash, as a load does.
func hashSpelling(id []byte) uint64 {
	if !allDigits(id) {
		id = bytes.ToLower(plainSpelling(id))
	}
	return siphash.Hash(0, 0, bytes.TrimLeft(id, "0"))
}

func (w *surveyor) sample(batch *table.Batch) error {
	var rows []sampledRow
	days, highest, end := batch.Columns[len(batch.Columns)-1], w.highestHash.Load(), w.position(w.End)
	for row, patient := range w.patients {
		if w.dayHeading == "" || patient > highest || isBlank(batch.Columns[0][row]) {
			continue
		}
		start, err := w.habits.parseDay(w.dates, patient, days[row])
		if errors.Is(err, dates.ErrUnreadable) {
			continue
		} else if err != nil {
			return fmt.Errorf("%s: %s is %q, and %w (see --date-format)", w.file.Where(batch.Lines[row]), w.dayHeading, days[row], err)
		}
		found := sampledRow{patient, start, math.MaxInt32}
		if end >= 0 {
			if last, err := w.dates.Parse(batch.Columns[1+end][row]); err == nil {
				found.end = max(start, last)
			}
		}
		rows = append(rows, found)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.rows += len(w.patients)
	isBeyond := func(row sampledRow) bool { return row.patient > w.highestHash.Load() }
	for w.sampled = append(w.sampled, slices.DeleteFunc(rows, isBeyond)...); len(w.sampled) > mostSurveyedRows; {
		w.highestHash.Store(w.highestHash.Load() / 2)
		w.sampled = slices.DeleteFunc(w.sampled, isBeyond)
	}
	return nil
}

func (w *surveyor) addKeys(batch *table.Batch) error {
	at := w.position(w.Key)
	if at < 0 {
		return nil
	}
	const lineBits = 8 * lineBytes
	rows, isID := len(w.patients), w.scanned[at].Kind == omop.ID
	parts, patients, hashes := make([]uint32, 0, rows), make([]int64, 0, rows), make([]uint64, 0, rows)
	for row, text := range batch.Columns[1+at] {
		if isID && isBlank(text) { // such a row has no key
			continue
		}
		hash := hashSpelling(text)
		if !isID { // which few rows would otherwise not share
			hash += w.patients[row]
		}
		parts, patients, hashes = append(parts, uint32(hash%sortedParts)), append(patients, int64(w.patients[row]>>(64-lineBits))), append(hashes, hash)
	}
	return w.keys.add(parts, patients, hashes, nil)
}

// findKey looks at every row, since a single repeat of a key would stop the load.
func (s *survey) findKey(ctx context.Context, keys *spill) error {
	if s.position(s.Key) < 0 {
		return nil
	}
	s.key = keyAmongAll
	return visitSorted(ctx, keys, func(sorted []entry) error {
		reach := keyAmongAll
		for i := 1; i < len(sorted); i++ {
			if sorted[i] == sorted[i-1] {
				reach = noKey
			} else if sorted[i].patient == sorted[i-1].patient {
				reach = min(reach, keyWithinPatient)
			}
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.key = min(s.key, reach)
		return nil
	})
}
