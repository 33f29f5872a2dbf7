// Package column holds rows column by column, as loads carry them. It has no clock, disk or network.
//
// Every value is a code from 0 to its column's Size, and the code Size is NULL.
package column

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"

	"ration/internal/schema"
)

// MaxRows bounds the rows of one day.
const MaxRows = 1 << 27

// Rows holds one day's rows, column by column.
type Rows struct {
	Patients []uint64   // keyed hashes, one for each row
	Codes    [][]uint32 // for each of the schema's columns, a code for each row
	// Former lists the patients who once had rows on the day, for the limit on a patient's days.
	// No scan reads it, and it isn't uploaded.
	Former []uint64
	// Doubted lists those who may have had rows on the day before every copy of it was lost, and
	// were given none when it was restored. The day counts against their limit, but earns them no rows.
	Doubted []uint64
}

// Everybody, in Rows.Doubted, stands for all patients.
const Everybody uint64 = 0

// Nobody, in Rows.Doubted, stands for no patient. It shows that a loader knew the day's record to be lost.
const Nobody uint64 = 1

// ErrDamaged says that stored or received bytes are not what was written.
var ErrDamaged = errors.New("damaged data")

// rowsFormatBytes is the first upload format. In little-endian order it holds
// this number, the rows and the columns as uint32s; the patients; for each
// column a width in bytes and then its codes at that width; the doubted
// patients, if any; and a checksum.
const rowsFormatBytes = 1

const (
	rowsHeaderBytes = 12
	checksumBytes   = 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// seal appends the checksum of data.
func seal(data []byte) []byte {
	return binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, castagnoli))
}

// unseal checks and removes the checksum of data that starts with a header,
// whose first uint32 must be the format.
func unseal(data []byte, format uint32, headerBytes int) ([]byte, error) {
	if len(data) < headerBytes+checksumBytes {
		return nil, fmt.Errorf("%w: only %d bytes", ErrDamaged, len(data))
	}
	body := data[:len(data)-checksumBytes]
	if crc32.Checksum(body, castagnoli) != binary.LittleEndian.Uint32(data[len(body):]) {
		return nil, fmt.Errorf("%w: wrong checksum", ErrDamaged)
	}
	if found := binary.LittleEndian.Uint32(body); found != format {
		return nil, fmt.Errorf("format %d is not the format %d that this version reads", found, format)
	}
	return body, nil
}

// MarshalBinary encodes r for upload.
func (r Rows) MarshalBinary() ([]byte, error) {
	if err := r.checkShape(); err != nil {
		return nil, err
	}
	rows := len(r.Patients)
	widths, size := make([]int, len(r.Codes)), rowsHeaderBytes+8*rows
	for c, codes := range r.Codes {
		var union uint32
		for _, code := range codes {
			union |= code
		}
		widths[c] = max(1, (bits.Len32(union)+7)/8)
		size += 1 + widths[c]*rows
	}
	data := make([]byte, size+checksumBytes)
	binary.LittleEndian.PutUint32(data, rowsFormatBytes)
	binary.LittleEndian.PutUint32(data[4:], uint32(rows))
	binary.LittleEndian.PutUint32(data[8:], uint32(len(r.Codes)))
	at := rowsHeaderBytes
	for _, patient := range r.Patients {
		binary.LittleEndian.PutUint64(data[at:], patient)
		at += 8
	}
	for c, codes := range r.Codes {
		width := widths[c]
		data[at] = byte(width)
		PutCodes(data[at+1:], width, width, codes)
		at += 1 + width*rows
	}
	return seal(AppendPatients(data[:size], r.Doubted)), nil
}

// UnmarshalBinary reads what MarshalBinary wrote.
func (r *Rows) UnmarshalBinary(data []byte) error {
	body, err := unseal(data, rowsFormatBytes, rowsHeaderBytes)
	if err != nil {
		return fmt.Errorf("read rows: %w", err)
	}
	errLength := fmt.Errorf("read rows: %w: the length disagrees with the header", ErrDamaged)
	rows, columns := uint64(binary.LittleEndian.Uint32(body[4:])), binary.LittleEndian.Uint32(body[8:])
	if columns > schema.MaxColumns || 8*rows > uint64(len(body)-rowsHeaderBytes) {
		return errLength
	}
	read, at := Rows{Patients: make([]uint64, rows), Codes: make([][]uint32, columns)}, rowsHeaderBytes
	for i := range read.Patients {
		read.Patients[i] = binary.LittleEndian.Uint64(body[at:])
		at += 8
	}
	for c := range read.Codes {
		if at == len(body) {
			return errLength
		}
		width := int(body[at])
		at++
		if width < 1 || width > 4 || uint64(width)*rows > uint64(len(body)-at) {
			return errLength
		}
		read.Codes[c] = make([]uint32, rows)
		GetCodes(read.Codes[c], data[at:], width, width) // which may look into the checksum
		at += width * int(rows)
	}
	if (len(body)-at)%8 != 0 {
		return errLength
	}
	if at < len(body) {
		read.Doubted = ListedPatients(body[at:])
	}
	*r = read
	return nil
}

func (r Rows) checkShape() error {
	if len(r.Patients) > MaxRows {
		return fmt.Errorf("a day has %d rows, and the limit is %d", len(r.Patients), MaxRows)
	}
	for c, codes := range r.Codes {
		if len(codes) != len(r.Patients) {
			return fmt.Errorf("column %d has %d codes for %d rows", c, len(codes), len(r.Patients))
		}
	}
	return nil
}

// Largest is slices.Max, but returns 0 for no numbers. It keeps four maxima, so that no step waits for the one before.
func Largest(numbers []uint32) uint32 {
	var a, b, c, d uint32
	for ; len(numbers) >= 4; numbers = numbers[4:] {
		a, b, c, d = max(a, numbers[0]), max(b, numbers[1]), max(c, numbers[2]), max(d, numbers[3])
	}
	for _, number := range numbers {
		a = max(a, number)
	}
	return max(a, b, c, d)
}

// AppendPatients appends patients to a list of little-endian words.
func AppendPatients(listed []byte, patients []uint64) []byte {
	for _, patient := range patients {
		listed = binary.LittleEndian.AppendUint64(listed, patient)
	}
	return listed
}

// ListedPatients reads what AppendPatients returned.
func ListedPatients(listed []byte) (patients []uint64) {
	patients = make([]uint64, len(listed)/8)
	for i := range patients {
		patients[i] = binary.LittleEndian.Uint64(listed[8*i:])
	}
	return patients
}
