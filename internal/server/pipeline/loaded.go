package pipeline

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger/scheduler"
	"ration/internal/query"
	"ration/internal/query/expr"
)

var errMigrating = apitypes.Errorf(http.StatusServiceUnavailable, catalog.CodeUpgrading,
	"This query works patient by patient, so it runs only once the dataset's day blocks have been converted to segments. Retry with the same ID.")

func runsProgram(plan *query.Plan) bool {
	return slices.ContainsFunc(plan.Parts(), func(part *query.Plan) bool { return part.Program != nil })
}

// checkLoaded refuses a plan that reads a table on a day that is not loaded, where it would take missing rows for absent ones.
// unloaded is the first of the plan's days on which no table is loaded, or nil. Such a day could not pay.
func checkLoaded(dataset *catalog.Dataset, plan *query.Plan, unloaded *day.Day) *apitypes.Error {
	if dataset.IsClosedToPay() {
		return apitypes.Errorf(http.StatusServiceUnavailable, apitypes.CodeNotInForce, "%s is paying for lanes, so try again soon.", dataset.Schema.Name)
	}
	if dataset.Closed != 0 {
		return apitypes.Errorf(http.StatusUnprocessableEntity, scheduler.CodeDayNotLoaded,
			"%s is being deleted.", dataset.Schema.Name)
	}
	if dataset.IsRetired(plan.Days.First) {
		return apitypes.Errorf(http.StatusUnprocessableEntity, scheduler.CodeDayNotLoaded, "The days up to %s are retired. Ask for later days only.", dataset.Retired)
	}
	reads := plan.Reads()
	table := reads[0].Table
	for _, read := range reads {
		if missing := dataset.MissingDay(read.Table, read.Days); missing != nil {
			table, unloaded = read.Table, missing
			break
		}
	}
	if unloaded == nil {
		return cmp.Or(checkSpans(dataset, reads), checkFolders(dataset, reads))
	}
	name, place := dataset.Schema.Tables[table].Name, ""
	if *unloaded == day.Undated {
		return apitypes.Errorf(http.StatusUnprocessableEntity, scheduler.CodeDayNotLoaded, "The table %s is not loaded yet.", name)
	}
	if len(dataset.Schema.Tables) > 1 {
		place = " in " + name
	}
	loaded := "No day of " + name + " is loaded yet."
	if runs := dataset.TableDays(table, day.Range{First: expr.FirstDay, Last: dataset.Newest}); len(runs) > 0 {
		loaded = fmt.Sprintf("The first loaded day is %s and the last is %s.", runs[0].First, runs[len(runs)-1].Last)
	}
	return apitypes.Errorf(http.StatusUnprocessableEntity, scheduler.CodeDayNotLoaded, "No data is loaded for %s%s. %s Ask for loaded days only.", unloaded, place, loaded)
}

// checkFolders refuses a plan that would join the rows of a folder's first tables to those that its other tables are about to replace.
func checkFolders(dataset *catalog.Dataset, reads []query.TableDays) *apitypes.Error {
	stale := slices.IndexFunc(reads, func(read query.TableDays) bool { return dataset.Unfinished.Change(read.Table, read.Days) })
	if stale < 0 || !slices.ContainsFunc(reads, func(read query.TableDays) bool { return read.Table != reads[stale].Table }) {
		return nil
	}
	return apitypes.Errorf(http.StatusServiceUnavailable, codeAmidFolder, "A folder is being loaded into %s, and has not reached %s yet. "+
		"Retry with the same ID. If that load has stopped, tell a steward.", dataset.Schema.Name, dataset.Schema.Tables[reads[stale].Table].Name)
}

const (
	codeAmidFolder = "folder_unfinished"
	// longestWaitForFolder covers the commits of a sound folder, so that a client which never retries seldom sees one.
	longestWaitForFolder = 15 * time.Second
)

// awaitFolder reports whether the catalog has passed a version before some time, so that a request which a folder has held up is worth another try.
// Meanwhile the request keeps only its text, and it does not wait without room for that.
func (s *Service) awaitFolder(ctx context.Context, request apitypes.JobRequest, version uint64, until time.Time) bool {
	room := s.Admission.Keep(ctx, len(request.SQL))
	defer room.Release()
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	return room != nil && ctx.Err() == nil && s.Catalog.Await(ctx, version+1) == nil
}

// checkSpans refuses a read whose first year lacks some source's spans. Later years don't matter, since a span counts in the first year that it shares with the range.
func checkSpans(dataset *catalog.Dataset, reads []query.TableDays) *apitypes.Error {
	for _, read := range reads {
		source, found := dataset.SourceWithoutYear(read.Table, read.Days.First)
		if !found || read.Days.Len() == 0 {
			continue
		}
		table, runs := dataset.Schema.Tables[read.Table].Name, dataset.TableDays(read.Table, dataset.UnretiredDays())
		command := fmt.Sprintf("ration load %s FILE --table %s --from %s --to %s", dataset.Schema.Name, table, (runs[0].First - 1).NewYear(1), runs[len(runs)-1].Last)
		if source != "" {
			command += " --source " + source
		} else if len(dataset.Sources) > 0 {
			command += " --only-unnamed"
		}
		return apitypes.Errorf(http.StatusUnprocessableEntity, scheduler.CodeDayNotLoaded,
			"The answer could lack spans of %s that are open on %s, since %s has not loaded that year. Start in another year, or ask a steward to load that source's latest file again, with --final if it has left: %s",
			table, read.Days.First, cmp.Or(source, "the unnamed source"), command)
	}
	return nil
}
