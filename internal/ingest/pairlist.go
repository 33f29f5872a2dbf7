package ingest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/ingest/table"
	"ration/internal/schema"
)

// The columns of a file of pairs.
const (
	FromColumn = "from"
	IntoColumn = "into"
)

// A PairColumn has one of the two IDs of each pair in a file.
type PairColumn struct {
	Form   IDForm // that the dataset must keep
	hashes map[int64]uint64
	places map[int64]string // both by line
}

// ReadPairColumn reads a column of a file of pairs as ReadPatientList does. Each column is read by itself, since the two may be different sources' IDs.
func ReadPairColumn(ctx context.Context, path, name string, s *schema.Schema, hashKey []byte, options Options) (column PairColumn, err error) {
	column.hashes, column.places = map[int64]uint64{}, map[int64]string{}
	open := func(p *plan) (*layout, error) { return p.openListAt(path, name, nil, mayBeListedID) }
	column.Form, err = readList(ctx, s, hashKey, options, open, func(file *table.File, line int64, hash uint64) error {
		if len(column.hashes) == apitypes.MaxMergedPairs {
			return fmt.Errorf("the file has over %d pairs; split it", apitypes.MaxMergedPairs)
		}
		column.hashes[line], column.places[line] = hash, file.Where(line)
		return nil
	})
	return column, err
}

// mayBeListedID is false for a title of several words, and for Excel's note of the separator.
func mayBeListedID(values [][]byte) bool {
	return len(bytes.Fields(values[0])) == 1 && !bytes.HasPrefix(values[0], []byte("sep="))
}

// JoinPairs returns a file's pairs in its order, and where each one is.
func JoinPairs(from, into PairColumn) (pairs []apitypes.Pair, places []string, _ error) {
	lines := slices.Sorted(maps.Keys(from.hashes))
	if !slices.Equal(lines, slices.Sorted(maps.Keys(into.hashes))) {
		return nil, nil, errors.New("some row has only one of its two IDs, or the file changed while it was read")
	}
	for _, line := range lines {
		pairs, places = append(pairs, apitypes.Pair{From: from.hashes[line], Into: into.hashes[line]}), append(places, from.places[line])
	}
	return pairs, places, nil
}
