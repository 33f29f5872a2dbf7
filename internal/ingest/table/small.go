package table

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
)

// ReadAll returns the wanted columns of a small table, in the order of its rows, and their kinds.
func ReadAll(path string, options Options, mostBytes int) (_ []Row, kinds []Kind, _ error) {
	file, err := Open(path, options)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	var mutex sync.Mutex
	rows, size := []Row{}, 0
	add := func(batch *Batch) error {
		mutex.Lock()
		defer mutex.Unlock()
		kinds = slices.Clone(batch.Kinds)
		for i, line := range batch.Lines {
			row := Row{Line: line}
			for _, values := range batch.Columns {
				row.Fields, size = append(row.Fields, string(values[i])), size+len(values[i])+1
			}
			rows = append(rows, row)
		}
		if size > mostBytes {
			return fmt.Errorf("these columns take over %d MiB; leave out some columns or rows", mostBytes>>20)
		}
		return nil
	}
	if err := file.Scan(context.Background(), func() func(*Batch) error { return add }); err != nil {
		return nil, nil, err
	}
	slices.SortFunc(rows, func(a, b Row) int { return cmp.Compare(a.Line, b.Line) })
	return rows, kinds, nil
}
