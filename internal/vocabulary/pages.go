package vocabulary

import (
	"hash/crc32"
	"sync/atomic"
)

// A mapped page can come from the disk again at any time, so one check of the file's hash does not last.
// Each use of the file therefore tests the pages that it reads, against sums that were taken during that check.

const pageBytes = 4 << 10

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func pagesIn(bytes int) int { return (bytes + pageBytes - 1) / pageBytes }

// Sums takes the checksum of each page of what is written to it.
type Sums struct {
	OfPages []uint32
	written int
}

func (s *Sums) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		if s.written%pageBytes == 0 {
			s.OfPages = append(s.OfPages, 0)
		}
		last, length := &s.OfPages[len(s.OfPages)-1], min(len(rest), pageBytes-s.written%pageBytes)
		*last, rest, s.written = crc32.Update(*last, castagnoli, rest[:length]), rest[length:], s.written+length
	}
	return len(data), nil
}

type pages struct {
	data []byte
	sums []uint32
	// uses counts those that have begun. A page is sound for all of them if testedAt has that number for it.
	uses     atomic.Uint64
	testedAt []atomic.Uint64
}

func newPages(data []byte, sums []uint32) *pages {
	return &pages{data: data, sums: sums, testedAt: make([]atomic.Uint64, len(sums))}
}

// doubt has each page tested again before it is next read.
func (p *pages) doubt() { p.uses.Add(1) }

// damagedPage is the panic that File.Use catches.
type damagedPage struct{}

func (p *pages) test(page int, uses uint64) {
	if crc32.Checksum(p.data[page*pageBytes:min(len(p.data), (page+1)*pageBytes)], castagnoli) != p.sums[page] {
		panic(damagedPage{})
	}
	p.testedAt[page].Store(uses)
}

// A section is a stretch of the file. read is the only way to its bytes.
type section struct {
	pages         *pages
	start, length int
}

func (s section) read(start, end int) []byte {
	p, uses := s.pages, s.pages.uses.Load()
	read := p.data[s.start : s.start+s.length : s.start+s.length][start:end]
	for page := uint(s.start+start) / pageBytes; page*pageBytes < uint(s.start+end); page++ {
		if p.testedAt[page].Load() != uses {
			p.test(int(page), uses)
		}
	}
	return read
}
