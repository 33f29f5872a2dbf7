package bucket

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"sync/atomic"

	"ration/internal/day"
)

// ManifestFormat holds the bucket's range, its first day, its last seed, the file of its erased patients and whether that is partial.
// Five lists follow, each after its length: the areas of numbers, the runs of kept days, the unrecorded days,
// each table's first codes of NULL, and the segments. A file is its name and its size.
// Only while some tables are prepared for a restore, a list of those comes last.
// Format 2 is that of a bucket that follows the rule DrawsRoom, and is otherwise firstManifestFormat.
// Format 3 is that of a bucket with a census, or that follows the rule Compacts. Before the lists, it says whether the bucket
// follows each of the two rules and whether it has a census, and then has that.
const ManifestFormat, manifestFormatWithRoom, firstManifestFormat = 3, 2, 1

// Encode returns the manifest of a State that Merge, Split or Decode returned. It is secret.
func (s *State) Encode() ([]byte, error) {
	merged := len(s.erased.patients) == 0 || s.erased.file.exists()
	format := uint32(firstManifestFormat)
	if s.census != nil || s.isCompact {
		format = ManifestFormat
	} else if s.drawsRoom {
		format = manifestFormatWithRoom
	}
	data := appendUint64s(appendUint32s(nil, format), s.hashes.First, s.hashes.Last)
	data = s.erased.file.appendTo(append(appendUint32s(data, uint32(s.begins)), s.seed[:]...))
	data = appendBool(data, s.erased.isPartial)
	if format == ManifestFormat {
		data = appendBool(appendBool(appendBool(data, s.drawsRoom), s.isCompact), s.census != nil)
	}
	if s.census != nil {
		var err error
		if data, err = s.census.appendTo(data); err != nil {
			return nil, err
		}
		merged = merged && s.census.file.exists()
	}

	data = appendUint32s(data, uint32(len(s.numbers.areas)))
	for _, area := range s.numbers.areas {
		data = area.file.appendTo(appendUint32s(data, area.end, uint32(area.patients), uint32(area.fullAt)))
		merged = merged && area.file.exists()
	}
	data = appendUint32s(data, uint32(len(s.kept)))
	for _, run := range slices.Sorted(maps.Keys(s.kept)) {
		data = s.kept[run].file.appendTo(appendUint32s(data, uint32(run)))
		merged = merged && s.kept[run].file.exists()
	}
	data = appendUint32s(data, uint32(len(s.unrecorded)))
	for _, run := range slices.Sorted(maps.Keys(s.unrecorded)) {
		data = appendUint32s(data, uint32(run), uint32(s.unrecorded[run]))
	}
	data = appendUint32s(data, uint32(len(s.firstNulls)))
	for _, table := range slices.Sorted(maps.Keys(s.firstNulls)) {
		data = appendUint32s(appendUint32s(data, uint32(table), uint32(len(s.firstNulls[table]))), s.firstNulls[table]...)
	}
	data = appendUint32s(data, uint32(len(s.parts)))
	for _, key := range s.partKeys() {
		part := s.parts[key]
		data = appendUint32s(data, uint32(key.table), uint32(key.run), uint32(part.withRows), uint32(part.lost))
		data = part.file.appendTo(appendUint64s(data, uint64(part.rows), part.shape))
		merged = merged && part.changed == nil
	}
	if len(s.prepared) > 0 {
		data = appendList(data, s.prepared)
	}
	if !merged {
		return nil, errors.New("a bucket must be merged before it has a manifest")
	}
	return data, nil
}

// Decode returns the State of a manifest. It reads no other file.
func Decode(manifest []byte) (*State, error) {
	format := uint32(ManifestFormat)
	for _, earlier := range []uint32{firstManifestFormat, manifestFormatWithRoom} {
		if bytes.HasPrefix(manifest, appendUint32s(nil, earlier)) {
			format = earlier
		}
	}
	d, err := newDecoder("a bucket's manifest", manifest, format)
	if err != nil {
		return nil, err
	}
	s := Empty(Range{d.uint64(), d.uint64()})
	s.begins, s.drawsRoom = day.Day(d.uint32()), format == manifestFormatWithRoom
	copy(s.seed[:], d.bytes(len(s.seed)))
	s.erased = erasedPatients{file: d.stored(), isPartial: d.uint32() != 0}
	if format == ManifestFormat {
		s.drawsRoom, s.isCompact = d.uint32() != 0, d.uint32() != 0
	}
	if format == ManifestFormat && d.uint32() != 0 {
		if s.census, err = d.census(); err != nil {
			return nil, err
		}
	}
	for range d.count {
		s.numbers.areas = append(s.numbers.areas,
			area{first: s.Numbers(), end: d.uint32(), patients: int(d.uint32()), fullAt: int(int32(d.uint32())), file: d.stored()})
	}
	for range d.count {
		run := day.Run(d.uint32())
		s.kept[run] = &keptRun{file: d.stored()}
	}
	for range d.count {
		run := day.Run(d.uint32())
		s.unrecorded[run] = dayMask(d.uint32())
	}
	for range d.count {
		table, nulls := int(d.uint32()), []uint32{}
		for range d.count {
			nulls = append(nulls, d.uint32())
		}
		s.firstNulls[table] = nulls
	}
	for range d.count {
		part := &Part{
			partKey: partKey{int(d.uint32()), day.Run(d.uint32())}, withRows: dayMask(d.uint32()), lost: dayMask(d.uint32()),
			rows: int(d.uint64()), shape: d.uint64(), file: d.stored(),
		}
		s.parts[part.partKey] = part
	}
	if len(d.rest) > 0 {
		s.prepared = d.list()
	}
	if err := d.finish(); err != nil {
		return nil, err
	}
	s.unread = new(atomic.Pointer[State])
	return s, nil
}

// readPatients returns a clone of the State that has the patients' numbers, and the erased patients, in memory.
func (s *State) readPatients(files Files) (*State, error) {
	if s.unread == nil {
		return s.clone(), nil
	}
	if whole := s.unread.Load(); whole != nil {
		return whole.clone(), nil
	}
	whole := s.clone()
	whole.numbers, whole.unread = numbering{}, nil
	var err error
	for _, area := range s.numbers.areas {
		if whole.numbers, err = whole.numbers.withStoredArea(area, files); err != nil {
			return nil, err
		}
	}
	if whole.erased, err = s.erased.read(files); err != nil {
		return nil, err
	}
	s.unread.Store(whole)
	return whole.clone(), nil
}

func (s stored) appendTo(data []byte) []byte {
	return appendUint64s(append(data, s.name[:]...), uint64(s.sizeBytes))
}

func (d *decoder) stored() (s stored) {
	copy(s.name[:], d.bytes(len(s.name)))
	s.sizeBytes = int64(d.uint64())
	return s
}

// count reads the length of a list, and yields so many times.
func (d *decoder) count(yield func() bool) {
	for left := d.uint32(); left > 0 && !d.failed; left-- {
		if !yield() {
			return
		}
	}
}
