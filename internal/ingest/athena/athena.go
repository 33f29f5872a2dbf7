// Package athena reads the three tables of OMOP's vocabulary, as OHDSI's Athena gives them or as a database exports them.
package athena

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"sync"

	"ration/internal/ingest/table"
	"ration/internal/vocabulary"
)

// Build writes a vocabulary's file from a file or a folder for each table. A table whose path is empty has no rows.
// It returns the number of each table's rows.
func Build(ctx context.Context, to io.Writer, paths [3]string) (counts [3]int, _ error) {
	counts, err := vocabulary.Write(to, func(t vocabulary.Table) ([]*vocabulary.Rows, error) {
		if paths[t] == "" {
			return nil, nil
		}
		parts, err := read(ctx, t, paths[t])
		if err != nil {
			return nil, fmt.Errorf("%s: %w", paths[t], err)
		}
		return parts, nil
	})
	if err == nil && counts[vocabulary.Concept] == 0 {
		err = errors.New(paths[vocabulary.Concept] + " has no concept")
	}
	return counts, err
}

// Domains returns the domain_id of each concept in a file or a folder whose ID is a key of wanted.
func Domains(ctx context.Context, path string, wanted map[uint32]string) (map[uint32]string, error) {
	const domainColumn = 2
	file, err := open(vocabulary.Concept, path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var mutex sync.Mutex
	domains := map[uint32]string{}
	return domains, file.Scan(ctx, func() func(*table.Batch) error {
		return func(batch *table.Batch) error {
			for row, text := range batch.Columns[0] {
				id, err := strconv.ParseUint(string(text), 10, 32)
				if _, isWanted := wanted[uint32(id)]; isWanted && err == nil {
					mutex.Lock()
					domains[uint32(id)] = string(batch.Columns[domainColumn][row])
					mutex.Unlock()
				}
			}
			return nil
		}
	})
}

// open takes tabs for Athena's format, in which a quotation mark is an ordinary character.
func open(t vocabulary.Table, path string) (*table.File, error) {
	options := table.Options{Quoting: table.NoQuotes}
	for _, column := range t.Columns() {
		options.Wanted, options.Optional = append(options.Wanted, column.Name), append(options.Optional, column.Optional)
	}
	if file, err := table.Open(path, options); err == nil && file.HasTabs() {
		return file, nil
	} else if err == nil {
		file.Close()
	}
	options.Quoting, options.Multiline = "", true
	return table.Open(path, options)
}

func read(ctx context.Context, t vocabulary.Table, path string) (parts []*vocabulary.Rows, _ error) {
	file, err := open(t, path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	err = file.Scan(ctx, func() func(*table.Batch) error {
		rows, values := vocabulary.NewRows(t), make([][]byte, len(t.Columns()))
		parts = append(parts, rows)
		return func(batch *table.Batch) error {
			for i, line := range batch.Lines {
				for position, column := range batch.Columns {
					values[position] = column[i]
				}
				if err := rows.Add(values); err != nil {
					return fmt.Errorf("%s: %w", file.Where(line), err)
				}
			}
			return nil
		}
	})
	return parts, err
}
