package pipeline

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"ration/internal/catalog"
	"ration/internal/ledger/client"
	"ration/internal/query/expr"
)

// datasetAsPlanned returns a stored job's dataset, under the schema that the job was planned under. Up to
// release 0.4.0, a job that ended uncharged forgot that, so it is taken to be the newest at the job's end.
func (pl *planner) datasetAsPlanned(ctx context.Context, stored *client.Job) (*catalog.Dataset, error) {
	revision := stored.Revision()
	if stored.Plan == nil {
		revision = stored.CatalogVersion
	}
	if err := pl.awaitCatalog(ctx, revision); err != nil {
		return nil, known(err)
	}
	dataset, err := pl.datasetOf(ctx, &stored.Request)
	if err != nil {
		return nil, err
	}
	return dataset.Under(dataset.RevisionAsOf(revision)), nil
}

// fingerprint is the same for requests that ask a dataset the same question, under whichever revisions.
func (r resolved) fingerprint() []byte {
	if searches := r.searches(); len(searches) > 0 {
		return searches[0].Fingerprints[0]
	}
	return r.Fingerprint[:]
}

// filedUnder returns the fingerprints that this release and earlier ones give the request, this release's first.
func (r resolved) filedUnder() (fingerprints [][]byte) {
	searches := r.searches()
	if len(searches) == 0 {
		return [][]byte{r.Fingerprint[:]}
	}
	for ofRelease := range slices.Chunk(searches[0].Fingerprints, len(r.Searches[0].Fingerprints)) {
		fingerprints = append(fingerprints, ofRelease[0])
	}
	return fingerprints
}

// searches returns the plan's searches for an answer to reuse. An update can change what the same words
// ask, so the fingerprints cover each update to something that it reads. Other questions stay free.
func (r resolved) searches() []client.Search {
	updates := [][]byte{nil}
	if r.dataset.Revision > 0 {
		// Earlier releases also covered whatever the SQL seemed to name, and their answers are filed so.
		updates = slices.CompactFunc([][]byte{r.updates(nil), r.updates(namedIn050(r.asked.SQL)), r.updates(namedIn040(r.asked.SQL))}, bytes.Equal)
	}
	searches := make([]client.Search, len(r.Searches))
	for i, search := range r.Searches {
		searches[i].Limits = search.Limits
		for _, described := range updates {
			for _, fingerprint := range search.Fingerprints {
				searches[i].Fingerprints = append(searches[i].Fingerprints, revised(fingerprint, described))
			}
		}
	}
	return searches
}

func revised(fingerprint, updates []byte) []byte {
	if updates == nil {
		return fingerprint
	}
	sum := sha256.Sum256(slices.Concat(updates, fingerprint))
	return sum[:]
}

// A nameTest reports whether a query seems to name a table's column, or a lookup if the table is empty.
type nameTest func(table, name string) bool

func namedIn050(sql string) nameTest {
	sql = strings.ToLower(sql)
	return func(table, name string) bool { return (table == "" || hasWord(sql, table)) && hasWord(sql, name) }
}

func namedIn040(sql string) nameTest {
	sql = strings.ToLower(sql)
	return func(_, name string) bool { return strings.Contains(sql, name) }
}

// hasWord reports whether a name occurs in some SQL other than within a longer one. Both are in lower case.
func hasWord(sql, name string) bool {
	isLetter := func(c byte) bool { return c == '_' || 'a' <= c && c <= 'z' }
	for start := 0; start < len(sql); start++ {
		at := strings.Index(sql[start:], name)
		if at < 0 {
			break
		}
		start += at
		rest := sql[start+len(name):]
		if (start == 0 || !isLetter(sql[start-1])) && (rest == "" || !isLetter(rest[0]) && (rest[0] < '0' || rest[0] > '9')) {
			return true
		}
	}
	return false
}

// updates describes the columns and lookups that the plan reads, or that pass a test, and that are not as they
// were created. It returns nil if there are none.
func (r resolved) updates(isNamed nameTest) (updates []byte) {
	created := r.dataset.SchemaAt(0)
	for _, table := range r.dataset.Schema.Tables {
		for position := range table.Columns {
			now, number := &table.Columns[position], table.ColumnNumber(position)
			if !r.ReadsColumn(table, position) && (isNamed == nil || !isNamed(table.Name, now.Name)) {
				continue
			}
			if _, was := created.ColumnByNumber(number); was == nil || was.Groups() != now.Groups() {
				updates = binary.AppendUvarint(binary.AppendUvarint(updates, uint64(number)), uint64(now.Groups()))
			}
		}
	}
	for _, lookup := range r.dataset.Schema.Lookups {
		if isNamed == nil && !r.ReadsLookup(lookup.Name) || isNamed != nil && !isNamed("", lookup.Name) {
			continue
		}
		if was, digest := created.Lookup(lookup.Name), lookup.Digest(); was == nil || was.Digest() != digest {
			updates = append(updates, digest[:]...)
		}
	}
	return updates
}

// laterValuesNotes warns of each column in the SQL that gained values between a job's submission and the loads that it pins.
// Only release 0.4.0 charged a job that could miss such rows, and its answer must keep its bytes.
func laterValuesNotes(pinned *catalog.Dataset, draw *client.Draw) (notes []string) {
	loaded := pinned.SchemaAsOf(draw.Data.Version)
	if loaded == pinned.Schema || draw.Request.Sampler > expr.Sampler040 {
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
