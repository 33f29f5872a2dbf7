// Package athena reads the three tables of OMOP's vocabulary, as OHDSI's Athena gives them or as a database exports them.
package athena

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"sync"

	"ration/internal/vocabulary"
)

// Build writes a vocabulary's file from a file or a folder for each table. A table whose path is empty has no rows.
// It returns the number of each table's rows, and the columns that some file lacks, as TABLE.COLUMN.
func Build(ctx context.Context, to io.Writer, paths [3]string) (counts [3]int, lacked []string, _ error) {
	counts, err := vocabulary.Write(to, func(t vocabulary.Table) ([]*vocabulary.Rows, error) {
		if paths[t] == "" {
			return nil, nil
		}
		parts, err := withFile(t, paths[t], func(file *source) ([]*vocabulary.Rows, error) {
			parts, err := file.read(ctx)
			if err == nil {
				lacked = append(lacked, file.lackedColumns()...)
			}
			return parts, err
		})
		if err != nil {
			return nil, fmt.Errorf("%s: %w", paths[t], err)
		}
		return parts, nil
	})
	if err == nil && counts[vocabulary.Concept] == 0 {
		err = errors.New(paths[vocabulary.Concept] + " has no concept")
	}
	return counts, lacked, err
}

// Domains returns the domain_id of each concept in a file or a folder whose ID is a key of wanted.
func Domains(ctx context.Context, path string, wanted map[uint32]string) (map[uint32]string, error) {
	const domainColumn = 2
	return withFile(vocabulary.Concept, path, func(file *source) (map[uint32]string, error) {
		var mutex sync.Mutex
		domains := map[uint32]string{}
		return domains, file.each(ctx, func() func([][]byte) error {
			return func(values [][]byte) error {
				id, err := strconv.ParseUint(string(values[0]), 10, 32)
				if _, isWanted := wanted[uint32(id)]; isWanted && err == nil {
					mutex.Lock()
					domains[uint32(id)] = string(values[domainColumn])
					mutex.Unlock()
				}
				return nil
			}
		})
	})
}

func (s *source) read(ctx context.Context) (parts []*vocabulary.Rows, err error) {
	err = s.each(ctx, func() func([][]byte) error {
		parts = append(parts, vocabulary.NewRows(s.of))
		return parts[len(parts)-1].Add
	})
	return parts, err
}

// lackedColumns is for after each.
func (s *source) lackedColumns() (names []string) {
	for position, column := range s.of.Columns() {
		if s.lacks.Load()>>position&1 != 0 {
			names = append(names, s.of.String()+"."+column.Name)
		}
	}
	return names
}
