package vocabularystore

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"ration/internal/schema"
	"ration/internal/vocabulary"
)

// mapping has a vocabulary's pieces side by side in the address space. That is released once no query uses the file.
type mapping struct {
	file   *vocabulary.File
	pieces []*piece
}

func mapPieces(pieces []*piece, sizeBytes int64) (*mapping, error) {
	data, err := unix.Mmap(-1, 0, int(sizeBytes), unix.PROT_NONE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, err
	}
	var sums []uint32
	for i := 0; i < len(pieces) && err == nil; i++ {
		sums = append(sums, pieces[i].sums.OfPages...)
		err = pieces[i].mapAt(data[i*schema.PieceBytes : min(len(data), (i+1)*schema.PieceBytes)])
	}
	m := &mapping{pieces: pieces}
	if err == nil {
		if m.file, err = vocabulary.Open(data, sums); errors.Is(err, vocabulary.ErrUnavailable) {
			m.doubtPieces()
		} else if err != nil {
			err = fmt.Errorf("%w: %w", ErrInvalid, err)
		}
	}
	release := func(data []byte) { _ = unix.Munmap(data) } // which fails only for addresses that were never mapped
	if err != nil {
		release(data)
		return nil, err
	}
	runtime.AddCleanup(m.file, release, data)
	return m, nil
}

func (p *piece) mapAt(place []byte) error {
	if p.info.Size() != int64(len(place)) {
		return fmt.Errorf("%w: a piece has the wrong size", ErrInvalid)
	}
	file, err := os.Open(p.path)
	if err != nil {
		return err
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil || !p.is(info) {
		return errDamaged
	}
	_, err = unix.MmapPtr(int(file.Fd()), 0, unsafe.Pointer(&place[0]), uintptr(len(place)), unix.PROT_READ, unix.MAP_SHARED|unix.MAP_FIXED)
	return err
}

// isSound reports whether each file is as it was when it matched its name.
func (m *mapping) isSound() bool {
	return !m.file.HasFaulted() && !slices.ContainsFunc(m.pieces, func(p *piece) bool { return !p.isUnchanged() })
}

// doubtPieces has each read again before it is used.
func (m *mapping) doubtPieces() {
	for _, p := range m.pieces {
		p.doubted.Store(true)
	}
}
