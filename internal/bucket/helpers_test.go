package bucket

import (
	"crypto/sha256"
	"errors"
	"sync"
	"testing"

	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/schema"
)

// memoryFiles keeps files in a map, and counts the bytes that pass.
type memoryFiles struct {
	mutex                   sync.Mutex
	files                   map[Name][]byte
	readBytes, writtenBytes int
}

func newFiles() *memoryFiles { return &memoryFiles{files: map[Name][]byte{}} }

func (m *memoryFiles) Read(name Name) ([]byte, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	data, found := m.files[name]
	if !found {
		return nil, errors.New("no such file")
	}
	m.readBytes += len(data)
	return data, nil
}

func (m *memoryFiles) Write(data []byte) (Name, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	name := sha256.Sum256(data)
	m.files[name] = data
	m.writtenBytes += len(data)
	return name, nil
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// newDataset has visits with 2 rows a day, and labs with 3.
func newDataset(daysPerYear, burst int) *schema.Dataset {
	dataset := &schema.Dataset{}
	for position, name := range []string{"visits", "labs"} {
		dataset.Tables = append(dataset.Tables, &schema.Schema{
			Name: name, Position: position, Day: schema.Day{Column: "date"}, Cap: privacy.Cap{Rho: privacy.MaxRho},
			Unit: schema.Unit{RowsPerDay: 2 + position, DaysPerYear: daysPerYear, Burst: burst},
			Columns: []schema.Column{
				{Name: "code", Type: schema.Category, Values: []string{"a", "b"}},
				{Name: "cost", Type: schema.Integer, Min: -1, Max: 0},
			},
		})
	}
	return dataset
}

// withParcel returns a load with one more parcel.
func withParcel(load Load, files *memoryFiles, days day.Range, rows ...DayRows) Load {
	data := must(EncodeParcel(load.Table, ParcelHeader{Table: load.Table.Position, Hashes: allHashes, Days: days}, rows))
	name := sha256.Sum256(data)
	files.files[name] = data
	load.Parcels = append(load.Parcels, Parcel{name, days})
	return load
}

// loadOf returns a load of the days from its first rows to its last.
func loadOf(table *schema.Schema, kind Kind, files *memoryFiles, rows ...DayRows) Load {
	days := day.Range{First: rows[0].Day, Last: rows[len(rows)-1].Day}
	return withParcel(Load{Table: table, Kind: kind, Days: days}, files, days, rows...)
}

// visitsOf gives each patient one row.
func visitsOf(of day.Day, patients ...uint64) DayRows {
	rows := DayRows{Day: of}
	rows.Patients, rows.Codes = patients, [][]uint32{make([]uint32, len(patients)), make([]uint32, len(patients))}
	return rows
}

// hashOf spreads small numbers evenly over all hashes.
func hashOf(number int) uint64 { return uint64(number+1) * 0x9e3779b97f4a7c15 }

func try(t testing.TB, s *State, load Load, files Files) (*State, []Tally) {
	t.Helper()
	next, tallies, err := s.Try(load, files)
	if err != nil {
		t.Fatal(err)
	}
	return next, tallies
}

func manifestOf(s *State, files Files) []byte { return must(must(s.Merge(files)).Encode()) }

func restarted(s *State, files Files) *State { return must(Decode(manifestOf(s, files))) }

// splitAt cuts a bucket in two, of which the second starts at a hash.
func splitAt(s *State, dataset *schema.Dataset, at uint64, files Files) (low, high *State, err error) {
	halves, err := s.Split(dataset, []Range{{s.hashes.First, at - 1}, {at, s.hashes.Last}}, files)
	if err != nil {
		return nil, nil, err
	}
	return halves[0], halves[1], nil
}
