package catalog

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"strings"
	"time"

	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/catalog/catalogpb"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/privacy"
	"ration/internal/schema"
)

// The catalog coordinates a project's reserve. A project is pending until every shard is known to have taken that,
// and is removed again if one has not. journal/projects.md has the argument.

// The codes of refusals to change a project.
const (
	CodeProjectExists  = "project_exists"
	CodeUnknownProject = "unknown_project"
)

const (
	// MaxProjects bounds those of one dataset that have not ended. Every change that a shard logs lists them.
	MaxProjects = 100
	// MaxMembers bounds those of one project.
	MaxMembers       = 200
	maxApprovalBytes = 200
	maxProjectDays   = 100 * 366
)

var projectName = regexp.MustCompile(`^[a-z][a-z0-9_-]{0,62}$`)

// A Project has budget that a steward has set aside for some analysts.
type Project struct {
	// ID is the version that created it, and Changed the last that changed its members or its state.
	ID, Changed uint64
	// Name is never given to another, unless this one's reserve did not fit.
	Name    string
	Dataset uint32
	// Reserve has the days that its jobs may read, and what they may spend in all.
	Reserve  budget.Claim
	Members  []uint32 // in order
	Approval string
	Steward  string // who created it
	Created  time.Time
	// Ends is when it is to end, or when it did.
	Ends  time.Time
	State apitypes.ProjectState
}

// Has reports whether a user is a member.
func (p *Project) Has(user *User) bool { return slices.Contains(p.Members, user.ID) }

// HasEnded reports whether the shards are to drop its reserve.
func (p *Project) HasEnded() bool { return p.State == apitypes.ProjectEnded }

// ForShards returns what the shards know of it.
func (p *Project) ForShards() *budget.Project {
	days, wide := p.Reserve.Days, p.Reserve.Wide
	return &budget.Project{
		Id: p.ID, First: int32(days.First), Last: int32(days.Last), Cost: int64(p.Reserve.Cost),
		WideFirst: int32(wide.Days.First), WideLast: int32(wide.Days.Last), WideCost: int64(wide.Cost),
		Open: p.State == apitypes.ProjectOpen, Members: p.Members,
	}
}

// projectList has the projects of a View.
type projectList struct {
	projects []*Project // in order of ID
}

// Projects returns them all, the oldest first.
func (l *projectList) Projects() []*Project { return slices.Clip(l.projects) }

// ProjectNamed returns nil if there is no such project.
func (l *projectList) ProjectNamed(name string) *Project {
	name = strings.ToLower(name)
	for _, project := range slices.Backward(l.projects) {
		if project.Name == name {
			return project
		}
	}
	return nil
}

// ProjectByID returns nil if there is no such project, or its reserve did not fit.
func (l *projectList) ProjectByID(id uint64) *Project {
	if at, found := slices.BinarySearchFunc(l.projects, id, func(p *Project, id uint64) int { return cmp.Compare(p.ID, id) }); found {
		return l.projects[at]
	}
	return nil
}

// LiveProjects returns those of a dataset that are pending or open.
func (l *projectList) LiveProjects(dataset uint32) (live []*Project) {
	for _, project := range l.projects {
		if project.Dataset == dataset && !project.HasEnded() {
			live = append(live, project)
		}
	}
	return live
}

// ReserveOf returns the reserve of some days, of which wide claims may take wideCost.
func ReserveOf(days day.Range, cost, wideCost privacy.Rho) budget.Claim {
	reserve := budget.Claim{Days: days, Cost: cost}
	if wideCost != 0 {
		reserve.Wide = budget.Wide{Days: schema.WideDays(days, true), Cost: wideCost}
	}
	return reserve
}

// ChangeProject makes a steward's change, and returns its version.
func (c *Catalog) ChangeProject(ctx context.Context, actor string, change *catalogpb.ChangeProject) (version uint64, err error) {
	err = c.retryConflicts(ctx, func(view *View) error {
		version, err = c.obey(ctx, actor, view, projectEntry(change))
		return err
	})
	return version, err
}

// AdvanceProject takes a step that no person has ordered. It is refused with CodeConflict if the project has moved on.
func (c *Catalog) AdvanceProject(ctx context.Context, project *Project, step catalogpb.ChangeProject_Step) error {
	_, err := c.commit(ctx, ClusterActor, projectEntry(&catalogpb.ChangeProject{Name: project.Name, Id: project.ID, Step: step}))
	return err
}

func projectEntry(change *catalogpb.ChangeProject) *catalogpb.Entry {
	return &catalogpb.Entry{Change: &catalogpb.Entry_ChangeProject{ChangeProject: change}}
}

// CheckProject returns the refusal that a view would give a change of a project, or nil.
func (v *View) CheckProject(change *catalogpb.ChangeProject) error {
	entry := projectEntry(change)
	if err := v.checkProposable(entry); err != nil {
		return err
	}
	return (&draft{*v}).changeProject(entry) // which copies whatever it changes
}

func (v *draft) changeProject(entry *catalogpb.Entry) error {
	change, now := entry.GetChangeProject(), time.UnixMilli(entry.UnixMillis).UTC()
	if change.Step == catalogpb.ChangeProject_CREATE {
		return v.createProject(change, entry.Actor, now)
	}
	was := v.ProjectByID(change.Id)
	if was == nil || was.Name != change.Name {
		return refuse(CodeConflict, "the project %s has been withdrawn meanwhile, since its reserve did not fit", change.Name)
	}
	project := *was
	switch step := change.Step; {
	case step == catalogpb.ChangeProject_END:
		project.end(now)
	case step == catalogpb.ChangeProject_SET_MEMBERS && project.HasEnded():
		return refuse(CodeInvalid, "the project %s has ended", project.Name)
	case step == catalogpb.ChangeProject_SET_MEMBERS:
		if err := project.setMembers(&v.View, change); err != nil {
			return err
		}
	case project.State != apitypes.ProjectPending:
		return refuse(CodeConflict, "the project %s is no longer pending", project.Name)
	case step == catalogpb.ChangeProject_OPEN:
		project.State = apitypes.ProjectOpen
	default:
		v.putProject(&project)
		v.projects = slices.DeleteFunc(v.projects, func(other *Project) bool { return other == &project })
		return nil
	}
	v.putProject(&project)
	return nil
}

func (v *draft) createProject(change *catalogpb.ChangeProject, steward string, now time.Time) error {
	dataset := v.Dataset(change.Dataset)
	if dataset == nil {
		return unknownDataset(change.Dataset)
	}
	days := day.Range{First: day.Day(change.FirstDay), Last: day.Day(change.LastDay)}
	project := &Project{
		ID: v.Version, Name: change.Name, Dataset: dataset.ID, Reserve: ReserveOf(days, privacy.Rho(change.Cost), privacy.Rho(change.WideCost)),
		Approval: change.Approval, Steward: steward, Created: now, Ends: time.UnixMilli(change.EndsUnixMillis).UTC(), State: apitypes.ProjectPending,
	}
	switch {
	case !projectName.MatchString(project.Name):
		return refuse(CodeInvalid, "a project's name has up to 63 small letters, digits, hyphens and underscores, and starts with a letter")
	case v.ProjectNamed(project.Name) != nil:
		return refuse(CodeProjectExists, "there is or was a project named %s, and receipts name it: choose another name", project.Name)
	case strings.TrimSpace(project.Approval) == "" || len(project.Approval) > maxApprovalBytes:
		return refuse(CodeInvalid, "give the reference of the project's approval, in up to %d bytes", maxApprovalBytes)
	case days.Len() == 0 || days.Len() > maxProjectDays:
		return refuse(CodeInvalid, "a project has from one day to 100 years of days")
	case change.Cost <= 0 || change.WideCost < 0 || change.WideCost > change.Cost:
		return refuse(CodeInvalid, "a reserve must be above 0, and its wide part at most all of it")
	case change.WideCost > 0 && dataset.Schema.Unit.PatientShare == 0:
		return refuse(CodeInvalid, "%s has no patient_share, so no job on it has a wide charge: leave the wide part out", dataset.Schema.Name)
	case len(v.LiveProjects(dataset.ID)) == MaxProjects:
		return refuse(CodeInvalid, "a dataset may have %d projects at a time: end one", MaxProjects)
	}
	if err := project.setMembers(&v.View, change); err != nil {
		return err
	}
	v.putProject(project)
	return nil
}

func (p *Project) setMembers(view *View, change *catalogpb.ChangeProject) error {
	members := slices.Clone(p.Members)
	for _, name := range change.Add {
		user := view.UserNamed(name)
		switch {
		case user == nil || !user.Roles.Has(Analyst):
			return refuse(CodeInvalid, `%.80q is not an analyst; "ration user list" shows who is`, name)
		case slices.Contains(change.Remove, name):
			return refuse(CodeInvalid, "add %s or remove them, not both", name)
		}
		members = append(members, user.ID)
	}
	for _, name := range change.Remove {
		user := view.UserNamed(name)
		if user == nil {
			return unknownUser(name)
		}
		members = slices.DeleteFunc(members, func(id uint32) bool { return id == user.ID })
	}
	slices.Sort(members)
	if p.Members = slices.Compact(members); len(p.Members) > MaxMembers {
		return refuse(CodeInvalid, "a project may have %d members", MaxMembers)
	}
	return nil
}

func (p *Project) end(now time.Time) {
	if !p.HasEnded() && now.Before(p.Ends) {
		p.Ends = now.UTC()
	}
	p.State = apitypes.ProjectEnded
}

// putProject adds a project or replaces it, in a copy of the list. It counts as a change of its dataset's settings,
// so that no hold which was taken before it is committed after it.
func (v *draft) putProject(project *Project) {
	project.Changed, v.projects = v.Version, slices.Clone(v.projects)
	if at := slices.IndexFunc(v.projects, func(other *Project) bool { return other.ID == project.ID }); at >= 0 {
		v.projects[at] = project
	} else {
		v.projects = append(v.projects, project)
	}
	dataset := *v.DatasetByID(project.Dataset)
	dataset.SettingsVersion, v.datasets = v.Version, slices.Clone(v.datasets)
	v.datasets[dataset.ID-1] = &dataset
}

// endProjects ends those that have lost their dataset, or a part of their reserve.
func (v *draft) endProjects(now time.Time, isLost func(*Project) bool) {
	for _, was := range v.projects {
		if project := *was; !project.HasEnded() && isLost(was) {
			project.end(now)
			v.putProject(&project)
		}
	}
}

// Shards returns those that keep its reserve, of a cluster that has so many.
func (p *Project) Shards(shards int) []int { return ledger.ShardsOf(p.Reserve.Charged(), shards) }

// projectChangeKinds has the names under which auditors see the steps.
var projectChangeKinds = map[catalogpb.ChangeProject_Step]string{
	catalogpb.ChangeProject_CREATE: "create_project", catalogpb.ChangeProject_OPEN: "open_project", catalogpb.ChangeProject_WITHDRAW: "withdraw_project",
	catalogpb.ChangeProject_SET_MEMBERS: "set_project_members", catalogpb.ChangeProject_END: "end_project",
}

func describeProjectChange(r *apitypes.Change, change *catalogpb.ChangeProject) {
	r.Kind = projectChangeKinds[change.Step]
	r.Project = &apitypes.ChangedProject{ID: cmp.Or(change.Id, r.Version), Name: change.Name, Added: change.Add, Removed: change.Remove}
	if change.Step != catalogpb.ChangeProject_CREATE {
		return
	}
	r.Dataset, r.From, r.To = change.Dataset, new(day.Day(change.FirstDay)), new(day.Day(change.LastDay))
	r.Project.Rho, r.Project.WideRho = privacy.Rho(change.Cost).String(), privacy.Rho(change.WideCost).String()
	r.Project.Approval, r.Project.Ends = change.Approval, time.UnixMilli(change.EndsUnixMillis).UTC()
}
