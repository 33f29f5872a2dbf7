package pipeline

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger/client"
	"ration/internal/query"
	"ration/internal/query/syntax"
)

// A request is given its meaning here and nowhere else. Its dataset, its range, its access and its plan all
// come from one view of the catalog, and every key to a free answer follows from them. See journal/one-meaning.md.

// CodeNoRange refuses a request whose days follow neither from its range nor from its query.
const CodeNoRange = "no_range"

// resolved is a request with its one meaning.
type resolved struct {
	*query.Plan
	// asked has the ends of its range that the request left to its query, unless it was refused before those were found.
	asked   apitypes.JobRequest
	dataset *catalog.Dataset
	// followsLoads says that a load can change an end of that range.
	followsLoads bool
}

// resolve plans a request under a view of the catalog, if the user may query all that it reads there.
// A refusal may be wrong if the view is old: see prepare.
func (pl *planner) resolve(ctx context.Context, view *catalog.View, user *catalog.User, request apitypes.JobRequest) (resolved, error) {
	if request.Views = nil; request.Today == 0 {
		request.Today = Today()
	}
	key, r := keyOfPlan(view, request), resolved{asked: request}
	key.today = request.Today
	if user = user.InProject(request.Project); hasHadViews(view, user) {
		key.viewsOf, key.viewsVersion = user.ID, view.ViewsFor(user).Version()
		key.pins = digestOfPins(request)
	}
	if kept := pl.plans.find(view, key); kept != nil && kept.dataset.HiddenFrom(user) == nil {
		return kept.as(request), nil
	}
	err := pl.Admission.Plan(ctx, func(planning *admission.Planning) error {
		statement, views, err := parseFor(view, user, request, planning)
		if request.Views, r.asked.Views = views, views; err != nil {
			return err
		}
		if r.dataset, err = permitted(view, user, statement); err != nil {
			return err
		}
		if kept := pl.plans.find(view, key); kept != nil {
			r = kept.as(request)
			return nil
		}
		if r.asked, r.followsLoads, err = withRange(request, sharedIfAllowed(statement, r.dataset), r.dataset, nil); err != nil {
			return err
		}
		r.Plan, err = planStatement(view, statement, r.dataset, r.asked)
		return err
	})
	if err != nil {
		return resolved{asked: r.asked, followsLoads: r.followsLoads}, refusal(err)
	}
	if !r.followsLoads {
		pl.plans.keep(key, r)
	}
	return r, nil
}

// planOn plans a request that has been resolved to a dataset before, or a variant of one, such as at another cost.
func (pl *planner) planOn(ctx context.Context, dataset *catalog.Dataset, request apitypes.JobRequest) (plan *query.Plan, err error) {
	view := pl.Catalog.View()
	key := keyOfPlan(view, request)
	key.schema, key.definitions = dataset.Schema, string(appendViews(nil, request.Views))
	if kept := pl.plans.find(view, key); kept != nil {
		return kept.Plan, nil
	}
	err = pl.Admission.Plan(ctx, func(planning *admission.Planning) error {
		statement, err := parse(request, planning)
		if err == nil {
			plan, err = planStatement(view, statement, dataset, request)
		}
		return err
	})
	if err != nil {
		return nil, refusal(err)
	}
	pl.plans.keep(key, resolved{Plan: plan, asked: request, dataset: dataset})
	return plan, nil
}

func planStatement(view *catalog.View, statement *query.Statement, dataset *catalog.Dataset, request apitypes.JobRequest) (*query.Plan, error) {
	current := view.DatasetByID(dataset.ID)
	if statement = asNewJob(sharedIfAllowed(statement, current), current, request); !client.ShowsCounters(dataset) {
		statement = statement.Unsliced() // the ledger would charge the base anyway
	}
	plan, err := query.Prepare(statement.Under(newestSampler(view)), dataset.Schema, request.Days(), askOf(request))
	if _, refused := errors.AsType[*query.Error](err); refused && newestSampler(view) < query.Sampler {
		_, err = query.Prepare(statement, dataset.Schema, request.Days(), askOf(request))
		return nil, cmp.Or(err, error(errUpgrading))
	}
	return plan, err
}

// permitted returns a statement's dataset, if a user may query all that the statement reads.
// This is the one check of a steward's rules, and it comes before anything else looks at a query.
func permitted(view *catalog.View, user *catalog.User, statement *query.Statement) (*catalog.Dataset, error) {
	dataset, refusal := DatasetWith(view, user, statement.Tables()...)
	if refusal != nil { // the name may be that of a project's view
		return nil, notInCatalog{version: view.Version, refusal: cmp.Or(checkMember(view, user, user.ProjectName()), refusal)}
	}
	if err := denial(user, dataset, statement); err != nil {
		return nil, err
	}
	lacksTable := slices.ContainsFunc(statement.Tables(), func(name string) bool { return !slices.Contains(view.DatasetsWith(name), dataset) })
	if visible := dataset.VisibleTo(user); visible != dataset.Schema || lacksTable {
		_, err := statement.Describe(visible)                                // so that the refusal of a wrong name lists no hidden one
		if fault, ok := errors.AsType[*query.Error](err); ok && lacksTable { // which may be a view or a table that this node has missed
			return nil, notInCatalog{version: view.Version, refusal: explained(fault)}
		} else if err != nil {
			return nil, err
		}
	}
	return dataset, nil
}

// Permitted is the start of resolve, for a query that makes no job. It refuses one for its dataset or
// for a steward's rules only once the catalog's majority agrees.
func Permitted(
	ctx context.Context, from *catalog.Catalog, user *catalog.User, request apitypes.JobRequest, sharer query.Sharer,
) (statement *query.Statement, dataset *catalog.Dataset, err error) {
	try := func(view *catalog.View) (err error) {
		if statement, _, err = parseFor(view, user, request, sharer); err == nil {
			dataset, err = permitted(view, user, statement)
		}
		return err
	}
	err = confirmDenial(ctx, from, user, func(view *catalog.View) error {
		if err := try(view); !isNotInCatalog(err) {
			return err
		}
		doubt := from.Recheck(ctx, "dataset")
		err := try(from.View())
		if isNotInCatalog(err) {
			return cmp.Or(doubt, err)
		}
		return err
	})
	return sharedIfAllowed(statement, dataset), dataset, err
}

// DatasetWith returns the one dataset that a query's tables and lookups belong to, or tells a user why there is none.
func DatasetWith(view *catalog.View, user *catalog.User, names ...string) (*catalog.Dataset, *apitypes.Error) {
	switch datasets := view.DatasetsWith(names...); {
	case len(names) == 0:
		return nil, apitypes.Errorf(http.StatusBadRequest, syntax.BadSyntax, "the query names no table: add FROM, as in SELECT COUNT(*) FROM visits")
	case len(datasets) == 0:
		return nil, apitypes.Errorf(http.StatusNotFound, catalog.CodeUnknownDataset, "There is no dataset %.80q, and no table of that name. List them with: ration dataset list", names[0])
	case len(datasets) == 1:
		return datasets[0], nil
	case slices.ContainsFunc(datasets, func(d *catalog.Dataset) bool { return d.VisibleTo(user) == nil }):
		return nil, apitypes.Errorf(http.StatusBadRequest, syntax.AmbiguousName, "several datasets have these tables: name one, as in FROM DATASET.%.80s", names[0])
	default:
		first, second := datasets[0].Schema.Name, datasets[1].Schema.Name
		return nil, apitypes.Errorf(http.StatusBadRequest, syntax.AmbiguousName, "the datasets %s and %s both have these tables: name one, as in FROM %[1]s.%.80[3]s", first, second, names[0])
	}
}

// CheckOrder refuses a range that ends before it starts.
func CheckOrder(days day.Range) error {
	if days.Len() == 0 {
		return apitypes.Errorf(http.StatusBadRequest, "bad_range", "from (%s) is after to (%s); swap them", days.First, days.Last)
	}
	return nil
}
