package door

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogpb"
	"ration/internal/query"
	"ration/internal/query/syntax"
	"ration/internal/server/pipeline"
)

var errNoAccess = apitypes.Errorf(http.StatusForbidden, apitypes.CodeAccessDenied, "you may not query this dataset: ask a steward for access")

// One entry of the catalog has all of a transaction, so that is bounded.
const maxStatements, maxTransactionBytes = 1000, 8 << 20

// A Statement is a CREATE VIEW or a DROP VIEW of the caller's views, or of a project's.
type Statement struct{ SQL, Project string }

// A Transaction has statements that apply all or none.
type Transaction struct {
	Statements []Statement
	// ID is the one that its client chose, if any. Transactions with the same ID and statements apply once, and others are refused.
	ID string
	// Seen is the version of the catalog that it was made against. Without one it counts as made now, for as long as IsWanted.
	Seen     *uint64
	IsWanted func() bool
}

// Define changes views. It charges nothing, and its outcome has no days and no rows.
func (c Checks) Define(ctx context.Context, t Transaction) (pipeline.Outcome, error) {
	user := catalog.ActorOf(ctx)
	hash, bytes := sha256.New(), 0
	for _, statement := range t.Statements {
		fmt.Fprintf(hash, "%d %q %q%s", user.ID, cmp.Or(t.ID, rand.Text()), statement.SQL, strings.ToLower(statement.Project))
		bytes += len(statement.SQL)
	}
	if len(t.Statements) > maxStatements || bytes > maxTransactionBytes {
		return pipeline.Outcome{}, apitypes.Errorf(http.StatusBadRequest, syntax.TooLong,
			"one transaction may have %d changes of views, and %d MiB: commit them in parts", maxStatements, maxTransactionBytes>>20)
	}
	view, err := c.viewToChange(ctx)
	if err != nil {
		return pipeline.Outcome{}, err
	}
	order := catalog.Order{ID: hash.Sum(nil), Seen: *cmp.Or(t.Seen, &view.Version)}
	changes, version, err := c.Catalog.ViewsChangedBy(view, user, order) // a retry may make no sense among today's views
	if err == nil && version == 0 {
		changes, version, err = c.changeViews(catalog.WithOrder(ctx, order), view, t)
	}
	if err != nil {
		return pipeline.Outcome{}, err
	}
	c.Admission.Stored(ctx, bytes)
	var notes []string
	for _, change := range changes {
		if notes = append(notes, noteOn(change)); version < view.Version && !view.StillHas(change) {
			notes[len(notes)-1] = "An earlier request with this ID made this change, and a later one has undone it. Use a new ID to make it again."
		}
	}
	answer, _ := json.Marshal(map[string][]string{"columns": {}, "rows": {}, "intervals": {}, "notes": notes}) // texts can't fail
	return pipeline.Outcome{Job: apitypes.Job{ID: t.ID, State: apitypes.Answered}, Answer: answer}, c.Witness.AwaitViews(ctx, version)
}

// changeViews checks a transaction against a view, and has the catalog apply it under the context's order.
func (c Checks) changeViews(ctx context.Context, view *catalog.View, t Transaction) (changes []*catalogpb.ChangeViews, version uint64, err error) {
	if changes, err = c.changesOf(ctx, view, t.Statements); err != nil {
		return nil, 0, err
	}
	if err := view.CheckRoomForViews(changes, c.Admission.MostViewBytes()); err != nil {
		return nil, 0, err
	}
	if !t.IsWanted() { // its caller may since have made a later change, which the view has
		return nil, 0, context.Canceled
	}
	version, err = c.Catalog.ChangeViews(ctx, catalog.ActorOf(ctx), t.ID, changes)
	return changes, version, err
}

// changesOf checks statements in turn, each with the views that the earlier ones leave.
func (c Checks) changesOf(ctx context.Context, view *catalog.View, statements []Statement) (changes []*catalogpb.ChangeViews, _ error) {
	user := catalog.ActorOf(ctx)
	var refusal error // it is for the catalog to give, since a retry meets what its first copy has done
	for i, statement := range statements {
		change, err := c.changeOf(catalog.WithActor(ctx, user.InProject(statement.Project)), view, statement.SQL)
		if err != nil {
			return nil, cmp.Or(refusal, err)
		}
		if changes = append(changes, change); i == len(statements)-1 {
			break
		}
		if draft, err := view.DraftViews(user, change); err == nil {
			user = user.WithDraft(draft)
		} else {
			refusal = cmp.Or(refusal, err)
		}
	}
	return changes, nil
}

func noteOn(change *catalogpb.ChangeViews) string {
	switch {
	case change.Save == nil && change.Project == 0:
		return "You no longer have any view that this statement names."
	case change.Save == nil:
		return "The project " + change.ProjectName + " no longer has any view that this statement names."
	case change.Project == 0:
		return "Saved the view " + change.Save.Name + "."
	}
	return "Saved the view " + change.Save.Name + " for the project " + change.ProjectName + "."
}

// Draft returns the caller's views as Define would leave them. It saves nothing.
func (c Checks) Draft(ctx context.Context, sql string) (catalog.Draft, error) {
	view, err := c.viewToChange(ctx)
	if err != nil {
		return nil, err
	}
	change, err := c.changeOf(ctx, view, sql)
	if err != nil {
		return nil, err
	}
	return view.DraftViews(catalog.ActorOf(ctx), change)
}

// viewToChange returns a current view of the catalog, if the caller may store more.
func (c Checks) viewToChange(ctx context.Context) (*catalog.View, error) {
	err := c.Admission.MayStore(ctx)
	if err == nil {
		err = c.Catalog.Confirm(ctx)
	}
	return c.Catalog.View(), err
}

// changeOf checks a CREATE VIEW or a DROP VIEW.
func (c Checks) changeOf(ctx context.Context, view *catalog.View, sql string) (*catalogpb.ChangeViews, error) {
	definition, err := syntax.ParseDefinition(sql)
	if err != nil {
		return nil, err
	}
	change, err := view.NewViewChange(catalog.ActorOf(ctx))
	if err != nil {
		return nil, err
	}
	if definition.Query != "" {
		change.Save, err = c.checkView(ctx, view, catalog.ActorOf(ctx), definition)
		return change, err
	}
	change.Drop = &catalogpb.DropViews{IfExists: definition.IfExists, Cascade: definition.Cascade}
	for _, name := range definition.Names {
		change.Drop.Names = append(change.Drop.Names, &catalogpb.ViewName{Dataset: name.Dataset, Name: name.Name})
	}
	return change, nil
}

// viewsOf returns a user's views for a query that is only checked or described, where any date can be today's.
func viewsOf(view *catalog.View, user *catalog.User) syntax.Views {
	return view.ViewsFor(user).Finder().On(pipeline.Today().String())
}

// viewsToSaveWith returns those that a new definition can read. In a project's, no view of its author's own hides a table.
func viewsToSaveWith(view *catalog.View, user *catalog.User) syntax.Views {
	all := viewsOf(view, user)
	if user.ProjectName() == "" {
		return all
	}
	return func(reader syntax.View, dataset, name string) []syntax.View {
		return slices.DeleteFunc(all(reader, dataset, name), func(found syntax.View) bool {
			isOwn := view.ViewsFor(user).Projects.Named(found.Dataset, name) == nil
			return isOwn && view.DatasetsWith(found.Dataset+"."+name) != nil
		})
	}
}

// checkView returns what to save of a CREATE VIEW, if its query makes sense in what the user may see of its dataset.
func (c Checks) checkView(ctx context.Context, view *catalog.View, user *catalog.User, d *syntax.Definition) (save *catalogpb.SaveView, err error) {
	name := d.Names[0]
	if slices.ContainsFunc(view.DatasetsWith(name.Name), func(other *catalog.Dataset) bool { return !other.HiddenFrom(user).Covers(name.Name, "") }) {
		return nil, apitypes.Errorf(http.StatusConflict, catalog.CodeViewExists, "%s is the name of a table: choose another for the view", name.Name)
	}
	err = c.Admission.Plan(ctx, func(planning *admission.Planning) error {
		dataset, err := datasetOfView(view, user, d, planning)
		if err != nil {
			return err
		}
		visible := dataset.VisibleTo(user)
		if visible == nil {
			return errNoAccess
		}
		// The first pass points at a fault in the statement itself, and the second meets what only a reader would.
		find, saved := viewsToSaveWith(view, user).Within(dataset.Schema.Name), syntax.View{Dataset: dataset.Schema.Name, Name: name.Name, SQL: d.Query}
		statement, err := query.ParseSharing(d.Located, find, planning)
		if err == nil {
			_, err = statement.DescribeRows(visible)
		}
		if err != nil {
			return err
		}
		save = &catalogpb.SaveView{Dataset: dataset.ID, Name: saved.Name, Sql: saved.SQL, Replace: d.Replace, Reads: statement.NamedViews()}
		_, err = query.DescribeView(saved, find, visible, planning)
		return err
	})
	return save, err
}

// datasetOfView returns the dataset that a CREATE VIEW names, or else the one that its query reads, or else the user's only one.
func datasetOfView(view *catalog.View, user *catalog.User, d *syntax.Definition, planning *admission.Planning) (*catalog.Dataset, error) {
	if name := d.Names[0].Dataset; name != "" {
		if dataset := view.Dataset(name); dataset != nil {
			return dataset, nil
		}
		return nil, unknownDataset(name)
	}
	statement, err := query.ParseSharing(d.Located, viewsToSaveWith(view, user), planning)
	if err != nil {
		return nil, err
	}
	if statement.Tables() == nil {
		if visible := slices.DeleteFunc(slices.Clone(view.Datasets()), func(d *catalog.Dataset) bool { return d.VisibleTo(user) == nil }); len(visible) == 1 {
			return visible[0], nil
		}
		return nil, apitypes.Errorf(http.StatusBadRequest, syntax.AmbiguousName, "this view reads no table: name its dataset, as in CREATE VIEW DATASET.%s", d.Names[0].Name)
	}
	dataset, refusal := pipeline.DatasetWith(view, user, statement.Tables()...)
	if refusal != nil {
		return nil, refusal
	}
	return dataset, nil
}

// DescribeView returns the columns of one of the caller's views.
func (c Checks) DescribeView(ctx context.Context, view *catalog.View, saved syntax.View) (columns []query.Column, err error) {
	user := catalog.ActorOf(ctx)
	visible := view.Dataset(saved.Dataset).VisibleTo(user)
	if visible == nil {
		return nil, errNoAccess
	}
	err = c.Admission.Plan(ctx, func(planning *admission.Planning) error {
		columns, err = query.DescribeView(saved, viewsOf(view, user), visible, planning)
		return err
	})
	return columns, err
}

// hiddenQuery stands for a definition that its reader may not see.
const hiddenQuery = "-- This view reads something that you may not query."

// QueryOf returns the definition of a view in the caller's scope. A colleague's may name what is hidden from the caller, and is then withheld.
func (c Checks) QueryOf(ctx context.Context, view *catalog.View, saved syntax.View) (string, error) {
	user := catalog.ActorOf(ctx)
	if view.ViewsFor(user).Projects.Named(saved.Dataset, saved.Name) == nil || view.Dataset(saved.Dataset).HiddenFrom(user) == nil {
		return saved.SQL, nil
	}
	dataset, mayShow := view.Dataset(saved.Dataset), false
	if dataset.VisibleTo(user) == nil {
		return hiddenQuery, nil
	}
	err := c.Admission.Plan(ctx, func(planning *admission.Planning) (err error) {
		mayShow, err = query.MayShow(saved, viewsOf(view, user), dataset.Schema, dataset.HiddenFrom(user), planning)
		return err
	})
	if !mayShow {
		return hiddenQuery, err
	}
	return saved.SQL, err
}

// DescribeRows is Describe for a query that shows no row. So it may select patients' own, and a star stands for the columns that the caller may see.
func (c Checks) DescribeRows(ctx context.Context, sql string) (columns []query.Column, err error) {
	user := catalog.ActorOf(ctx)
	if err := c.Catalog.Confirm(ctx); err != nil {
		return nil, err
	}
	view := c.Catalog.View()
	err = c.Admission.Plan(ctx, func(planning *admission.Planning) error {
		statement, err := query.ParseSharing(sql, viewsOf(view, user), planning)
		if err != nil {
			return err
		}
		dataset, refusal := pipeline.DatasetWith(view, user, statement.Tables()...)
		if refusal != nil {
			return refusal
		} else if dataset.VisibleTo(user) == nil {
			return errNoAccess
		}
		columns, err = statement.DescribeRows(dataset.VisibleTo(user))
		return err
	})
	return columns, err
}
