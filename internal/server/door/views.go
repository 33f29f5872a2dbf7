package door

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogpb"
	"ration/internal/query"
	"ration/internal/query/syntax"
	"ration/internal/server/pipeline"
)

var errNoAccess = apitypes.Errorf(http.StatusForbidden, apitypes.CodeAccessDenied, "you may not query this dataset: ask a steward for access")

// Define runs a CREATE VIEW or a DROP VIEW of the caller's, or of their project's. It charges nothing, and its outcome has no days and no rows.
// Statements with the same ID and text apply once. It changes nothing unless isWanted says that its caller is still there.
func (c Checks) Define(ctx context.Context, id, sql string, isWanted func() bool) (pipeline.Outcome, error) {
	view, change, err := c.changeOf(ctx, sql)
	if err != nil {
		return pipeline.Outcome{}, err
	}
	user := catalog.ActorOf(ctx)
	if !isWanted() { // its caller may since have made a later change, which the view has
		return pipeline.Outcome{}, context.Canceled
	}
	order := sha256.Sum256(fmt.Appendf(nil, "%d %q %q%s", user.ID, id, sql, change.ProjectName))
	version, err := c.Catalog.ChangeViews(catalog.WithOrder(ctx, catalog.Order{ID: order[:], Seen: view.Version}), user, change)
	if err != nil {
		return pipeline.Outcome{}, err
	}
	c.Admission.Stored(ctx, len(sql))
	answer, _ := json.Marshal(map[string][]string{"columns": {}, "rows": {}, "intervals": {}, "notes": {noteOn(change)}}) // texts can't fail
	return pipeline.Outcome{Job: apitypes.Job{ID: id, State: apitypes.Answered}, Answer: answer}, c.Witness.AwaitViews(ctx, version)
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
	view, change, err := c.changeOf(ctx, sql)
	if err != nil {
		return nil, err
	}
	return view.DraftViews(catalog.ActorOf(ctx), change)
}

// changeOf checks a CREATE VIEW or a DROP VIEW against a current view of the catalog.
func (c Checks) changeOf(ctx context.Context, sql string) (*catalog.View, *catalogpb.ChangeViews, error) {
	definition, err := syntax.ParseDefinition(sql)
	if err == nil {
		err = c.Admission.MayStore(ctx)
	}
	if err == nil {
		err = c.Catalog.Confirm(ctx)
	}
	if err != nil {
		return nil, nil, err
	}
	view := c.Catalog.View()
	change, err := view.NewViewChange(catalog.ActorOf(ctx))
	if err != nil {
		return nil, nil, err
	}
	if definition.Query != "" {
		change.Save, err = c.checkView(ctx, view, catalog.ActorOf(ctx), definition)
		return view, change, err
	}
	change.Drop = &catalogpb.DropViews{IfExists: definition.IfExists, Cascade: definition.Cascade}
	for _, name := range definition.Names {
		change.Drop.Names = append(change.Drop.Names, &catalogpb.ViewName{Dataset: name.Dataset, Name: name.Name})
	}
	return view, change, nil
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
