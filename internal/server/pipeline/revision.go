package pipeline

import (
	"crypto/sha256"
	"encoding/binary"
	"strings"

	"ration/internal/catalog"
	"ration/internal/ledger/client"
	"ration/internal/query"
)

// nameOf returns what a job stores of its plan: the plan's hash, and then the schema's revision unless that is 0.
func nameOf(plan *query.Plan, dataset *catalog.Dataset) []byte {
	hash := plan.Hash()
	if dataset.Revision == 0 {
		return hash[:]
	}
	return binary.AppendUvarint(hash[:], dataset.Revision)
}

// searchesOf returns the plan's searches for an answer to reuse. An update can change what the same words
// ask, so the fingerprints cover each update to something that the SQL names. Other questions stay free.
func searchesOf(plan *query.Plan, dataset *catalog.Dataset, sql string) []client.Search {
	updates := updatesNamedIn(sql, dataset)
	searches := make([]client.Search, len(plan.Searches))
	for i, search := range plan.Searches {
		if searches[i] = client.Search(search); updates == nil {
			continue
		}
		searches[i].Fingerprints = nil
		for _, fingerprint := range search.Fingerprints {
			revised := sha256.Sum256(append(updates, fingerprint...))
			searches[i].Fingerprints = append(searches[i].Fingerprints, revised[:])
		}
	}
	return searches
}

// updatesNamedIn describes the columns and lookups whose names occur in the SQL, and that are not as they were
// created. It returns nil if there are none. A name that occurs by chance can only cost a reuse.
func updatesNamedIn(sql string, dataset *catalog.Dataset) (updates []byte) {
	if dataset.Revision == 0 {
		return nil
	}
	sql = strings.ToLower(sql)
	created := dataset.SchemaAt(0)
	for _, table := range dataset.Schema.Tables {
		for position := range table.Columns {
			now, number := &table.Columns[position], table.ColumnNumber(position)
			if !strings.Contains(sql, now.Name) {
				continue
			}
			if _, was := created.ColumnByNumber(number); was == nil || was.Groups() != now.Groups() {
				updates = binary.AppendUvarint(binary.AppendUvarint(updates, uint64(number)), uint64(now.Groups()))
			}
		}
	}
	for _, lookup := range dataset.Schema.Lookups {
		if was, digest := created.Lookup(lookup.Name), lookup.Digest(); (was == nil || was.Digest() != digest) && strings.Contains(sql, lookup.Name) {
			updates = append(updates, digest[:]...)
		}
	}
	return updates
}

// laterValuesNotes warns of each column in the SQL that gained values between a job's submission and the loads that it pins.
func laterValuesNotes(pinned *catalog.Dataset, draw *client.Draw) (notes []string) {
	loaded := pinned.SchemaAsOf(draw.Data.Version)
	if loaded == pinned.Schema {
		return nil
	}
	request, _, _ := chargeOf(&draw.Request) // it has been planned
	sql := strings.ToLower(request.SQL)
	for _, table := range pinned.Schema.Tables {
		for position, planned := range table.Columns {
			_, later := loaded.ColumnByNumber(table.ColumnNumber(position))
			if later != nil && later.Size() > planned.Size() && strings.Contains(sql, planned.Name) {
				notes = append(notes, "Values were added to "+pinned.Schema.NameOf(table, &planned)+" after this job was submitted. "+
					"Rows with those values passed no test of that column, are in no group of it, and may be missing from joins and subqueries. A new job would count them.")
			}
		}
	}
	return notes
}
