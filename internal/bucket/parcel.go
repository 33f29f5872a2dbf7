package bucket

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/schema"
)

// parcelFormat holds a ParcelHeader, and the code of NULL in each column. Then each day has its number, and the length of the
// rest: lists of its patients, keys, former and doubted patients, its number of columns, what appendPacked makes of each, and packedSlack.
const parcelFormat = 1

// A ParcelHeader says whose rows a parcel may hold.
type ParcelHeader struct {
	Load   uint64 // the load's ID, so that no two loads share a file
	Table  int
	Hashes Range
	Days   day.Range
}

// DayRows are the rows that a load has on one day, in any order, and before the limits on a patient.
type DayRows struct {
	Day day.Day
	// Rows has the codes of schema.Column, in which NULL comes last. Only Adopt reads its Former and Doubted.
	column.Rows
	// Keys has a hash of each row's key, if the table declares one. 0 stands for no key.
	Keys []uint64

	sources  []uint32 // only in a Transfer
	isListed bool     // a parcel has the day, with rows or without
}

// EncodeParcel returns a parcel. The days must be in order, and those without rows may be left out, except for Adopt.
func EncodeParcel(table *schema.Schema, header ParcelHeader, days []DayRows) ([]byte, error) {
	data := appendUint64s(appendUint32s(nil, parcelFormat), header.Load, header.Hashes.First, header.Hashes.Last)
	data = appendUint32s(data, uint32(header.Table), uint32(header.Days.First), uint32(header.Days.Last), uint32(len(table.Columns)))
	data = appendUint32s(data, nullCodes(table)...)
	size := 0
	for _, one := range days {
		size += 64 + 8*(len(one.Patients)+len(one.Keys)+len(one.Former)+len(one.Doubted))
		for c := range min(len(one.Codes), len(table.Columns)) {
			size += 2 + len(one.Patients)*bits.Len32(table.Columns[c].Null())/8
		}
	}
	data = slices.Grow(data, size)
	for _, one := range days {
		data = appendUint32s(data, uint32(one.Day), 0)
		start := len(data)
		for _, list := range [...][]uint64{one.Patients, one.Keys, one.Former, one.Doubted} {
			data = appendList(data, list)
		}
		data = appendUint32s(data, uint32(len(one.Codes)))
		for c, codes := range one.Codes {
			if len(codes) != len(one.Patients) {
				return nil, fmt.Errorf("column %d has %d codes for %d rows", c+1, len(codes), len(one.Patients))
			}
			data = appendPacked(data, codes)
		}
		data = append(data, make([]byte, packedSlack)...)
		binary.LittleEndian.PutUint32(data[start-4:], uint32(len(data)-start))
	}
	return data, nil
}

func nullCodes(table *schema.Schema) []uint32 {
	codes := make([]uint32, len(table.Columns))
	for c := range codes {
		codes[c] = table.Columns[c].Null()
	}
	return codes
}

// A parcel is a parcel whose header has been read.
type parcel struct {
	ParcelHeader
	nulls []uint32
	body  decoder
	// skipsCodes has eachDay give only patients and keys.
	skipsCodes bool
}

func readParcel(table *schema.Schema, name Name, files Files) (*parcel, error) {
	data, err := files.Read(name)
	if err != nil {
		return nil, err
	}
	return openParcel(table, data)
}

func openParcel(table *schema.Schema, data []byte) (*parcel, error) {
	d, err := newDecoder("a parcel", data, parcelFormat)
	if err != nil {
		return nil, err
	}
	p := &parcel{ParcelHeader: ParcelHeader{
		Load: d.uint64(), Hashes: Range{d.uint64(), d.uint64()}, Table: int(d.uint32()),
		Days: day.Range{First: day.Day(d.uint32()), Last: day.Day(d.uint32())},
	}}
	columns := int(d.uint32())
	fits := p.Table == table.Position && columns <= len(table.Columns)
	for c := 0; fits && c < columns; c++ {
		p.nulls = append(p.nulls, d.uint32())
		fits = p.nulls[c] <= table.Columns[c].Null()
	}
	if !fits {
		return nil, fmt.Errorf("the parcel was not made for the table %s", table.Name)
	}
	p.body = *d
	return p, nil
}

// eachDay decodes the days that are in a range. Their codes become value numbers, in which NULL is 0.
func (p *parcel) eachDay(wanted day.Range, visit func(DayRows) error) error {
	d, earliest := p.body, p.Days.First
	for len(d.rest) > 0 {
		one := DayRows{Day: day.Day(d.uint32()), isListed: true}
		rows := decoder{what: d.what, rest: d.bytes(int(d.uint32()))}
		if !d.require(earliest <= one.Day && one.Day <= p.Days.Last) {
			break
		}
		earliest = one.Day + 1
		if !wanted.Contains(one.Day) {
			continue
		}
		if err := p.decodeDay(&rows, &one); err != nil {
			return err
		}
		if err := visit(one); err != nil {
			return err
		}
	}
	return d.finish()
}

func (p *parcel) decodeDay(d *decoder, rows *DayRows) error {
	rows.Patients, rows.Keys, rows.Former, rows.Doubted = d.list(), d.list(), d.list(), d.list()
	count, columns := len(rows.Patients), int(d.uint32())
	if columns > len(p.nulls) || count > 0 && columns < len(p.nulls) || rows.Keys != nil && len(rows.Keys) != count {
		return fmt.Errorf("the parcel's rows of %s lack columns or keys", rows.Day)
	}
	if p.skipsCodes {
		d.rest = nil
		return d.finish()
	}
	rows.Codes = make([][]uint32, columns)
	for c := range rows.Codes {
		if rows.Codes[c] = d.packed(count); !toValues(rows.Codes[c], p.nulls[c]) {
			return fmt.Errorf("column %d of the parcel holds a code outside its declared values", c+1)
		}
	}
	d.bytes(packedSlack)
	return d.finish()
}

// toValues turns codes into value numbers. It reports whether all of them were declared.
//
//go:noinline
func toValues(codes []uint32, null uint32) bool {
	var beyond int64 // negative once a code is
	for row, code := range codes {
		left := int64(null) - int64(code)
		codes[row], beyond = (code+1)&uint32(-left>>63), beyond|left
	}
	return beyond >= 0
}

// JoinParcels undoes EncodeParcel for the parcels of several buckets. It returns some patients' rows on each of some days.
func JoinParcels(table *schema.Schema, files [][]byte, days day.Range, isWanted func(patient uint64) bool) ([]DayRows, error) {
	joined := make([]DayRows, days.Len())
	for _, file := range files {
		p, err := openParcel(table, file)
		if err != nil {
			return nil, err
		}
		err = p.eachDay(days, func(rows DayRows) error {
			var wanted []int32
			for row, patient := range rows.Patients {
				if isWanted(patient) {
					wanted = append(wanted, int32(row))
				}
			}
			into := &joined[rows.Day-days.First]
			into.Day = rows.Day
			into.addAt(rows, wanted)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	for i := range joined {
		joined[i].restoreCodes(table)
	}
	return joined, nil
}

// restoreCodes undoes toValues. It also fills the columns that addAt has left out, since they have only NULL.
func (r *DayRows) restoreCodes(table *schema.Schema) {
	values := r.Codes
	r.Codes = make([][]uint32, len(table.Columns))
	for c, null := range nullCodes(table) {
		r.Codes[c] = make([]uint32, len(r.Patients))
		for row := range r.Patients {
			r.Codes[c][row] = min(at(at(values, c), row)-1, null)
		}
	}
}

// A parcelReader gives a load's rows one run at a time, in order. It holds only the parcels that reach past that run.
type parcelReader struct {
	load   *Load
	hashes Range
	files  Files
	open   map[Name]*parcel
}

// read returns the bucket's rows on each of some days. A day that is in several parcels has their rows in the parcels' order.
func (r *parcelReader) read(days day.Range) ([]DayRows, error) {
	found := make([]DayRows, days.Len())
	for i := range found {
		found[i].Day = days.First + day.Day(i)
	}
	for _, listed := range r.load.Parcels {
		if listed.Days.Intersect(days).Len() == 0 {
			continue
		}
		p := r.open[listed.Name]
		if p == nil {
			var err error
			if p, err = readParcel(r.load.Table, listed.Name, r.files); err != nil {
				return nil, err
			}
		}
		if r.open[listed.Name] = p; listed.Days.Last <= days.Last {
			delete(r.open, listed.Name)
		}
		err := p.eachDay(days, func(rows DayRows) error {
			into := &found[rows.Day-days.First]
			if !into.isListed && r.hashes.Contains(p.Hashes.First) && r.hashes.Contains(p.Hashes.Last) {
				*into = rows
			} else {
				into.add(rows, r.hashes)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return found, nil
}

// Within returns the part of a day that belongs to a bucket.
func (r DayRows) Within(hashes Range) DayRows {
	own := DayRows{Day: r.Day}
	own.add(r, hashes)
	return own
}

// add appends those of some rows whose patients are in a range.
func (r *DayRows) add(more DayRows, hashes Range) {
	var wanted []int32
	for row, patient := range more.Patients {
		if hashes.Contains(patient) {
			wanted = append(wanted, int32(row))
		}
	}
	r.addAt(more, wanted)
	for _, patient := range more.Former {
		if hashes.Contains(patient) {
			r.Former = append(r.Former, patient)
		}
	}
	for _, patient := range more.Doubted {
		if hashes.Contains(patient) || patient == column.Everybody {
			r.Doubted = append(r.Doubted, patient)
		}
	}
	r.isListed = true
}

// addAt appends the rows at some positions.
func (r *DayRows) addAt(more DayRows, wanted []int32) {
	r.Codes = appendColumns(r.Codes, len(r.Patients), more.Codes, wanted)
	r.Keys = appendPicked(r.Keys, len(r.Patients), more.Keys, wanted)
	r.sources = appendPicked(r.sources, len(r.Patients), more.sources, wanted)
	r.Patients = appendPicked(r.Patients, len(r.Patients), more.Patients, wanted)
}
