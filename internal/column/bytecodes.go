package column

import (
	"encoding/binary"
	"unsafe"
)

// A load moves each code between bytes and a uint32 several times, so these loops check their bounds only once.

// PutCodes writes each code as a little-endian number of 1 to 4 bytes. They start stride bytes apart.
func PutCodes(data []byte, stride, width int, codes []uint32) {
	if len(codes) == 0 {
		return
	}
	first := unsafe.Pointer(&data[:(len(codes)-1)*stride+width][0])
	switch width {
	case 1:
		for i, code := range codes {
			*(*byte)(unsafe.Add(first, i*stride)) = byte(code)
		}
	case 2:
		for i, code := range codes {
			binary.LittleEndian.PutUint16((*[2]byte)(unsafe.Add(first, i*stride))[:], uint16(code))
		}
	case 3:
		for i, code := range codes {
			*(*[3]byte)(unsafe.Add(first, i*stride)) = [3]byte{byte(code), byte(code >> 8), byte(code >> 16)}
		}
	case 4:
		for i, code := range codes {
			binary.LittleEndian.PutUint32((*[4]byte)(unsafe.Add(first, i*stride))[:], code)
		}
	}
}

// GetCodes reads what PutCodes wrote. The data must go on for 4 bytes from the start of the last code.
//
//go:noinline
func GetCodes(codes []uint32, data []byte, stride, width int) {
	if len(codes) == 0 {
		return
	}
	first, mask := unsafe.Pointer(&data[:(len(codes)-1)*stride+4][0]), uint32(uint64(1)<<(8*width)-1)
	for i := range codes {
		codes[i] = binary.LittleEndian.Uint32((*[4]byte)(unsafe.Add(first, i*stride))[:]) & mask
	}
}
