package httpapi

import (
	"net/http"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/server/account"
)

const projectOverseers = catalog.Steward | catalog.Auditor

// projectRoutes reserve budget for projects.
type projectRoutes struct {
	catalog  *catalog.Catalog
	projects account.Projects
}

func (h *projectRoutes) addProjectRoutes(s *Server) {
	const projectPath = "/v1/projects/{name}"
	handleChange(s, route{
		name: "createProject", method: http.MethodPost, path: "/v1/projects", roles: catalog.Steward,
		summary: "Reserve part of some days' cap for a project's members",
	}, h.create)
	handleJSON(s, route{
		name: "listProjects", method: http.MethodGet, path: "/v1/projects", roles: catalog.Analyst | projectOverseers,
		summary: "List the projects: all for a steward or an auditor, and otherwise your own",
	}, h.list)
	handleJSON(s, route{
		name: "getProject", method: http.MethodGet, path: projectPath, roles: catalog.Analyst | projectOverseers,
		summary: "Get a project, with what it has left",
	}, h.get)
	handleChange(s, route{
		name: "changeMembers", method: http.MethodPatch, path: projectPath + "/members", roles: catalog.Steward,
		summary: "Add analysts to a project, or remove some",
	}, h.changeMembers)
	handleChange(s, route{
		name: "endProject", method: http.MethodPost, path: projectPath + "/end", roles: catalog.Steward,
		summary: "End a project now, and return what it has left",
	}, h.end)
}

func maySeeProject(user *catalog.User, project *catalog.Project) bool {
	return user.Roles.Has(projectOverseers) || project.Has(user)
}

// find tells an analyst nothing of a project that is not theirs.
func (h *projectRoutes) find(c *call) (*catalog.Project, error) {
	name := c.request.PathValue("name")
	if project := h.catalog.View().ProjectNamed(name); project != nil && maySeeProject(c.user, project) {
		return project, nil
	}
	return nil, apitypes.Errorf(http.StatusNotFound, catalog.CodeUnknownProject, `you have no project named %.80q: "ration project list" shows yours`, name)
}

func (h *projectRoutes) create(c *call, asked apitypes.NewProject) (apitypes.Project, error) {
	dataset, err := c.server.checks().Dataset(c.context(), asked.Dataset)
	if err != nil {
		return apitypes.Project{}, err
	}
	return h.projects.Create(c.context(), c.user, dataset, asked)
}

func (h *projectRoutes) list(c *call, _ none) (apitypes.ProjectList, error) {
	view, list := h.catalog.View(), apitypes.ProjectList{Projects: []apitypes.Project{}}
	for _, project := range view.Projects() {
		if maySeeProject(c.user, project) {
			list.Projects = append(list.Projects, account.DescribeProject(view, project))
		}
	}
	return list, nil
}

func (h *projectRoutes) get(c *call, _ none) (apitypes.Project, error) {
	project, err := h.find(c)
	if err != nil {
		return apitypes.Project{}, err
	}
	return h.projects.Show(c.context(), project)
}

func (h *projectRoutes) changeMembers(c *call, asked apitypes.MembersChange) (apitypes.Project, error) {
	project, err := h.find(c)
	if err != nil {
		return apitypes.Project{}, err
	}
	return h.projects.ChangeMembers(c.context(), c.user, project, asked)
}

func (h *projectRoutes) end(c *call, _ none) (apitypes.Project, error) {
	project, err := h.find(c)
	if err != nil {
		return apitypes.Project{}, err
	}
	return h.projects.End(c.context(), c.user, project)
}
