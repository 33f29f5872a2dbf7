package bucket

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
	"sync/atomic"
)

// marks are what the record has of one patient in one run.
type marks struct {
	// kept has the days on which the patient ever had a row, in any table.
	kept dayMask
	// doubted has the days on which they may have had one, before every copy of the day was lost.
	doubted dayMask
}

// keptDays is the record of one run. It is immutable.
type keptDays struct {
	kept, doubted maskTable
	everybody     dayMask // days that are doubted for all patients
}

func (k *keptDays) of(number uint32) marks {
	return marks{k.kept.of(number), k.doubted.of(number) | k.everybody}
}

// A keptRun is the record of one run, in a file or in memory or both.
type keptRun struct {
	file stored
	days atomic.Pointer[keptDays]
}

func newKeptRun(days *keptDays, file stored) *keptRun {
	run := &keptRun{file: file}
	run.days.Store(days)
	return run
}

// keptDaysFormat holds the mask of everybody, and then two tables: kept and doubted. A table is
// its number of pages, and for each page its bits and then its masks.
const keptDaysFormat = 1

func (k *keptDays) encode() []byte {
	return k.doubted.appendTo(k.kept.appendTo(appendUint32s(nil, keptDaysFormat, uint32(k.everybody))))
}

// read returns the record, and keeps it in memory. That of a nil keptRun is empty.
func (k *keptRun) read(files Files) (*keptDays, error) {
	if k == nil {
		return &keptDays{}, nil
	}
	if days := k.days.Load(); days != nil {
		return days, nil
	}
	data, err := files.Read(k.file.name)
	if err != nil {
		return nil, err
	}
	d, err := newDecoder("a record of kept days", data, keptDaysFormat)
	if err != nil {
		return nil, err
	}
	days := &keptDays{everybody: dayMask(d.uint32()), kept: decodeMaskTable(d), doubted: decodeMaskTable(d)}
	if err := d.finish(); err != nil {
		return nil, err
	}
	k.days.Store(days)
	return days, nil
}

// leaveMemory is for a record that a later one has replaced. If it has a file, the next read goes to that.
func (k *keptRun) leaveMemory() {
	if k != nil && k.file.exists() {
		k.days.Store(nil)
	}
}

// A maskTable gives each patient's number a mask, which is 0 for most. It is immutable,
// and a changed table shares its other pages with this one. A page of zeros is nil.
type maskTable []*maskPage

const (
	pageWords   = 8
	pageNumbers = 64 * pageWords
)

type maskPage struct {
	present [pageWords]uint64 // a bit for each number whose mask isn't 0
	before  [pageWords]uint16 // the bits that are set in earlier words
	masks   []dayMask         // a zero, and then one for each bit that is set
}

type numberedMask struct {
	number uint32
	mask   dayMask
}

// of doesn't branch on whether the patient came, which nothing could predict.
func (t maskTable) of(number uint32) dayMask {
	if int(number/pageNumbers) >= len(t) || t[number/pageNumbers] == nil {
		return 0
	}
	index, isOwn := t[number/pageNumbers].indexOf(number)
	return t[number/pageNumbers].masks[index] & isOwn
}

// with returns the table with more days. They are in order of number.
func (t maskTable) with(added []numberedMask) maskTable {
	if len(added) == 0 {
		return t
	}
	next := make(maskTable, max(len(t), int(added[len(added)-1].number/pageNumbers)+1))
	copy(next, t)
	for len(added) > 0 {
		index, count := added[0].number/pageNumbers, 1
		for count < len(added) && added[count].number/pageNumbers == index {
			count++
		}
		next[index], added = cmp.Or(next[index], emptyPage).with(added[:count]), added[count:]
	}
	return next
}

var emptyPage = &maskPage{masks: []dayMask{0}}

// with is maskTable.with for one page. It copies the masks between the added ones in whole stretches.
func (p *maskPage) with(added []numberedMask) *maskPage {
	next := &maskPage{present: p.present}
	for _, one := range added {
		next.present[one.number/64%pageWords] |= 1 << (one.number % 64)
	}
	next.makeMasks()
	copied, filled := 0, 0 // the last masks of each page that are done
	for _, one := range added {
		if upTo, _ := p.indexOf(one.number); upTo > copied {
			copy(next.masks[filled+1:], p.masks[copied+1:upTo+1])
			copied = upTo
		}
		filled, _ = next.indexOf(one.number)
		next.masks[filled] |= one.mask
	}
	copy(next.masks[filled+1:], p.masks[copied+1:])
	return next
}

// indexOf returns the index of the last mask up to a number. isOwn has all bits set if that is the number's own, and otherwise none.
func (p *maskPage) indexOf(number uint32) (index int, isOwn dayMask) {
	upTo := p.present[number/64%pageWords] << (^number % 64)
	return int(p.before[number/64%pageWords]) + bits.OnesCount64(upTo), dayMask(int64(upTo) >> 63)
}

// makeMasks makes room for the masks, once present is set.
func (p *maskPage) makeMasks() {
	count := 0
	for i, word := range p.present {
		p.before[i], count = uint16(count), count+bits.OnesCount64(word)
	}
	p.masks = make([]dayMask, 1+count)
}

// places yields the index of each mask, and its number within the page.
func (p *maskPage) places() iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		index := 1
		for i, word := range p.present {
			for ; word != 0; word &= word - 1 {
				if !yield(index, 64*i+bits.TrailingZeros64(word)) {
					return
				}
				index++
			}
		}
	}
}

// list returns the masks that are not 0, in order of number.
func (t maskTable) list() (masks []numberedMask) {
	for index, page := range t {
		if page == nil {
			continue
		}
		for i, place := range page.places() {
			masks = append(masks, numberedMask{uint32(index*pageNumbers + place), page.masks[i]})
		}
	}
	return masks
}

func (t maskTable) appendTo(data []byte) []byte {
	data = appendUint32s(data, uint32(len(t)))
	for _, page := range t {
		page = cmp.Or(page, emptyPage)
		data = appendUint64s(slices.Grow(data, 8*pageWords+4*len(page.masks)), page.present[:]...)
		for _, mask := range page.masks[1:] {
			data = appendUint32s(data, uint32(mask))
		}
	}
	return data
}

func decodeMaskTable(d *decoder) (t maskTable) {
	for pages := d.uint32(); pages > 0 && !d.failed; pages-- {
		page := new(maskPage)
		for i := range page.present {
			page.present[i] = d.uint64()
		}
		page.makeMasks()
		for i, data := 1, d.bytes(4*(len(page.masks)-1)); len(data) >= 4; i, data = i+1, data[4:] {
			page.masks[i] = dayMask(binary.LittleEndian.Uint32(data))
		}
		if len(page.masks) == 1 {
			page = nil
		}
		t = append(t, page)
	}
	return t
}
