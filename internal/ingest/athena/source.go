package athena

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"ration/internal/ingest/table"
	"ration/internal/vocabulary"
)

// A source is the open file of one of the vocabulary's tables.
type source struct {
	*table.File
	of vocabulary.Table
	// isAthenas says that it is read as Athena writes it: with tabs, and the quotation mark as an ordinary character.
	isAthenas bool
	lacks     atomic.Uint32 // has a bit for each column that some rows came without
}

// errQuoted means that a file has quotation marks where Athena's never do, which is anywhere but in a name or a code.
var errQuoted = errors.New("the file is quoted")

// withFile calls use with a table's file, and again if that turns out to be quoted.
func withFile[T any](t vocabulary.Table, path string, use func(*source) (T, error)) (result T, err error) {
	options := table.Options{Quoting: table.NoQuotes}
	for _, column := range t.Columns() {
		options.Wanted, options.Optional = append(options.Wanted, column.Name), append(options.Optional, column.Optional)
	}
	if file, err := table.Open(path, options); err == nil {
		defer file.Close()
		if file.HasTabs() && !slices.ContainsFunc(file.Header, func(name string) bool { return strings.HasPrefix(name, `"`) }) {
			if result, err = use(&source{File: file, of: t, isAthenas: true}); !errors.Is(err, errQuoted) {
				return result, err
			}
		}
	}
	options.Quoting, options.Multiline = "", true
	file, err := table.Open(path, options)
	if err != nil {
		return result, err
	}
	defer file.Close()
	return use(&source{File: file, of: t})
}

// each gives the rows to some workers, each of which it gets from newWorker. NULL is the empty text.
func (s *source) each(ctx context.Context, newWorker func() func(values [][]byte) error) error {
	columns := s.of.Columns()
	return s.Scan(ctx, func() func(*table.Batch) error {
		take, values := newWorker(), make([][]byte, len(columns))
		return func(batch *table.Batch) error {
			for position, kind := range batch.Kinds {
				if kind == table.Absent && len(batch.Lines) > 0 {
					s.lacks.Or(1 << position)
				}
			}
			for i, line := range batch.Lines {
				for position, column := range batch.Columns {
					value, isFreeText := column[i], position >= s.of.IDs() && !s.of.IsTrait(position)
					if s.isAthenas && !isFreeText && bytes.HasPrefix(value, []byte(`"`)) {
						return errQuoted
					}
					if values[position] = value; table.IsMissing(value) && columns[position].MayBeNull() {
						values[position] = nil
					}
				}
				if err := take(values); err != nil {
					return fmt.Errorf("%s: %w", s.Where(line), err)
				}
			}
			return nil
		}
	})
}
