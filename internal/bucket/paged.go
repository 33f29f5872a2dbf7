package bucket

import (
	"encoding/binary"
	"math"
	"slices"
)

// A paged gives each patient's number a value. It is immutable, and a changed one shares its other pages with it. A nil page is all zeros.
type paged []*[valuesPerPage]uint32

const valuesPerPage = 128

func (p paged) of(number uint32) uint32 {
	if page := at(p, int(number/valuesPerPage)); page != nil {
		return page[number%valuesPerPage]
	}
	return 0
}

// len returns the first number from which all values are 0.
func (p paged) len() uint32 {
	end := uint32(len(p) * valuesPerPage)
	for end > 0 && p.of(end-1) == 0 {
		end--
	}
	return end
}

// A pagedEditor makes the next paged. It copies each page when it first changes it.
type pagedEditor struct {
	paged
	own RowSet // the pages that it has copied
}

func (p paged) edit() pagedEditor { return pagedEditor{paged: p} }

// at returns the place of a value that is about to change.
func (e *pagedEditor) at(number uint32) *uint32 {
	index := int(number / valuesPerPage)
	if !e.own.Has(index) {
		e.copyPage(index)
	}
	return &e.paged[index][number%valuesPerPage]
}

func (e *pagedEditor) copyPage(index int) {
	if e.own == nil {
		e.paged = slices.Clone(e.paged)
	}
	e.paged = append(e.paged, make(paged, max(0, index+1-len(e.paged)))...)
	page := new([valuesPerPage]uint32)
	if e.paged[index] != nil {
		*page = *e.paged[index]
	}
	e.paged[index] = page
	e.own.Add(index)
}

// changed yields each number that may have a new value, with that value.
func (e *pagedEditor) changed(yield func(number, value uint32) bool) {
	for index, page := range e.paged {
		for i := 0; i < valuesPerPage && e.own.Has(index); i++ {
			if !yield(uint32(index*valuesPerPage+i), page[i]) {
				return
			}
		}
	}
}

// paged reads a length, and so many varints.
func (d *decoder) paged() paged {
	var e pagedEditor
	for number := range d.uint32() {
		value, size := binary.Uvarint(d.rest)
		if !d.require(size > 0 && value <= math.MaxUint32) {
			break
		}
		*e.at(number), d.rest = uint32(value), d.rest[size:]
	}
	return e.paged
}
