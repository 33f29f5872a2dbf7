package column

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// A PatientFilter is a set of patients that may hold a few others: a Bloom filter with three bits
// of one 64-bit word for each. The empty filter holds everybody.
type PatientFilter []byte

// NewPatientFilter returns a filter of nobody, with room for so many patients. At two bytes
// for each, about one other patient in a hundred will pass.
func NewPatientFilter(patients int) PatientFilter { return make(PatientFilter, 8*(patients/4+1)) }

// ShareOfPatients returns one of so many filters that have each patient once between them.
func ShareOfPatients(share, shares int) PatientFilter {
	if shares == 1 {
		return nil
	}
	filter := make(PatientFilter, 8*shares)
	binary.LittleEndian.PutUint64(filter[8*share:], math.MaxUint64)
	return filter
}

// place returns a patient's word and bits. Hashes are keyed and uniform, so they serve as they are.
func (f PatientFilter) place(patient uint64) (word []byte, mask uint64) {
	at, _ := bits.Mul64(patient, uint64(len(f)/8))
	return f[8*at : 8*at+8], 1<<(patient&63) | 1<<(patient>>6&63) | 1<<(patient>>12&63)
}

// Add puts a patient in the filter.
func (f PatientFilter) Add(patient uint64) {
	word, mask := f.place(patient)
	binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|mask)
}

func (f PatientFilter) has(patient uint64) bool {
	word, mask := f.place(patient)
	return binary.LittleEndian.Uint64(word)&mask == mask
}

// EverKept returns those of a filter's patients who have rows on the block's day or once had, as
// little-endian words. A patient may be listed several times.
func (b *Block) EverKept(filter PatientFilter) (listed []byte) {
	lists := [][]byte{b.patientBytes(0)[:8*b.rows], b.former}
	if len(filter) < 8 {
		return slices.Concat(lists...)
	}
	for _, words := range lists {
		for ; len(words) >= 8; words = words[8:] {
			if filter.has(binary.LittleEndian.Uint64(words)) {
				listed = append(listed, words[:8]...)
			}
		}
	}
	return listed
}

// AppendPatients appends patients to a list like that of EverKept.
func AppendPatients(listed []byte, patients []uint64) []byte {
	for _, patient := range patients {
		listed = binary.LittleEndian.AppendUint64(listed, patient)
	}
	return listed
}

// ListedPatients reads what EverKept or AppendPatients returned.
func ListedPatients(listed []byte) (patients []uint64) {
	patients = make([]uint64, len(listed)/8)
	for i := range patients {
		patients[i] = binary.LittleEndian.Uint64(listed[8*i:])
	}
	return patients
}

// sealWithFormer ends a block. Only one with former patients needs the newer format.
func sealWithFormer(data []byte, former []uint64) []byte {
	if len(former) > 0 {
		binary.LittleEndian.PutUint32(data, blockFormatFormer)
	}
	return seal(AppendPatients(data, former))
}
