package upload

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"net/http"
	"strings"

	"ration/internal/apitypes"
	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/schema"
)

// A ticket says what a load is to do. The client carries it as the load's ID, so any node can take any step.
type ticket struct {
	ticketHead
	Source string
}

// ticketHead is the part of a ticket that has a fixed size.
type ticketHead struct {
	Format   uint8
	Nonce    [8]byte
	Dataset  uint32
	Table    uint16
	Kind     bucket.Kind
	Days     day.Range
	Begun    uint64 // the catalog's version when the load began
	Revision uint64 // of the schema under which the rows are coded
	Resumes  uint64 // see catalog.Load
}

const ticketFormat = 3

var errUnknownLoad = apitypes.Errorf(http.StatusNotFound, apitypes.CodeUnknownLoad, "this is not the ID of a load of this dataset; begin one first")

func newTicket(view *catalog.View, dataset *catalog.Dataset, request apitypes.LoadRequest, revision uint64) (t ticket, err error) {
	table, err := FindTable(dataset.Schema, request.Table)
	switch {
	case err != nil:
		return t, err
	case table.IsUndated() && (request.From != nil || request.To != nil):
		return t, apitypes.Errorf(http.StatusBadRequest, "bad_range", "%s is a table of patients, whose rows have no day; leave out --from and --to", table.Name)
	case table.IsUndated():
		request.From, request.To = new(day.Undated), new(day.Undated)
	}
	switch {
	case request.From == nil || request.To == nil:
		return t, apitypes.Errorf(http.StatusBadRequest, "no_range", "give --from and --to: which days exist is public, so it can't come from the rows")
	case !request.SendsAllRows || request.IDRules < dataset.Schema.Unit.IDRules:
		return t, stop(apitypes.CodeOldLoader, "this loader is of an earlier release: use the ration command of this cluster's version")
	}
	t.ticketHead = ticketHead{Format: ticketFormat, Dataset: dataset.ID, Days: day.Range{First: *request.From, Last: *request.To}, Begun: view.Version, Revision: revision}
	t.Source = request.Source
	rand.Read(t.Nonce[:])
	t.Table = uint16(table.Position)
	if t.Kind, err = kindOf(request); err != nil {
		return t, err
	}
	if err := t.check(dataset); err != nil {
		return t, err
	}
	return t, cmp.Or(t.checkAhead(dataset), t.checkYears(view, dataset))
}

// FindTable returns the named table. A dataset of one table needs no name.
func FindTable(dataset *schema.Dataset, name string) (*schema.Schema, error) {
	if name == "" && len(dataset.Tables) == 1 {
		return dataset.Tables[0], nil
	}
	if name == "" { // scripts keep working when a dataset gains its second table
		name = dataset.Name
	}
	if table := dataset.Table(name); table != nil {
		return table, nil
	}
	var names []string
	for _, table := range dataset.Tables {
		names = append(names, table.Name)
	}
	return nil, apitypes.Errorf(http.StatusBadRequest, "unknown_table", "give --table with one of the tables of %s: %s", dataset.Name, strings.Join(names, ", "))
}

func kindOf(request apitypes.LoadRequest) (bucket.Kind, error) {
	switch {
	case request.Append && (request.Correct || request.Delete) || request.Correct && request.Delete:
		return 0, apitypes.Errorf(http.StatusBadRequest, "bad_request", "give at most one of --append, --correct and --delete")
	case request.OnlyUnnamed && request.Source != "":
		return 0, apitypes.Errorf(http.StatusBadRequest, "bad_request", "--only-unnamed is for a load that has no source")
	case request.Correct:
		return bucket.Correct, nil
	case request.Delete:
		return bucket.Delete, nil
	case request.Append && request.KeepRepeats:
		return bucket.AppendRepeats, nil
	case request.Append:
		return bucket.Append, nil
	case request.Source != "" || request.OnlyUnnamed:
		return bucket.Replace, nil
	}
	return bucket.ReplaceAll, nil
}

func (t ticket) String() string {
	encoded, _ := binary.Append(nil, binary.LittleEndian, t.ticketHead) // fails only for a type without a fixed size
	return base64.RawURLEncoding.EncodeToString(append(encoded, t.Source...))
}

func parseTicket(text string, dataset uint32) (t ticket, _ error) {
	encoded, textErr := base64.RawURLEncoding.DecodeString(text)
	headBytes, err := binary.Decode(encoded, binary.LittleEndian, &t.ticketHead)
	if textErr != nil || err != nil || t.Format != ticketFormat || t.Dataset != dataset || t.Begun == 0 {
		return t, errUnknownLoad
	}
	t.Source = string(encoded[headBytes:])
	return t, nil
}

// check refuses a ticket that the dataset can't take. One that passes does so at every later version too.
func (t ticket) check(dataset *catalog.Dataset) error {
	declared := dataset.SchemaAt(t.Revision)
	switch {
	case dataset.KeepsBlocks():
		return apitypes.Errorf(http.StatusServiceUnavailable, catalog.CodeUpgrading,
			`%s takes loads again once its rows have migrated: see "ration status"`, dataset.Schema.Name)
	case declared == nil || int(t.Table) >= len(declared.Tables) || t.Kind > bucket.ReplaceAll || t.Kind == bucket.ReplaceAll && t.Source != "":
		return errUnknownLoad
	case t.replacesOnlyUnnamed() && !t.table(dataset).HasSpans():
		return apitypes.Errorf(http.StatusBadRequest, "bad_request", "--only-unnamed is for a table of spans or months")
	case t.Kind.GoesByKey() && !t.table(dataset).HasKey():
		return apitypes.Errorf(http.StatusBadRequest, "no_key", "--correct and --delete find rows by their key, and the schema of %s declares none", t.table(dataset).Name)
	case t.table(dataset).IsUndated() && t.Days != day.UndatedRange:
		return errUnknownLoad
	case t.table(dataset).HasSpans() && !t.Days.First.IsNewYear() && !t.beginsRestOfRetiredYear(dataset):
		return apitypes.Errorf(http.StatusBadRequest, "bad_range", "%s keeps spans by the calendar year; give --from %s, "+
			"and also --append if the file lacks that year's earlier spans", t.table(dataset).Name, t.Days.First.NewYear(0))
	case t.Kind == bucket.Delete && dataset.MissingDay(int(t.Table), t.Days) != nil:
		return apitypes.Errorf(http.StatusBadRequest, "bad_range", "%s is not loaded, and --delete creates no day; check --from and --to", dataset.MissingDay(int(t.Table), t.Days))
	case t.Source != "":
		if err := catalog.CheckSourceName(t.Source); err != nil {
			return err
		}
	}
	if t.table(dataset).IsUndated() {
		return nil
	}
	return checkDays(t.Days)
}

// table returns the load's table as it was declared when the load began.
func (t ticket) table(dataset *catalog.Dataset) *schema.Schema {
	return dataset.SchemaAt(t.Revision).Tables[t.Table]
}

// replacesOnlyUnnamed reports whether the load treats the rows with no source as one source's.
func (t ticket) replacesOnlyUnnamed() bool { return t.Kind == bucket.Replace && t.Source == "" }

// loadID hashes the whole ticket, which therefore needs no signature: an altered ticket is another load, with no parcels yet.
func (t ticket) loadID() uint64 {
	sum := sha256.Sum256([]byte(t.String()))
	return binary.LittleEndian.Uint64(sum[:])
}

// named returns what the catalog and the store know a load by.
func (t ticket) named() catalog.Load { return catalog.Load{ID: t.loadID(), Days: t.Days} }

// firstID is the same for a load and all that resume it, of which only one is published.
func (t ticket) firstID() uint64 { return cmp.Or(t.Resumes, t.loadID()) }

var calendar = day.Range{First: day.Date(1000, 1, 1), Last: day.Date(9999, 12, 31)}

func checkDays(days day.Range) error {
	switch {
	case days.Len() == 0:
		return apitypes.Errorf(http.StatusBadRequest, "bad_range", "from (%s) is after to (%s); swap them", days.First, days.Last)
	case days.Intersect(calendar) != days:
		return apitypes.Errorf(http.StatusBadRequest, "bad_date", "load only days from %s", calendar)
	case days.Len() > apitypes.MaxLoadDays:
		return apitypes.Errorf(http.StatusBadRequest, "too_many_days", "%s is %d days, and a load takes at most %d; check the years", days, days.Len(), apitypes.MaxLoadDays)
	}
	return nil
}

// A day's budget unlocks by its distance from the newest day, and no day can be taken back. So a load
// may begin only so many days after both today and the newest day. A first one has no days to harm yet.
const mostDaysAhead, mostDaysAheadAtFirst = 31, 300

// checkAhead refuses a load that skips far into the future, or goes back to a retired day. checkFutureDay judges the rest of its days.
func (t ticket) checkAhead(dataset *catalog.Dataset) error {
	days, today := t.Days, t.table(dataset).Day.Today()
	latest := today + mostDaysAheadAtFirst
	if dataset.HasDays() {
		latest = max(today, dataset.Newest) + mostDaysAhead
	}
	if days.First > latest {
		return apitypes.Errorf(http.StatusBadRequest, apitypes.CodeFutureDay,
			"%s is %d days after today (%s); check the year, since a loaded day can't be taken back", days.First, int(days.First-today), today)
	}
	return dataset.CheckNotRetired(days)
}
