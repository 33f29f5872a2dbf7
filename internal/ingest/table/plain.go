package table

import (
	"bytes"
	"cmp"
	"context"
	"encoding/csv"
	"fmt"
	"slices"
	"sync"
)

// PlainCSV returns some columns of a small table as CSV in its plainest form, with their names as the header.
func PlainCSV(path string, columns []string, mostBytes int) ([]byte, error) {
	file, err := Open(path, Options{Wanted: columns})
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var mutex sync.Mutex
	rows, size := []Row{{Fields: columns}}, 0
	add := func(batch *Batch) error {
		mutex.Lock()
		defer mutex.Unlock()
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
		return nil, err
	}
	slices.SortFunc(rows, func(a, b Row) int { return cmp.Compare(a.Line, b.Line) })
	records := make([][]string, len(rows))
	for i, row := range rows {
		records[i] = row.Fields
	}
	var text bytes.Buffer
	err = csv.NewWriter(&text).WriteAll(records)
	return text.Bytes(), err
}
