package bucket

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"ration/internal/day"
	"ration/internal/schema"
	"ration/internal/segment"
)

// A Range holds the patients' hashes from First to Last, both included.
type Range struct{ First, Last uint64 }

var allHashes = Range{0, math.MaxUint64}

// Contains reports whether a patient is in the range.
func (r Range) Contains(patient uint64) bool { return r.First <= patient && patient <= r.Last }

// A State is a bucket after some loads. It is immutable, and safe for concurrent use.
type State struct {
	hashes Range
	// begins is the first day of any load. Patients start to earn days soon after it: see dayLimit.staggered.
	begins day.Day
	// seed is the first load's. Split draws from it, and so does each segment's spare room.
	seed Seed
	// These say that some load has had the rule DrawsRoom, and the rule Compacts.
	drawsRoom, isCompact bool
	numbers              numbering
	kept                 map[day.Run]*keptRun
	parts                map[partKey]*Part
	// unrecorded has the days of which kept may lack some patients, since files were lost. It has no empty mask.
	unrecorded map[day.Run]dayMask
	// prepared has, in order, the tables whose patients on all unrecorded days have been counted.
	prepared []uint64
	// firstNulls has, for each table, the codes that NULL had at its first load: see rank.
	firstNulls map[int][]uint32
	erased     erasedPatients
	// census is nil until a load has counted the patients by class. counting is set only while a load or a cut makes the State.
	census   *census
	counting *rankEditor
	// unread is set by Decode, which leaves the lists in numbers and erased on disk. It keeps what readPatients read.
	unread *atomic.Pointer[State]
	// keyPrints keeps, until the next merge, what printsOf and ownersInFile have found in some segments' files.
	keyPrints *sync.Map
	// rowTotals has each patient's rows in some tables, as the last load counted them. It is only in memory, and clone drops it.
	rowTotals map[int]rowCounts
}

type partKey struct {
	table int
	run   day.Run
}

// Empty returns a bucket before its first load.
func Empty(hashes Range) *State {
	return &State{
		hashes: hashes, begins: math.MaxInt32, kept: map[day.Run]*keptRun{}, parts: map[partKey]*Part{},
		unrecorded: map[day.Run]dayMask{}, firstNulls: map[int][]uint32{}, keyPrints: new(sync.Map),
	}
}

// clone returns a State whose maps can be changed. The values in them stay shared.
func (s *State) clone() *State {
	next := *s
	next.rowTotals = nil
	next.kept, next.parts = maps.Clone(s.kept), maps.Clone(s.parts)
	next.unrecorded, next.firstNulls = maps.Clone(s.unrecorded), maps.Clone(s.firstNulls)
	return &next
}

// Hashes returns the bucket's range.
func (s *State) Hashes() Range { return s.hashes }

// Numbers returns the bound on the patients' numbers. It follows only from noisy counts, so it may size a scan's
// arrays, and decide when the bucket is cut in two. A large bucket has about 1.3 numbers for each patient.
func (s *State) Numbers() uint32 { return s.numbers.bound() }

// Patients returns how many patients the loads have named. It is secret.
func (s *State) Patients() int { return s.numbers.len() }

// Seed returns the Seed of the first load. It is secret.
func (s *State) Seed() Seed { return s.seed }

// Rows returns how many rows all tables hold. It is secret.
func (s *State) Rows() (rows int64) {
	for _, part := range s.parts {
		rows += int64(part.rows)
	}
	return rows
}

// UnmergedRows returns how many rows the State holds in memory until it is merged. It is secret.
func (s *State) UnmergedRows() (rows int) {
	for _, part := range s.parts {
		rows += part.unmergedRows()
	}
	return rows
}

// Segments returns the segments of a table that have some of the days, in order. Days that no load
// of the table has covered may be in none. The only error is ErrLostDays.
func (s *State) Segments(table int, days day.Range) (parts []*Part, err error) {
	parts = make([]*Part, 0, min(len(s.parts), days.Len()/day.RunDays+2))
	for run, within := range days.Runs() {
		if part := s.parts[partKey{table, run}]; part != nil {
			if lost := part.lost & maskOf(within); lost != 0 {
				return nil, fmt.Errorf("%w: %s", ErrLostDays, lost.first(run))
			}
			parts = append(parts, part)
		}
	}
	return parts, nil
}

// HasFileOf reports whether a segment of another State is written, and is one of this State's too.
func (s *State) HasFileOf(part *Part) bool {
	own := s.parts[part.partKey]
	return own != nil && own.changed == nil && part.changed == nil && own.file.name == part.file.name
}

// Files lists the files that the State reads, in a fixed order. It needs no parcel.
func (s *State) Files() (files []File) {
	add := func(file stored, kind FileKind, table int, days day.Range) {
		if file.exists() {
			files = append(files, File{file.name, file.sizeBytes, kind, table, days})
		}
	}
	for _, area := range s.numbers.areas {
		add(area.file, NumbersFile, 0, noDays)
	}
	add(s.erased.file, ErasedFile, 0, noDays)
	if s.census != nil {
		add(s.census.file, RanksFile, 0, noDays)
	}
	for _, run := range slices.Sorted(maps.Keys(s.kept)) {
		add(s.kept[run].file, KeptDaysFile, 0, run.Days())
	}
	for _, key := range s.partKeys() {
		add(s.parts[key].file, SegmentFile, key.table, key.run.Days())
		for _, one := range s.parts[key].additions {
			add(one.file, SpilledFile, key.table, key.run.Days())
		}
	}
	return files
}

func (s *State) partKeys() []partKey {
	return slices.SortedFunc(maps.Keys(s.parts), func(a, b partKey) int {
		return cmp.Or(cmp.Compare(a.table, b.table), cmp.Compare(a.run, b.run))
	})
}

// A Part is the segment of one table and run. States share the *Part of a run that no load between
// them changed, so the pointer can be the key of a cache.
type Part struct {
	partKey
	file stored // as of the last merge
	rows int
	// withRows has the days that hold a row, and lost those of ErrLostDays.
	withRows, lost dayMask
	// shape is a hash of what the segment's layout follows from: see shapeOf.
	shape uint64
	// owners is nil until a load needs it.
	owners *owners

	// The rest is set only while there are changes that the file lacks.
	// A day in changed has just those rows. Any other has those of the file and of the additions.
	changed   map[day.Day]openDay
	additions []addition
	added     dayMask // the days that are in any addition
	// These count the rows in changed, and those of the additions that are in memory.
	changedRows, unspilledRows int
	schema                     *schema.Schema
	header                     segment.Header
}

// Days returns the segment's period.
func (p *Part) Days() day.Range { return p.run.Days() }

// File returns the segment's file, or false if the segment has changed since it was merged. Build gives such a segment.
func (p *Part) File() (File, bool) {
	return File{p.file.name, p.file.sizeBytes, SegmentFile, p.table, p.Days()}, p.changed == nil
}

// Build returns the whole segment in memory, with the bytes that Merge would write.
// If the segment has a File, the result refers to the bytes that were read.
func (p *Part) Build(files Files) (*segment.Segment, error) {
	e := &editor{files: files, part: *p}
	if err := e.readFile(); err != nil || p.changed == nil {
		return e.merged, err
	}
	days := map[day.Day]segment.Rows{}
	for of := p.Days().First; of <= p.Days().Last; of++ {
		if _, isChanged := p.changed[of]; isChanged || p.added&maskOfDay(of) != 0 {
			var err error
			if days[of], err = e.rowsToBuild(of); err != nil {
				return nil, err
			}
		}
	}
	if e.merged == nil {
		return segment.Build(p.schema, p.header, days)
	}
	return segment.Build(p.schema, p.header, days, e.merged)
}

func (p *Part) readFile(files Files) (*segment.Segment, error) {
	data, err := files.Read(p.file.name)
	if err != nil {
		return nil, err
	}
	return segment.Open(data)
}

func (p *Part) unmergedRows() int { return p.changedRows + p.unspilledRows }

var noDays = day.Range{First: 1}

// A dayMask is a set of one run's days. Bit 0 is the run's first day.
type dayMask uint32

// maskOf returns the mask of some days, which are in one run.
func maskOf(days day.Range) dayMask {
	return (1<<days.Len() - 1) << (days.First - days.First.Run().Days().First)
}

func maskOfDay(of day.Day) dayMask { return maskOf(day.Range{First: of, Last: of}) }

func (m dayMask) first(run day.Run) day.Day {
	return run.Days().First + day.Day(bits.TrailingZeros32(uint32(m)))
}

func (m dayMask) len() int { return bits.OnesCount32(uint32(m)) }
