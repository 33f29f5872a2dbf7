package account

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogpb"
	"ration/internal/day"
	"ration/internal/ledger/client"
	"ration/internal/privacy"
)

// Projects carries out stewards' orders about projects, and shows what those have left. journal/projects.md has the protocol.
type Projects struct {
	catalog  *catalog.Catalog
	reserves client.Reserves
}

// Projects returns that part of the service.
func (s *Service) Projects() Projects { return Projects{s.catalog, client.Reserves{Ledger: s.Client}} }

// Create returns a new project once it is open on every shard. If its reserve does not fit, it says what would. It is safe to repeat.
func (p Projects) Create(ctx context.Context, steward *catalog.User, dataset *catalog.Dataset, asked apitypes.NewProject) (apitypes.Project, error) {
	reserve, err := reserveOf(dataset, asked)
	if err != nil {
		return apitypes.Project{}, err
	}
	change := &catalogpb.ChangeProject{
		Name: asked.Name, Dataset: dataset.Schema.Name, FirstDay: int32(reserve.Days.First), LastDay: int32(reserve.Days.Last), Add: asked.Members,
		Cost: int64(reserve.Cost), WideCost: int64(reserve.Wide.Cost), Approval: asked.Approval, EndsUnixMillis: asked.Ends.UnixMilli(),
	}
	if view := p.catalog.View(); view.ProjectNamed(asked.Name) == nil { // or else it may be a retry, whose own reserve has taken the room
		if !asked.Ends.After(time.Now()) {
			return apitypes.Project{}, badProject("give an end that is yet to come")
		}
		if err := view.CheckProject(change); err != nil {
			return apitypes.Project{}, err
		}
		if err := p.checkRoom(ctx, dataset.ID, reserve); err != nil {
			return apitypes.Project{}, err
		}
	}
	id, err := p.catalog.ChangeProject(ctx, steward.Name, change)
	if refusal, ok := errors.AsType[*catalog.Error](err); ok && refusal.Code == catalog.CodeProjectExists && p.catalog.Confirm(ctx) == nil {
		if made := p.madeBy(asked, dataset.ID, reserve); made != nil {
			id, err = made.ID, nil
		}
	}
	if err != nil {
		return apitypes.Project{}, err
	}
	if project := p.catalog.View().ProjectByID(id); project != nil && p.decide(ctx, project) != nil {
		return apitypes.Project{}, apitypes.Errorf(http.StatusServiceUnavailable, apitypes.CodeNotInForce, "The project is recorded, but a ledger shard or the vault is silent. "+
			`Once they are back it opens, or is withdrawn if its reserve does not fit: see "ration status", and "ration project show %s".`, project.Name)
	}
	if project := p.catalog.View().ProjectByID(id); project != nil {
		return p.inForce(ctx, project)
	}
	if err := p.checkRoom(ctx, dataset.ID, reserve); err != nil {
		return apitypes.Project{}, err
	}
	return apitypes.Project{}, apitypes.Errorf(http.StatusConflict, apitypes.CodeReserveTooLarge, "Other jobs or projects took the room just then, so nothing is reserved. It is free again: repeat the request.")
}

// madeBy returns the project that a request would make, if that exists and has not ended. The ends may differ by an hour, since a command gives one from now.
func (p Projects) madeBy(asked apitypes.NewProject, dataset uint32, reserve budget.Claim) *catalog.Project {
	view := p.catalog.View()
	made := view.ProjectNamed(asked.Name)
	if made == nil || made.HasEnded() || made.Dataset != dataset || made.Reserve != reserve || made.Approval != asked.Approval || made.Ends.Sub(asked.Ends).Abs() > time.Hour ||
		!slices.Equal(DescribeProject(view, made).Members, slices.Compact(slices.Sorted(slices.Values(asked.Members)))) {
		return nil
	}
	return made
}

func badProject(format string, args ...any) error {
	return apitypes.Errorf(http.StatusBadRequest, "bad_project", format, args...)
}

// reserveOf returns the reserve that a request asks for. The catalog checks the rest of it.
func reserveOf(dataset *catalog.Dataset, asked apitypes.NewProject) (budget.Claim, error) {
	switch {
	case asked.From == nil || asked.To == nil:
		return budget.Claim{}, badProject("give the days that the project may read, as from and to")
	case (asked.Part == 0) == (asked.Rho == 0):
		return budget.Claim{}, badProject("give the reserve as either part or rho, above 0")
	case asked.Part < 0 || asked.Part > 1:
		return budget.Claim{}, badProject("part must be above 0 and at most 1")
	}
	dayCap := dataset.Schema.DayCap()
	share := patientShareOf(dataset.Schema)
	cost, wide := asked.Rho, min(asked.Rho, share)
	if asked.Part != 0 {
		cost, wide = partOf(dayCap, asked.Part), partOf(share, asked.Part)
	}
	if asked.WideRho != nil {
		wide = *asked.WideRho
	}
	return catalog.ReserveOf(day.Range{First: *asked.From, Last: *asked.To}, cost, wide), nil
}

func partOf(whole privacy.Rho, part float64) privacy.Rho {
	return min(whole, privacy.Rho(float64(whole)*part))
}

// checkRoom refuses a reserve that does not fit now, with the largest that would.
func (p Projects) checkRoom(ctx context.Context, dataset uint32, wanted budget.Claim) error {
	now := p.catalog.View().DatasetByID(dataset)
	reserves, err := p.reserves.On(ctx, now, wanted)
	if err != nil {
		return err
	}
	room := reserves.RoomFor(wanted)
	if room.Holds(wanted) {
		return nil
	}
	lack := fmt.Sprintf("%s has only ρ = %s that is neither spent nor reserved, of the %s that was asked for", room.Tightest, room.Cost, wanted.Cost)
	if wanted.Cost <= room.Cost {
		lack = fmt.Sprintf("%s has only ρ = %s left for wide charges, of the %s that was asked for", room.WideTightest, room.WideCost, wanted.Wide.Cost)
	}
	refusal := apitypes.Errorf(http.StatusConflict, apitypes.CodeReserveTooLarge, "The reserve does not fit: %s. Choose other days.", lack)
	if room.Cost == 0 {
		return refusal
	}
	refusal.Offer = &apitypes.Offer{Rho: room.Cost}
	fits := fmt.Sprintf("rho %s, which is %s of the cap", room.Cost, apitypes.Percent(math.Floor(1e3*float64(room.Cost)/float64(now.Schema.DayCap()))/1e3))
	if wanted.IsWide() {
		refusal.Offer.WideRho = new(min(room.Cost, room.WideCost))
		fits += fmt.Sprintf(", with wide_rho %s", refusal.Offer.WideRho)
	}
	refusal.Message = fmt.Sprintf("The reserve does not fit: %s. The most that would is %s.", lack, fits)
	return refusal
}

// decide opens a pending project or withdraws it, by what its shards have done. Any number of nodes may do that at once.
func (p Projects) decide(ctx context.Context, project *catalog.Project) error {
	if project.State != apitypes.ProjectPending {
		return nil
	}
	isTaken, err := p.reserves.AreTaken(ctx, p.catalog.View(), project)
	if err != nil {
		return err
	}
	step := catalogpb.ChangeProject_WITHDRAW
	if isTaken {
		step = catalogpb.ChangeProject_OPEN
	}
	err = p.catalog.AdvanceProject(ctx, project, step)
	if refusal, ok := errors.AsType[*catalog.Error](err); ok && refusal.Code == catalog.CodeConflict {
		return p.catalog.Confirm(ctx)
	}
	return err
}

// tendingInterval bounds how late a project ends.
const tendingInterval = time.Second

// A Survey speaks for the cluster.
type Survey interface {
	LeadsCatalog() bool
	// AgreedTime is one that no single wrong clock has brought forward.
	AgreedTime(context.Context) time.Time
}

// Tend ends the projects whose time is over, and decides those that the node which created them may have left pending.
// It does that whenever this node leads, until ctx ends.
func (p Projects) Tend(ctx context.Context, survey Survey, logger *slog.Logger) {
	for admission.Sleep(ctx, tendingInterval) == nil {
		if !survey.LeadsCatalog() {
			continue
		}
		if err := p.tendOnce(ctx, survey); err != nil {
			logger.Debug("a project has yet to be opened or ended", "error", err)
		}
	}
}

func (p Projects) tendOnce(ctx context.Context, survey Survey) (err error) {
	agreedTime := sync.OnceValue(func() time.Time { return survey.AgreedTime(ctx) })
	projects := p.catalog.View().Projects()
	for _, project := range projects {
		if !project.HasEnded() && time.Now().After(project.Ends) && agreedTime().After(project.Ends) {
			err = errors.Join(err, p.catalog.AdvanceProject(ctx, project, catalogpb.ChangeProject_END))
		}
	}
	for _, project := range projects {
		err = errors.Join(err, p.decide(ctx, project))
	}
	return err
}

// ChangeMembers returns once no shard would charge the project for a member who was removed.
func (p Projects) ChangeMembers(ctx context.Context, steward *catalog.User, project *catalog.Project, asked apitypes.MembersChange) (apitypes.Project, error) {
	var settings []string
	for _, name := range slices.Concat(asked.Add, asked.Remove) {
		settings = append(settings, fmt.Sprintf("the membership of %s in %s", name, project.Name))
	}
	if len(settings) == 0 || len(settings) > 2*catalog.MaxMembers {
		return apitypes.Project{}, badProject("name from 1 to %d analysts to add or remove", 2*catalog.MaxMembers)
	}
	change := &catalogpb.ChangeProject{Step: catalogpb.ChangeProject_SET_MEMBERS, Add: asked.Add, Remove: asked.Remove}
	return p.change(catalog.Setting(ctx, settings...), steward, project, change)
}

// End returns once every shard has given back what the project had left.
func (p Projects) End(ctx context.Context, steward *catalog.User, project *catalog.Project) (apitypes.Project, error) {
	return p.change(ctx, steward, project, &catalogpb.ChangeProject{Step: catalogpb.ChangeProject_END})
}

func (p Projects) change(ctx context.Context, steward *catalog.User, project *catalog.Project, change *catalogpb.ChangeProject) (apitypes.Project, error) {
	change.Name, change.Id = project.Name, project.ID
	if _, err := p.catalog.ChangeProject(ctx, steward.Name, change); err != nil {
		return apitypes.Project{}, err
	}
	if project = p.catalog.View().ProjectByID(project.ID); project == nil {
		return apitypes.Project{}, apitypes.Errorf(http.StatusConflict, apitypes.CodeReserveTooLarge, "The project has been withdrawn meanwhile, since its reserve did not fit.")
	}
	return p.inForce(ctx, project)
}

func (p Projects) inForce(ctx context.Context, project *catalog.Project) (apitypes.Project, error) {
	return DescribeProject(p.catalog.View(), project), p.reserves.Await(ctx, project)
}

// Show describes a project with what it has left.
func (p Projects) Show(ctx context.Context, project *catalog.Project) (apitypes.Project, error) {
	view := p.catalog.View()
	shown := DescribeProject(view, project)
	if project.State != apitypes.ProjectOpen {
		return shown, nil
	}
	reserves, err := p.reserves.On(ctx, view.DatasetByID(project.Dataset), project.Reserve)
	for left := range reserves.Left(project.ForShards()) {
		if last := len(shown.Left) - 1; last >= 0 && shown.Left[last].Rho == left.Cost && shown.Left[last].WideRho == left.WideCost {
			shown.Left[last].To = left.Day
		} else {
			shown.Left = append(shown.Left, apitypes.Left{From: left.Day, To: left.Day, Rho: left.Cost, WideRho: left.WideCost})
		}
	}
	return shown, err
}

// DescribeProject gives all that the catalog knows of one.
func DescribeProject(view *catalog.View, project *catalog.Project) apitypes.Project {
	reserve := project.Reserve
	shown := apitypes.Project{
		Name: project.Name, Dataset: view.DatasetByID(project.Dataset).Schema.Name, State: project.State, Members: []string{},
		From: reserve.Days.First, To: reserve.Days.Last, Rho: reserve.Cost,
		Approval: project.Approval, Steward: project.Steward, Created: project.Created, Ends: project.Ends,
	}
	if reserve.IsWide() {
		shown.Wide = describeWide(reserve.Wide, 0)
	}
	for _, id := range project.Members {
		shown.Members = append(shown.Members, view.User(id).Name)
	}
	slices.Sort(shown.Members)
	return shown
}
