package archive

import (
	"iter"

	"github.com/minio/minlz"
)

// OpenPage returns the number of the page that takes new items. It has the last item added, unless Savepoint has come since.
func (a *Archive) OpenPage() uint64 { return a.pages }

// Items yields the keys and values of a page, up to OpenPage. They last until the next Add.
func (a *Archive) Items(number uint64) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for rest := a.readPage(number); len(rest) > 0; {
			var key, value []byte
			key, rest = cut(rest)
			value, rest = cut(rest)
			if !yield(key, value) {
				return
			}
		}
	}
}

func (a *Archive) readPage(number uint64) []byte {
	if number == a.pages {
		return a.page
	}
	if a.lastRead != nil && a.lastReadNumber == number {
		return a.lastRead
	}
	page, err := minlz.Decode(nil, a.store.Get(a.pageKey(number)))
	if err != nil {
		panic("archive: " + err.Error()) // a checksum has covered it since it was written
	}
	a.lastRead, a.lastReadNumber = page, number
	return page
}
