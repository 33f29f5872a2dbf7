package client

import (
	"context"
	"net/http"
	"net/url"

	"ration/internal/apitypes"
)

type (
	// Project has budget that a steward has set aside for its members. A job names it in JobRequest.Project.
	Project = apitypes.Project
	// NewProject asks for one.
	NewProject = apitypes.NewProject
	// MembersChange adds analysts to one, and removes others.
	MembersChange = apitypes.MembersChange
)

func projectPath(name string) string { return "/v1/projects/" + url.PathEscape(name) }

// CreateProject returns a project once its members can spend its reserve. If that does not fit, the Error has an Offer of what would.
func (c *Client) CreateProject(ctx context.Context, project NewProject) (Project, error) {
	return order[Project](ctx, c, request{method: http.MethodPost, path: "/v1/projects", body: project})
}

// Projects lists all projects to a steward or an auditor, and their own to an analyst.
func (c *Client) Projects(ctx context.Context) ([]Project, error) {
	list, err := call[apitypes.ProjectList](ctx, c, request{method: http.MethodGet, path: "/v1/projects"})
	return list.Projects, err
}

// Project returns one, with what it has left.
func (c *Client) Project(ctx context.Context, name string) (Project, error) {
	return call[Project](ctx, c, request{method: http.MethodGet, path: projectPath(name)})
}

// ChangeMembers returns once the change binds.
func (c *Client) ChangeMembers(ctx context.Context, name string, change MembersChange) (Project, error) {
	return order[Project](ctx, c, request{method: http.MethodPatch, path: projectPath(name) + "/members", body: change})
}

// EndProject ends a project for good, and returns what it has left to everybody. It is safe to repeat.
func (c *Client) EndProject(ctx context.Context, name string) (Project, error) {
	return order[Project](ctx, c, request{method: http.MethodPost, path: projectPath(name) + "/end"})
}
