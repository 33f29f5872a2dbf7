package ingest

import (
	"context"
	"fmt"
	"path/filepath"
	"strconv"

	"ration/internal/ingest/athena"
)

// heldConcepts has the rows with each ID that a column holds, other than 0.
type heldConcepts map[uint32]*affected

// mostHeldConcepts is far more than any small domain has. A column with more gets none.
const mostHeldConcepts = 50_000

func conceptsIn(texts [][]byte, patients []uint64) heldConcepts {
	byText := map[string]*affected{}
	for row, text := range texts {
		rows := byText[string(text)]
		if rows == nil {
			rows = &affected{}
			byText[string(text)] = rows
		}
		rows.add(1, patients[row])
	}
	held := heldConcepts{}
	for text, rows := range byText {
		if id, err := strconv.ParseUint(string(plainSpelling([]byte(text))), 10, 32); err == nil && id != 0 {
			held.merge(heldConcepts{uint32(id): rows})
		}
	}
	return held
}

func (h heldConcepts) merge(other heldConcepts) {
	for id, rows := range other {
		if h[id] != nil {
			h[id].add(rows.rows, rows.patients...)
		} else if len(h) <= mostHeldConcepts {
			h[id] = rows
		}
	}
}

// checkDomains takes its domain from each column in which more than a few patients have a concept of another, since GROUP BY would count those as NULL.
// With no table of concepts, no column has one.
func checkDomains(ctx context.Context, tables []*survey, folder, concepts string, note func(string)) (err error) {
	domains := map[uint32]string{}
	for _, s := range tables {
		for _, c := range s.columns {
			for id := range c.held {
				domains[id] = ""
			}
		}
	}
	if concepts != "" && len(domains) > 0 {
		if domains, err = athena.Domains(ctx, filepath.Join(folder, concepts), domains); err != nil {
			return err
		}
	}
	for _, s := range tables {
		for _, c := range s.columns {
			var strays affected
			for id, rows := range c.held {
				if domains[id] != "" && domains[id] != c.domain {
					strays.add(rows.rows, rows.patients...)
				}
			}
			if concepts == "" || !strays.isFew() || len(c.held) > mostHeldConcepts {
				c.domain = ""
			} else if strays.rows > 0 {
				note(fmt.Sprintf("%s.%s has %d rows whose concept is not of the domain %s, and GROUP BY counts those as NULL", s.Name, c.Name, strays.rows, c.domain))
			}
		}
	}
	return nil
}
