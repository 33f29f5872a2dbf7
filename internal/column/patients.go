package column

import (
	"encoding/binary"
	"math/bits"
)

// A PatientFilter is a set of patients that may hold a few others: a Bloom filter with three bits
// of one 64-bit word for each. The empty filter holds everybody.
type PatientFilter []byte

// place returns a patient's word and bits. Hashes are keyed and uniform, so they serve as they are.
func (f PatientFilter) place(patient uint64) (word []byte, mask uint64) {
	at, _ := bits.Mul64(patient, uint64(len(f)/8))
	return f[8*at : 8*at+8], 1<<(patient&63) | 1<<(patient>>6&63) | 1<<(patient>>12&63)
}

func (f PatientFilter) has(patient uint64) bool {
	word, mask := f.place(patient)
	return binary.LittleEndian.Uint64(word)&mask == mask
}

// EverKept returns the day's record of a filter's patients, for SplitRecord.
func (b *DayBlock) EverKept(filter PatientFilter) []byte {
	kept := filter.appendTo(filter.appendTo(nil, b.patientBytes(0)[:8*b.rows]), b.former)
	return joinRecord(kept, filter.appendTo(nil, b.doubted))
}

// RowsAndRecord is Rows with the former and the doubted patients: all that the block holds.
func (b *DayBlock) RowsAndRecord() Rows {
	rows := b.Rows()
	rows.Former, rows.Doubted = ListedPatients(b.former), ListedPatients(b.doubted)
	return rows
}

func (f PatientFilter) appendTo(listed, words []byte) []byte {
	if len(f) < 8 {
		return append(listed, words...)
	}
	for ; len(words) >= 8; words = words[8:] {
		if f.has(binary.LittleEndian.Uint64(words)) {
			listed = append(listed, words[:8]...)
		}
	}
	return listed
}

func joinRecord(kept, doubted []byte) []byte {
	return binary.LittleEndian.AppendUint64(append(kept, doubted...), uint64(len(doubted)/8))
}

// SplitRecord returns the patients who have rows on a day or once had, and those of Rows.Doubted,
// as little-endian words. A patient may be listed several times.
func SplitRecord(record []byte) (kept, doubted []byte) {
	end := len(record) - 8
	if end < 0 {
		return nil, nil
	}
	start := end - 8*int(min(binary.LittleEndian.Uint64(record[end:]), uint64(end/8)))
	return record[:start], record[start:end]
}

// AppendPatients appends patients to a list like those of SplitRecord.
func AppendPatients(listed []byte, patients []uint64) []byte {
	for _, patient := range patients {
		listed = binary.LittleEndian.AppendUint64(listed, patient)
	}
	return listed
}

// ListedPatients reads what SplitRecord or AppendPatients returned.
func ListedPatients(listed []byte) (patients []uint64) {
	patients = make([]uint64, len(listed)/8)
	for i := range patients {
		patients[i] = binary.LittleEndian.Uint64(listed[8*i:])
	}
	return patients
}

// sealWithFormer ends a block. Only one with former or doubted patients needs the newer format.
func sealWithFormer(data []byte, rows Rows) []byte {
	if len(rows.Former)+len(rows.Doubted) > 0 {
		binary.LittleEndian.PutUint32(data, blockFormatFormer)
		data = joinRecord(AppendPatients(data, rows.Former), AppendPatients(nil, rows.Doubted))
	}
	return seal(data)
}
