package slabstore

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/admission"
	"ration/internal/lanes/circuit"
	"ration/internal/store/scanning"
)

// stepBytes are encrypted or checked between two chances to pause.
const stepBytes = 64 << 10

var (
	errDamaged = errors.New("a file of slabs is damaged")
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// A file has all columns of a set, under AES in counter mode. Its key is only in this process's memory, and it has no name.
// So its bytes tell a disk nothing, it is unreadable once its set is gone, and it needs no format.
type file struct {
	opened vfs.File
	cipher cipher.Block
}

func (s *Store) newFile(sizeBytes int64) (*file, error) {
	if err := s.config.CheckRoom(int(sizeBytes)); err != nil {
		return nil, err
	}
	// A crash before the name is removed leaves an empty file, which the segments' store deletes by its suffix.
	disk := s.config.Disk
	path := disk.PathJoin(s.config.Dir, rand.Text()+".slabs.unfinished")
	opened, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := disk.Remove(path); err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	var key [32]byte
	_, _ = rand.Read(key[:]) // it never fails
	block, err := aes.NewCipher(key[:])
	return &file{opened, block}, err
}

// close may take long, since the system then frees the file's blocks.
func (f *file) close() { go f.opened.Close() }

// A stretch is one slab's plane of one column, in some memory.
type stretch struct {
	column *column
	slab   int
	bytes  []byte
}

func (p stretch) offset() int64 {
	return p.column.offset + int64(p.column.starts[p.slab])*circuit.VectorBytes
}

// keep copies the stretch to its column's memory, if that has any. It may stop if proceed fails.
func (p stretch) keep(proceed func() bool) {
	if p.column.release == nil {
		return
	}
	to := asBytes(p.column.vectors[p.column.starts[p.slab]:])
	for at := 0; at < len(p.bytes) && proceed(); at += stepBytes {
		copy(to[at:], p.bytes[at:min(at+stepBytes, len(p.bytes))])
	}
}

// crypt encrypts or decrypts in place, and returns the checksum of the encrypted bytes. That is wrong if proceed has failed.
func (f *file) crypt(p stretch, isEncrypted bool, proceed func() bool) (sum uint32) {
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(p.offset()/aes.BlockSize))
	stream := cipher.NewCTR(f.cipher, counter[:])
	for step := range slices.Chunk(p.bytes, stepBytes) {
		if isEncrypted {
			sum = crc32.Update(sum, castagnoli, step)
		}
		if stream.XORKeyStream(step, step); !isEncrypted {
			sum = crc32.Update(sum, castagnoli, step)
		}
		if !proceed() {
			break
		}
	}
	return sum
}

// A piece is one read or write of some stretches, which its address names.
type piece struct{ stretches []stretch }

// write stores stretches that are encrypted. It fails if the disk hangs.
func (s *Store) write(set *Set, stretches []stretch) error {
	_, err := s.reader.Read(&piece{stretches}, scanning.LastResortChecks, func(step func()) (*struct{}, error) {
		for _, p := range stretches {
			step()
			if _, err := set.file.opened.WriteAt(p.bytes, p.offset()); err != nil {
				return nil, err
			}
		}
		return nil, nil
	})
	return err
}

// read fills some stretches from a set's file. If it fails, the set is dropped, and a read that hangs may still write to their memory.
func (s *Store) read(set *Set, stretches []stretch, proceed func() bool) error {
	_, err := s.reader.Read(&piece{stretches}, scanning.LastResortChecks, func(step func()) (*struct{}, error) {
		for _, p := range stretches {
			if err := scanning.ReadInSteps(io.NewSectionReader(set.file.opened, p.offset(), int64(len(p.bytes))), p.bytes, step); err != nil {
				return nil, err
			}
		}
		return nil, nil
	})
	for i := 0; i < len(stretches) && err == nil; i++ {
		p := stretches[i]
		if sum := set.file.crypt(p, true, proceed); !proceed() {
			return circuit.ErrStopped
		} else if sum != p.column.sums[p.slab] {
			err = errDamaged
		}
	}
	if err == nil {
		return nil
	}
	s.config.Logger.Warn("a file of slabs is unreadable, and will be built again", "dataset", set.state.Dataset, "error", err)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.drop(set)
	return errors.Join(ErrUnusable, err)
}

// readColumn reads through a buffer on the heap, since a read that hangs must not write to memory that has been given back.
func (s *Store) readColumn(set *Set, c *column, vectors []circuit.Vector) error {
	turn := s.config.Admission.Cores.Turn(s.ctx)
	defer turn.End()
	var paused time.Time
	proceed := func() bool {
		if time.Since(paused) > admission.Quantum && turn.Yield(time.Second) == nil {
			paused = time.Now()
		}
		return s.ctx.Err() == nil
	}
	buffer := make([]circuit.Vector, c.length(0)) // the tallest
	for slab := range set.heights {
		turn.End()
		paused = time.Time{}
		if err := s.read(set, []stretch{{c, slab, asBytes(buffer[:c.length(slab)])}}, proceed); err != nil {
			return err
		}
		copy(vectors[c.starts[slab]:], buffer[:c.length(slab)])
	}
	return nil
}
