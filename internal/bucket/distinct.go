package bucket

import (
	"cmp"
	"math/bits"
	"slices"

	"ration/internal/day"
	"ration/internal/segment"
)

// A keyCopy stands for one of a load's rows. The copies of one span, in its several years, have the same key and the same span.
type keyCopy struct {
	key, span uint64
	day       day.Day
}

// mostKeyCopies bounds the memory of a search for a key that is there twice, and not what it finds.
const mostKeyCopies = 1 << 22

// FindKeyTwice returns a key that two of a load's rows have, or 0. The load must list the parcels of all buckets.
// Keys are hashes too, so each bucket looks among those of its own range.
func (s *State) FindKeyTwice(load Load, files Files) (uint64, error) {
	if !load.Table.HasKey() || load.Kind.Withdraws() || load.Kind == Delete || load.follows(JoinsSources) {
		return 0, nil
	}
	c := newChooser(load, nil)
	for keys := s.hashes; ; keys = (Range{keys.Last + 1, s.hashes.Last}) {
		copies, err := c.listKeys(&keys, files)
		if key := keyTwice(copies); err != nil || key != 0 || keys.Last == s.hashes.Last {
			return key, err
		}
	}
}

// listKeys lists the load's rows whose keys are in a range. It shortens the range if those are too many.
func (c *chooser) listKeys(keys *Range, files Files) (copies []keyCopy, _ error) {
	list := func(sent DayRows) error {
		rows := &segment.Rows{Keys: sent.Keys, Values: sent.Codes}
		for position, key := range sent.Keys {
			if key != 0 && keys.Contains(key) {
				copies = append(copies, keyCopy{key, c.nameSpan(sent, row{rows: rows, position: int32(position)}), sent.Day})
			}
		}
		for len(copies) > mostKeyCopies && keys.First < keys.Last {
			keys.Last = keys.First + (keys.Last-keys.First)/2
			copies = slices.DeleteFunc(copies, func(one keyCopy) bool { return one.key > keys.Last })
		}
		return nil
	}
	for _, listed := range c.load.Parcels {
		p, err := readParcel(c.load.Table, listed.Name, files)
		if err == nil {
			p.skipsCodes = !c.load.Table.HasSpans()
			err = p.eachDay(c.load.Days, list)
		}
		if err != nil {
			return nil, err
		}
	}
	return copies, nil
}

// nameSpan returns what a row shares with its copies in other years, or 0 if it can have none.
func (c *chooser) nameSpan(sent DayRows, r row) uint64 {
	if c.spanColumns[0] == c.spanColumns[1] {
		return 0
	}
	return c.spanHash(sent.Patients[r.position], r) | 1
}

// withoutLoneKeys removes most of the rows whose keys no other has, which is far quicker than sorting them.
func withoutLoneKeys(copies []keyCopy) []keyCopy {
	mask := uint64(1)<<bits.Len(uint(len(copies)/4)) - 1 // of words, so that there are at least 16 bits for each row
	once, twice := make([]uint64, mask+1), make([]uint64, mask+1)
	for _, one := range copies {
		word, bit := one.key/64&mask, uint64(1)<<(one.key%64)
		twice[word] |= once[word] & bit
		once[word] |= bit
	}
	return slices.DeleteFunc(copies, func(one keyCopy) bool { return twice[one.key/64&mask]>>(one.key%64)&1 == 0 })
}

func keyTwice(copies []keyCopy) uint64 {
	copies = withoutLoneKeys(copies)
	slices.SortFunc(copies, func(a, b keyCopy) int { return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.day, b.day)) })
	for i := 1; i < len(copies); i++ {
		if a, b := copies[i-1], copies[i]; a.key == b.key && (a.span == 0 || a.span != b.span || a.day == b.day) {
			return a.key
		}
	}
	return 0
}
