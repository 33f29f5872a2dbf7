package httpapi

import (
	"context"
	"net/http"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/query/syntax"
)

// viewRoutes show analysts' views, and compile cohorts.
type viewRoutes struct {
	catalog   *catalog.Catalog
	admission *admission.Controller
}

func (h *viewRoutes) addViewRoutes(s *Server) {
	handleJSON(s, route{
		name: "listViews", method: http.MethodGet, path: "/v1/views", roles: catalog.Analyst,
		summary: "List your views and your projects', which a job with CREATE VIEW saves",
	}, h.listViews)
	handleJSON(s, route{
		name: "getView", method: http.MethodGet, path: "/v1/views/{name}", roles: catalog.Analyst,
		summary: "Get one of your views, with its definition and its columns",
		query:   []parameter{{"dataset", "Needed only if you have views of this name in several datasets.", ""}, {"project", "Get a view of this project of yours.", ""}},
	}, h.getView)
	handleJSON(s, route{
		name: "compileAtlas", method: http.MethodPost, path: "/v1/datasets/{name}/atlas", roles: catalog.Analyst,
		summary: "Get the SQL of an ATLAS cohort definition, free. Nothing is saved.",
	}, h.compileAtlas)
}

func (h *viewRoutes) listViews(c *call, _ none) (apitypes.ViewList, error) {
	list := apitypes.ViewList{Views: []apitypes.View{}}
	add := func(views *catalog.SavedViews, project string) {
		for _, saved := range views.All() {
			list.Views = append(list.Views, apitypes.View{Dataset: saved.Dataset, Name: saved.Name, Project: project})
		}
	}
	view := h.catalog.View()
	add(view.ViewsFor(c.user).Own, "")
	for _, project := range view.Projects() {
		if project.Has(c.user) {
			add(view.ViewsFor(c.user.InProject(project.Name)).Projects, project.Name)
		}
	}
	return list, nil
}

// inProject returns the call's context, in which its user has the views of a project. The name may be empty.
func (c *call) inProject(name string) context.Context {
	return catalog.WithActor(c.context(), c.user.InProject(name))
}

func (h *viewRoutes) getView(c *call, _ none) (apitypes.View, error) {
	view, name, project := h.catalog.View(), c.request.PathValue("name"), c.request.URL.Query().Get("project")
	views := view.ViewsFor(c.user).Own
	if project != "" {
		views = view.ViewsFor(c.user.InProject(project)).Projects
	}
	found := views.Finder().Find(c.request.URL.Query().Get("dataset"), name)
	switch {
	case len(found) == 0:
		return apitypes.View{}, apitypes.Errorf(http.StatusNotFound, catalog.CodeUnknownView, `you have no view named %.80q: "ration view list" shows yours`, name)
	case len(found) > 1:
		return apitypes.View{}, badRequest(syntax.AmbiguousName, "you have views of this name in %s and %s: name the dataset", found[0].Dataset, found[1].Dataset)
	}
	sql, err := c.server.checks().QueryOf(c.inProject(project), view, found[0])
	if err != nil {
		return apitypes.View{}, err
	}
	described := apitypes.View{Dataset: found[0].Dataset, Name: name, Project: project, SQL: sql}
	columns, _ := c.server.checks().DescribeView(c.inProject(project), view, found[0]) // one that no longer makes sense must still be readable, to be mended
	for _, column := range columns {
		described.Columns = append(described.Columns, apitypes.ViewColumn{Name: column.Name, Type: column.Type.String()})
	}
	return described, nil
}
