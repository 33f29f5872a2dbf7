package blockstore

import (
	"cmp"
	"fmt"
	"slices"

	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/store/blockstore/blockstorepb"
)

// key names a block. All copies under one key have the same bytes.
type key struct {
	dataset uint32
	day     day.Day
	load    uint64
}

func compareKeys(a, b key) int {
	return cmp.Or(cmp.Compare(a.dataset, b.dataset), cmp.Compare(a.day, b.day), cmp.Compare(a.load, b.load))
}

const fileNamePattern = "%d_%d_%016x.block"

func (k key) fileName() string { return fmt.Sprintf(fileNamePattern, k.dataset, k.day, k.load) }

func parseFileName(name string) (k key, ok bool) {
	_, err := fmt.Sscanf(name, fileNamePattern, &k.dataset, &k.day, &k.load)
	return k, err == nil && k.fileName() == name
}

// appendKeys appends a load's keys for some days, in order of day.
func appendKeys(keys []key, dataset uint32, load uint64, days day.Range) []key {
	keys = slices.Grow(keys, days.Len())
	for i := range days.Len() {
		keys = append(keys, key{dataset, days.First + day.Day(i), load})
	}
	return keys
}

// currentKeys returns the keys of a range's blocks as of a Dataset value.
func currentKeys(dataset *catalog.Dataset, days day.Range) ([]key, error) {
	spans, _, missing := dataset.Resolve(days)
	if missing != nil {
		return nil, fmt.Errorf("%s is not loaded", *missing)
	}
	keys := make([]key, 0, days.Len())
	for _, span := range spans {
		keys = appendKeys(keys, dataset.ID, span.Load.ID, span.Days)
	}
	return keys, nil
}

// encodeKeys keeps the order of the keys, which must be of one dataset.
func encodeKeys(keys []key) *blockstorepb.Keys {
	encoded := new(blockstorepb.Keys)
	var last *blockstorepb.Keys_Stretch
	for _, k := range keys {
		if last == nil || last.Load != k.load || last.FirstDay+int32(last.Days) != int32(k.day) {
			last = &blockstorepb.Keys_Stretch{Load: k.load, FirstDay: int32(k.day)}
			encoded.Dataset, encoded.Stretches = k.dataset, append(encoded.Stretches, last)
		}
		last.Days++
	}
	return encoded
}

func decodeKeys(encoded *blockstorepb.Keys) (keys []key) {
	for _, stretch := range encoded.GetStretches() {
		first := day.Day(stretch.FirstDay)
		keys = appendKeys(keys, encoded.Dataset, stretch.Load, day.Range{First: first, Last: first + day.Day(stretch.Days) - 1})
	}
	return keys
}

// without returns the keys that are not in removed, which must list some of
// them in the same order.
func without(keys, removed []key) []key {
	var rest []key
	for _, k := range keys {
		if len(removed) > 0 && removed[0] == k {
			removed = removed[1:]
		} else {
			rest = append(rest, k)
		}
	}
	return rest
}
