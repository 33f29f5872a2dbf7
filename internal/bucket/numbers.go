package bucket

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/dchest/siphash"

	"ration/internal/privacy"
)

// A numbering gives each patient of a bucket a small number, by which scans index their arrays. It is immutable.
//
// A scan's time depends on the size of those arrays, and on the addresses that it touches. So one patient must
// change neither that size nor the numbers of others. The numbers are divided into areas. A new patient takes a random
// free number in the newest area, and noisy counts decide when another area opens, and how large it is.
// docs/privacy.md, under Sizes, says what those counts reveal, and how the cap pays for it.
type numbering struct {
	areas []area
	taken RowSet // the numbers of the newest area that are in use, counted from its first
	// levels list each patient once. A level is in order of patient, and several times as long as the next.
	levels [][]numbered
}

type numbered struct {
	patient uint64
	number  uint32
}

// An area is the numbers from first up to end.
type area struct {
	first, end uint32
	patients   int
	// fullAt is the noisy count of patients at which the next area opens. It is noisy itself, and secret.
	fullAt int
	file   stored
}

const (
	// Each area has so many times the noise's scale to spare. Noise passes this margin with a chance of 1e-13.
	spareScales = 32
	levelRatio  = 4
)

func (n numbering) bound() uint32 {
	if len(n.areas) == 0 {
		return 0
	}
	return n.areas[len(n.areas)-1].end
}

func (n numbering) len() (patients int) {
	for _, area := range n.areas {
		patients += area.patients
	}
	return patients
}

func comparePatient(one numbered, patient uint64) int { return cmp.Compare(one.patient, patient) }

func (n numbering) find(patient uint64) (number uint32, found bool) {
	for _, level := range n.levels {
		if i, found := slices.BinarySearchFunc(level, patient, comparePatient); found {
			return level[i].number, true
		}
	}
	return 0, false
}

// assign sets the number of each visitor, who are in order of patient. It returns the numbering with the new ones.
func (n numbering) assign(visitors []visitor, stated int, random *draws) numbering {
	unknown := allPositions(visitors)
	for _, level := range n.levels {
		unknown = lookUp(level, visitors, unknown)
	}
	if n = n.withRoomFor(len(unknown), stated, random); len(unknown) == 0 {
		return n
	}
	n.areas, n.taken = slices.Clone(n.areas), slices.Clone(n.taken)
	newest := &n.areas[len(n.areas)-1]
	newest.patients, newest.file = newest.patients+len(unknown), stored{}
	level := make([]numbered, len(unknown))
	for at, i := range unknown {
		place := random.freePlace(visitors[i].patient, n.taken, newest.end-newest.first)
		n.taken.Add(place)
		visitors[i].number = newest.first + uint32(place)
		level[at] = numbered{visitors[i].patient, visitors[i].number}
	}
	return n.withLevel(level)
}

func allPositions(visitors []visitor) []int32 {
	positions := make([]int32, len(visitors))
	for i := range positions {
		positions[i] = int32(i)
	}
	return positions
}

// lookUp sets the numbers of the visitors at some positions. It returns the positions of those whom the level lacks, whose numbers mean nothing.
func lookUp(level []numbered, visitors []visitor, positions []int32) []int32 {
	left := 0
	for _, i := range positions {
		v, isMissing := &visitors[i], 1
		if level = skipTo(level, v.patient); len(level) > 0 {
			v.number, isMissing = level[0].number, isBelow(v.patient, level[0].patient)
		}
		positions[left], left = i, left+isMissing
	}
	return positions[:left]
}

// skipTo returns the part of a level from a patient on. It takes few steps if that is near the start.
func skipTo(level []numbered, patient uint64) []numbered {
	step := 16
	for ; step <= len(level) && level[step-1].patient < patient; step *= 2 {
		level = level[step:]
	}
	at := 0
	for step /= 2; step > 0; step /= 2 {
		if at+step <= len(level) {
			at += step & -isBelow(level[at+step-1].patient, patient)
		}
	}
	return level[at:]
}

// withRoomFor opens an area, unless the newest seems to have room for so many more patients.
// It must be called also when there are none, or else an opening would prove that one had come.
// stated is Load.StatedPatients.
func (n numbering) withRoomFor(patients, stated int, random *draws) numbering {
	if len(n.areas) > 0 {
		newest := n.areas[len(n.areas)-1]
		if wanted := newest.patients + patients; wanted+random.noise() < newest.fullAt && wanted <= int(newest.end-newest.first) {
			return n
		}
	}
	first, spareNumbers := n.bound(), spareScales*random.scale
	room := max(spareNumbers, int(first)/3, (patients+random.noise())*5/4, stated*5/4-int(first))
	size := max(room+spareNumbers, patients)
	size += -size & (pageNumbers - 1)
	n.areas = append(slices.Clip(n.areas), area{first: first, end: first + uint32(size), fullAt: room + random.noise()})
	n.taken = nil
	return n
}

func (n numbering) withLevel(level []numbered) numbering {
	n.levels = slices.Clone(n.levels)
	for last := len(n.levels) - 1; last >= 0 && len(n.levels[last]) < levelRatio*len(level); last-- {
		level, n.levels = mergeLevels(n.levels[last], level), slices.Delete(n.levels, last, last+1)
	}
	n.levels = append(n.levels, level)
	return n
}

func mergeLevels(a, b []numbered) []numbered {
	merged, i, j := make([]numbered, len(a)+len(b)), 0, 0
	for i < len(a) && j < len(b) {
		fromB := isBelow(b[j].patient, a[i].patient)
		merged[i+j] = numbered{min(a[i].patient, b[j].patient), a[i].number ^ (a[i].number^b[j].number)&uint32(-fromB)}
		i, j = i+1-fromB, j+fromB
	}
	copy(merged[i+j:], a[i:])
	copy(merged[i+j:], b[j:])
	return merged
}

// list returns the patients whose numbers are from first up to end, in order of patient.
func (n numbering) list(first, end uint32) (patients []numbered) {
	room := 1
	for _, area := range n.areas {
		if area.first < end && first < area.end {
			room += area.patients
		}
	}
	within := make([]numbered, room)
	for _, level := range slices.Backward(n.levels) {
		count := 0
		for _, one := range level {
			within[count] = one
			count += isBelow(uint64(one.number-first), uint64(end-first))
		}
		if count > 0 {
			patients = mergeLevels(patients, within[:count])
		}
	}
	return patients
}

// numbersFormat lists an area's patients in order, each as a hash and a number.
const numbersFormat = 1

// merged returns the numbering with a file for each area.
func (n numbering) merged(files Files) (_ numbering, err error) {
	n.areas = slices.Clone(n.areas)
	for i, area := range n.areas {
		if area.file.exists() {
			continue
		}
		data := appendUint32s(make([]byte, 0, 4+12*area.patients), numbersFormat)
		for _, one := range n.list(area.first, area.end) {
			data = appendUint32s(appendUint64s(data, one.patient), one.number)
		}
		if n.areas[i].file, err = write(files, data); err != nil {
			break
		}
	}
	return n, err
}

// withStoredArea returns the numbering with one more area, whose patients it reads.
func (n numbering) withStoredArea(a area, files Files) (numbering, error) {
	data, err := files.Read(a.file.name)
	if err != nil {
		return n, err
	}
	d, err := newDecoder("a list of patients' numbers", data, numbersFormat)
	if err != nil {
		return n, err
	}
	level := make([]numbered, len(d.rest)/12)
	n.taken = make(RowSet, (a.end-a.first)/8)
	for i := range level {
		level[i] = numbered{d.uint64(), d.uint32()}
		if d.require(a.first <= level[i].number && level[i].number < a.end) {
			n.taken.Add(int(level[i].number - a.first))
		}
	}
	a.patients = len(level)
	n.areas = append(slices.Clip(n.areas), a)
	return n.withLevel(level), d.finish()
}

// draws is the randomness of one step of one load in one bucket.
type draws struct {
	stream *privacy.Stream
	key    [2]uint64
	scale  int // of the Laplace noise on each count
}

func newDraws(sizing privacy.Sizing, seed Seed, hashes Range, step uint64) *draws {
	derive := func(purpose uint64) [sha256.Size]byte {
		return sha256.Sum256(append(appendUint64s(nil, purpose, hashes.First, hashes.Last, step), seed[:]...))
	}
	key := derive(1)
	return &draws{privacy.NewStream(derive(0)), [2]uint64{binary.LittleEndian.Uint64(key[:]), binary.LittleEndian.Uint64(key[8:])}, sizing.PatientScale()}
}

func (d *draws) noise() int {
	var cell [1]privacy.Int128
	privacy.Noise{Mechanism: privacy.Laplace, Sensitivity: 1, Scale: float64(d.scale)}.Add(cell[:], d.stream)
	return int(cell[0].Low)
}

// freePlace returns the first place below size, in a random sequence of the patient's own, that isn't taken.
func (d *draws) freePlace(patient uint64, taken RowSet, size uint32) int {
	var message [12]byte
	binary.LittleEndian.PutUint64(message[:], patient)
	for attempt := uint32(0); ; attempt++ {
		binary.LittleEndian.PutUint32(message[8:], attempt)
		if place, _ := bits.Mul64(siphash.Hash(d.key[0], d.key[1], message[:]), uint64(size)); !taken.Has(int(place)) {
			return int(place)
		}
	}
}
