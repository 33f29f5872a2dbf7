package httpapi

import (
	"net/http"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/server/account"
)

// projectRoutes are those about projects.
type projectRoutes struct{ *Server }

const projectOverseers = catalog.Steward | catalog.Auditor

func (r projectRoutes) add() {
	const projectPath = "/v1/projects/{name}"
	handleChange(r.Server, route{
		name: "createProject", method: http.MethodPost, path: "/v1/projects", roles: catalog.Steward,
		summary: "Reserve part of some days' cap for a project's members",
	}, r.create)
	handleJSON(r.Server, route{
		name: "listProjects", method: http.MethodGet, path: "/v1/projects", roles: catalog.Analyst | projectOverseers,
		summary: "List the projects: all for a steward or an auditor, and otherwise your own",
	}, r.list)
	handleJSON(r.Server, route{
		name: "getProject", method: http.MethodGet, path: projectPath, roles: catalog.Analyst | projectOverseers,
		summary: "Get a project, with what it has left",
	}, r.get)
	handleChange(r.Server, route{
		name: "changeMembers", method: http.MethodPatch, path: projectPath + "/members", roles: catalog.Steward,
		summary: "Add analysts to a project, or remove some",
	}, r.changeMembers)
	handleChange(r.Server, route{
		name: "endProject", method: http.MethodPost, path: projectPath + "/end", roles: catalog.Steward,
		summary: "End a project now, and return what it has left",
	}, r.end)
}

func maySeeProject(user *catalog.User, project *catalog.Project) bool {
	return user.Roles.Has(projectOverseers) || project.Has(user)
}

// find tells an analyst nothing of a project that is not theirs.
func (r projectRoutes) find(c *call) (*catalog.Project, error) {
	name := c.request.PathValue("name")
	if project := r.Catalog.View().ProjectNamed(name); project != nil && maySeeProject(c.user, project) {
		return project, nil
	}
	return nil, apitypes.Errorf(http.StatusNotFound, catalog.CodeUnknownProject, `you have no project named %.80q: "ration project list" shows yours`, name)
}

func (r projectRoutes) create(c *call, asked apitypes.NewProject) (apitypes.Project, error) {
	dataset, err := r.checks().Dataset(c.context(), asked.Dataset)
	if err != nil {
		return apitypes.Project{}, err
	}
	return r.Projects.Create(c.context(), c.user, dataset, asked)
}

func (r projectRoutes) list(c *call, _ none) (apitypes.ProjectList, error) {
	view, list := r.Catalog.View(), apitypes.ProjectList{Projects: []apitypes.Project{}}
	for _, project := range view.Projects() {
		if maySeeProject(c.user, project) {
			list.Projects = append(list.Projects, account.DescribeProject(view, project))
		}
	}
	return list, nil
}

func (r projectRoutes) get(c *call, _ none) (apitypes.Project, error) {
	project, err := r.find(c)
	if err != nil {
		return apitypes.Project{}, err
	}
	return r.Projects.Show(c.context(), project)
}

func (r projectRoutes) changeMembers(c *call, asked apitypes.MembersChange) (apitypes.Project, error) {
	project, err := r.find(c)
	if err != nil {
		return apitypes.Project{}, err
	}
	return r.Projects.ChangeMembers(c.context(), c.user, project, asked)
}

func (r projectRoutes) end(c *call, _ none) (apitypes.Project, error) {
	project, err := r.find(c)
	if err != nil {
		return apitypes.Project{}, err
	}
	return r.Projects.End(c.context(), c.user, project)
}
