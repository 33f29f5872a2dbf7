package pipeline

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/ledger"
	"ration/internal/ledger/client"
	"ration/internal/ledger/scheduler"
)

// catalogPatience bounds the wait for a version of the catalog that a home has.
const catalogPatience = 5 * time.Second

// Outcome is where a job stands.
type Outcome struct {
	// Job lacks the fields that Answer has.
	apitypes.Job
	// Answer is the JSON object of query.Plan.Release, if the job is answered.
	Answer []byte
	// Repeated is set by SubmitUnnamed if an earlier request had the job decided, so that this one paid nothing.
	Repeated bool
	// Deserted says that the job was cancelled because the last of its database connections had left.
	Deserted bool

	dataset *catalog.Dataset
	claim   budget.Claim
	stored  *client.Job
}

// states gives each state of a job its name in the API.
var states = map[client.State]apitypes.State{
	client.Waiting:   apitypes.Waiting,
	client.Charged:   apitypes.Answered,
	client.Reused:    apitypes.Answered,
	client.Refused:   apitypes.Refused,
	client.Cancelled: apitypes.Cancelled,
	client.Expired:   apitypes.Expired,
	client.Abandoned: apitypes.Abandoned,
}

// known treats any unforeseen error as leaving the outcome unknown.
func known(err error) error {
	_, refusal := errors.AsType[*apitypes.Error](err)
	_, notAdmitted := errors.AsType[*admission.Error](err)
	_, byCatalog := errors.AsType[*catalog.Error](err)
	if refusal || notAdmitted || byCatalog {
		return err
	}
	return apitypes.Errorf(http.StatusServiceUnavailable, "interrupted", "The request was interrupted (%v). Retry with the same ID.", err)
}

// A request that waits keeps its job's text, gets it again when the job ends, and copies it into a receipt. That of a short one
// is within what every open request counts for.
const textCopies, shortTextBytes = 3, 4 << 10

// longestStaleReason is how long a request may wait, and still reply with the reason from its start.
const longestStaleReason = 2 * time.Second

// withNewReason asks a waiting job's home about it again. A home that does not reply in time leaves the job as it was.
func (s *Service) withNewReason(ctx context.Context, user *catalog.User, waiting *client.Job) *client.Job {
	ctx, cancel := context.WithTimeout(ctx, longestStaleReason)
	defer cancel()
	if now, err := s.Ledger.FindOn(ctx, user, waiting.ID, s.Ledger.Home(waiting.Claim.Days)); err == nil {
		return now
	}
	return waiting
}

// lookOn waits for a connection's job from elsewhere. It polls, since a home keeps room for a job that has a watcher.
func (s *Service) lookOn(ctx context.Context, user *catalog.User, waiting *client.Job, until time.Time) (*client.Job, error) {
	const pause = 500 * time.Millisecond
	for waiting.State == client.Waiting && time.Until(until) > 0 && admission.Sleep(ctx, min(pause, time.Until(until))) == nil {
		if err := s.Catalog.View().CheckStanding(user); err != nil {
			return nil, err
		}
		waiting = s.withNewReason(ctx, user, waiting)
	}
	return waiting, nil
}

// outcomeBy waits for a job to end, and says where it stands then or at until. It does not wait without room.
func (s *Service) outcomeBy(ctx context.Context, user *catalog.User, stored job, until time.Time) (Outcome, error) {
	if len(stored.Text) > shortTextBytes {
		room := s.Admission.Keep(ctx, textCopies*len(stored.Text))
		defer room.Release()
		if room == nil && states[stored.State] == apitypes.Answered {
			return Outcome{}, client.ErrFinishing
		} else if room == nil {
			until = time.Now()
		}
	}
	var err error
	wait := time.Until(until)
	if stored.State == client.Waiting && stored.Mark == ledger.ConnectionMark && !client.HasConnection(ctx) {
		stored.Job, err = s.lookOn(ctx, user, stored.Job, until)
	} else {
		stored.Job, err = s.Ledger.Await(ctx, user, stored.Job, wait)
	}
	if err != nil {
		return Outcome{}, err
	}
	if stored.State == client.Waiting && wait > longestStaleReason {
		stored.Job = s.withNewReason(ctx, user, stored.Job)
	}
	if stored.Draw.Elsewhere() {
		stored.Job, err = s.Ledger.Await(ctx, user, stored.Job, answerLimit(until))
	}
	if err != nil {
		return Outcome{}, err
	}
	if stored.Unsent {
		return Outcome{Job: apitypes.Job{ID: stored.ID, State: apitypes.Cancelled, Reason: reasonFor(stored.Job, nil)}}, nil
	}
	dataset, err := s.planner.datasetOf(ctx, &stored.Request)
	if err != nil {
		return Outcome{}, err
	}
	claim := stored.Claim
	outcome := Outcome{dataset: dataset, claim: claim, stored: stored.Job, Deserted: stored.Obstacle.Deserted, Job: apitypes.Job{
		ID: stored.ID, State: states[stored.State], From: &claim.Days.First, To: &claim.Days.Last,
		Charged: stored.Cost(), Reused: stored.State == client.Reused, Reason: reasonFor(stored.Job, dataset),
	}}
	switch outcome.State {
	case apitypes.Waiting:
		outcome.SQL = askedOf(&stored.Request).SQL
	case apitypes.Refused:
		// A retry must not say that the job would run now: under this ID it never will.
		if stored.Created && outcome.Reason.Code != scheduler.CodeNotFree {
			outcome.Offer = s.offerIfIdle(ctx, user, dataset, &stored.Request)
		}
	case apitypes.Answered:
		given, err := s.answerOf(ctx, stored, until)
		if err != nil {
			return Outcome{}, known(err)
		}
		if stored, given, err = s.withErasureNote(ctx, stored, given); err != nil {
			return Outcome{}, err
		}
		outcome.Answer = given.JSON
		outcome.Receipt, err = s.receiptFor(ctx, user, dataset, stored, given)
		if err != nil {
			return Outcome{}, err
		}
	}
	return outcome, nil
}

func (pl *planner) datasetOf(ctx context.Context, job *client.Request) (*catalog.Dataset, error) {
	if dataset := pl.Catalog.View().DatasetByID(job.Dataset); dataset != nil {
		return dataset, nil
	}
	pl.Catalog.Refresh(ctx)
	if dataset := pl.Catalog.View().DatasetByID(job.Dataset); dataset != nil {
		return dataset, nil
	}
	return nil, client.ErrBehind
}

// askedOf returns a stored job's request.
func askedOf(job *client.Request) apitypes.JobRequest {
	request, _ := requestOf(job.Text) // identityOf wrote it
	return request
}

func (s *Service) summary(stored *client.Job) apitypes.JobSummary {
	if verdict := proto.CloneOf(stored.Obstacle.Verdict); stored.State == client.Waiting && verdict != nil {
		// A list checks no job again, so its least wait and its queue could be days old.
		verdict.Steps, verdict.Ahead = min(verdict.Steps, 1), 0
		stored.Obstacle.Verdict = verdict
	}
	return apitypes.JobSummary{
		ID: stored.ID, SQL: askedOf(&stored.Request).SQL, From: stored.Claim.Days.First, To: stored.Claim.Days.Last, State: states[stored.State],
		Charged: stored.Cost(), Reason: reasonFor(stored, s.Catalog.View().DatasetByID(stored.Dataset)), Submitted: time.UnixMilli(stored.SubmittedMillis).UTC(),
	}
}

// reasonFor says why a job has no answer, or returns nil if it has one. The dataset may be nil.
func reasonFor(stored *client.Job, dataset *catalog.Dataset) *apitypes.Reason {
	var settings *budget.Settings
	if dataset != nil {
		settings = dataset.Settings
	}
	switch stored.State {
	case client.Waiting:
		if dataset != nil && dataset.IsClosedToPay() {
			return &apitypes.Reason{Code: "paying_for_lanes", Message: "A steward is moving the dataset to lanes. The job ends uncharged if that succeeds, and goes on if it fails."}
		}
		if dataset != nil && dataset.Closed != 0 {
			return &apitypes.Reason{Code: "being_deleted", Message: "A steward has begun to delete the dataset. The job is cancelled if that succeeds, and goes on if it fails."}
		}
		if dataset != nil && stored.Obstacle.NoData && dataset.IsAmidFolder(stored.Claim.Days, math.MaxUint64, func() []uint32 { return stored.Tables }) {
			return &apitypes.Reason{Code: "data_unavailable", Message: "A folder is half loaded on some of the job's days. It runs once that is finished, if it fits."}
		}
		if dataset != nil && stored.Obstacle.NoData && dataset.LacksSomeSpans(stored.Claim.Days) {
			return &apitypes.Reason{Code: "data_unavailable", Message: "A source has not loaded its spans for one of the job's years, or no copy of some of its days can be reached. It runs once that has changed, if it fits."}
		}
	case client.Charged, client.Reused:
		return nil
	case client.Abandoned:
		return &apitypes.Reason{Code: "abandoned", Message: "The job can never be answered: its rows were lost, or no node had the memory for it, and a steward gave it up, " +
			"or else a node's log says why it cannot be computed. Any charge stays. Send it again with a new ID."}
	case client.Cancelled:
		if stored.Unsent {
			return &apitypes.Reason{Code: "cancelled", Message: "The ID was cancelled before any job had it, so none ever will. Nothing was charged."}
		}
		if stored.Obstacle.Outdated {
			return &apitypes.Reason{Code: "cancelled", Message: "The job waited through an upgrade of the nodes or its dataset, after which its query is refused or has another price, " +
				"or its days were loaded again after a column that it reads had gained values, or a table whose key it goes by gained a second sender, " +
				"or no node has the memory for it any more. Nothing was charged. Send it again with a new ID."}
		}
		if stored.Revoked {
			return &apitypes.Reason{Code: "cancelled", Message: whyWithdrawn(stored, dataset) + " Nothing was charged."}
		}
		return &apitypes.Reason{Code: "cancelled", Message: "The job was cancelled while it waited. Nothing was charged."}
	}
	reason := explain(stored.Obstacle, stored.Claim, stored.Patience, settings)
	if stored.State == client.Refused {
		reason.Message += " This ID stays refused, so try again under a new one."
	}
	if stored.State == client.Expired {
		return &apitypes.Reason{Code: "expired", Message: "The job's patience ran out, and nothing was charged. The last reason for its wait: " + reason.Message}
	}
	return reason
}

// whyWithdrawn names the causes that can have ended a job's wait. The ledger keeps none, so it rules out those that the dataset has never had.
func whyWithdrawn(stored *client.Job, dataset *catalog.Dataset) string {
	switch {
	case dataset == nil:
	case dataset.IsDeleted():
		return "The job ended while it waited, and its dataset has been deleted."
	case dataset.IsRetired(stored.Claim.Days.First):
		return "The job ended while it waited, and some of its days were retired."
	case dataset.ShapesFrom > max(dataset.Created, stored.Revision()):
		return "While the job waited, a steward moved its dataset to lanes, unless its analyst's token or access had ended before."
	case stored.Claim.Project != 0:
		return "While the job waited, its project ended, or its analyst's token or access did."
	}
	return "While the job waited, its token was revoked or expired, or its analyst lost access to something that it reads."
}

const howToPay = " To pay for a new answer, send the query as a new job with reuse off (--reuse=false, or SET ration.reuse = off)."

func explain(obstacle client.Obstacle, claim budget.Claim, patience time.Duration, settings *budget.Settings) *apitypes.Reason {
	verdict, unreachable := obstacle.Verdict, obstacle.Unreachable
	switch {
	case len(unreachable) > 0 && !verdict.Final():
		return &apitypes.Reason{Code: "no_majority", Message: fmt.Sprintf(
			"Some of the job's days are metered by ledger shards %v, which have no majority that can be reached. It runs once they are back, if it fits.", unreachable)}
	case obstacle.Unchecked && verdict == nil:
		return &apitypes.Reason{Code: "free_answer_unavailable", Message: "An earlier answer or a shared table may make the job free, but cannot be read just now. " +
			"The job waits two minutes for that, and is then refused at no cost." + howToPay}
	case obstacle.Unchecked && verdict.GetObstacle() == budget.Obstacle_OBSTACLE_NOT_FREE:
		return &apitypes.Reason{Code: "free_answer_unavailable", Message: "An earlier answer or a shared table may make the job free, but could not be read for two minutes. " +
			"Nothing was charged." + howToPay}
	case obstacle.NoData && verdict == nil:
		return &apitypes.Reason{Code: "data_unavailable", Message: "No copy of some of the job's days can be reached, or no node can build its slabs. It runs once one can, if it fits."}
	case obstacle.Unawaited && verdict == nil:
		return &apitypes.Reason{Code: "no_connection", Message: "The job's PostgreSQL connection was out of reach. It runs once somebody waits for it again, if it fits."}
	case verdict == nil:
		return &apitypes.Reason{Code: "awaiting_pass", Message: "The job seems to fit, and waits for the scheduler's next pass."}
	}
	code, message, wait := scheduler.Explain(verdict, claim, patience, settings)
	return &apitypes.Reason{Code: code, Message: message, WaitSeconds: wait.Seconds()}
}
