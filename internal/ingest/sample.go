package ingest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"sync"
	"time"

	"github.com/dchest/siphash"

	"ration/internal/day"
	"ration/internal/ingest/table"
	"ration/internal/schema"
	"ration/internal/schema/dates"
)

// A sample has all of the rows of some of a file's patients, by a hash of their ID.
type sample map[uint64]*sampledPatient

type sampledPatient struct {
	days   []day.Day    // of each row
	values [][]float64  // for each column of numbers, those that are not blank, with NaN for one that is no number
	keys   []sampledKey // of each row, if the header suggests a key
}

// mostSampledRows bounds a draft's memory, to some hundreds of megabytes.
const mostSampledRows = 1 << 20

// A sampler keeps the patients whose hashes are lowest, and halves their number whenever they have too many rows.
type sampler struct {
	dates   *dates.Parser
	habits  *fileHabits
	numbers int // how many of the columns are
	ids     []idSamples

	mutex       sync.Mutex
	patients    sample
	rows        int
	allRows     int64 // of the file
	highestHash uint64
}

// readSample reads a file's patients, days, numbers, joinable IDs and the columns of a key, which options.Wanted names in that order.
func (d *draft) readSample(ctx context.Context, path string, options table.Options, dateFormat string) error {
	parser, err := dates.NewParser(dateFormat, time.UTC)
	if err != nil {
		return err
	}
	file, err := table.Open(path, options)
	if err != nil {
		return err
	}
	defer file.Close()
	ids := d.joinableIDs()
	s := &sampler{dates: parser, habits: &d.habits, numbers: len(d.numbers), ids: make([]idSamples, len(ids)), patients: sample{}, highestHash: math.MaxUint64}
	if err := file.Scan(ctx, func() func(*table.Batch) error { return s.add }); err != nil {
		return err
	} else if s.rows == 0 {
		return errors.New("no row has both a patient and a readable date")
	}
	d.rows, d.highestHash, d.dateFormat = s.patients, s.highestHash, dateFormat
	for i, c := range ids {
		if s.ids[i][0].sharing(s.allRows) != nil || s.ids[i][1].sharing(s.allRows) != nil {
			d.sharedIDs = append(d.sharedIDs, c.name)
		}
	}
	return nil
}

func (s *sampler) add(batch *table.Batch) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	numbers, ids, ofKey := batch.Columns[2:][:s.numbers], batch.Columns[2+s.numbers:][:len(s.ids)], batch.Columns[2+s.numbers+len(s.ids):]
	s.allRows += int64(len(batch.Lines))
	for row, id := range batch.Columns[0] {
		hash := siphash.Hash(0, 0, id)
		for i, texts := range ids {
			if !isBlank(id) && !isBlank(texts[row]) {
				s.ids[i].add(uint32(plainIDs+siphash.Hash(0, 0, texts[row])%plainIDs), hash, batch.Lines[row])
			}
		}
		if hash > s.highestHash || isBlank(id) {
			continue
		}
		of, err := s.habits.parseDay(s.dates, hash, batch.Columns[1][row])
		if errors.Is(err, dates.ErrUnreadable) {
			continue
		}
		if err != nil {
			return fmt.Errorf("a date can't be read, as %w (see --date-format)", err)
		}
		patient := s.patients[hash]
		if patient == nil {
			patient = &sampledPatient{values: make([][]float64, len(numbers))}
			s.patients[hash] = patient
		}
		patient.days = append(patient.days, of)
		s.rows++
		if len(ofKey) > 0 {
			patient.keys = append(patient.keys, sampleKey(batch, ofKey, row))
		}
		for c, texts := range numbers {
			if value, ok := sampleNumber(texts[row]); ok {
				patient.values[c] = append(patient.values[c], value)
			}
		}
	}
	for s.rows > mostSampledRows {
		s.halve()
	}
	return nil
}

func (s *sampler) halve() {
	s.highestHash /= 2
	maps.DeleteFunc(s.patients, func(hash uint64, patient *sampledPatient) bool {
		if hash > s.highestHash {
			s.rows -= len(patient.days)
		}
		return hash > s.highestHash
	})
}

var inHundredths = &field{column: &schema.Column{Places: 2}}

// sampleNumber passes over -1, -9, 999 and the like. They may stand for no value, and bounds that took them in would hide that from a load.
func sampleNumber(text []byte) (value float64, ok bool) {
	hundredths, ok := new(numberReader).read(text, inHundredths, 1)
	if !ok {
		return math.NaN(), !isBlank(text)
	}
	value = float64(hundredths) / 100
	return value, value != -1 && value != -9 && !isNines(readFinely(text, 0, inHundredths.column), inHundredths.column)
}
