package pipeline

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/ledger"
	"ration/internal/ledger/budget"
	pb "ration/internal/ledger/ledgerpb"
	"ration/internal/ledger/scheduler"
	"ration/internal/privacy"
	"ration/internal/server/admission"
)

// catalogPatience bounds the wait for a version of the catalog that a home has.
const catalogPatience = 5 * time.Second

// Outcome is where a job stands.
type Outcome struct {
	// Job lacks the fields that Answer has.
	apitypes.Job
	// Answer is the JSON object of query.Plan.Release, if the job is answered.
	Answer []byte
}

// states gives each state of a record its name in the API.
var states = [...]apitypes.State{
	pb.State_STATE_WAITING:   apitypes.Waiting,
	pb.State_STATE_ANSWERED:  apitypes.Answered,
	pb.State_STATE_REUSED:    apitypes.Answered,
	pb.State_STATE_REFUSED:   apitypes.Refused,
	pb.State_STATE_CANCELLED: apitypes.Cancelled,
	pb.State_STATE_EXPIRED:   apitypes.Expired,
}

// known treats any unforeseen error as leaving the outcome unknown.
func known(err error) error {
	_, refusal := errors.AsType[*apitypes.Error](err)
	_, notAdmitted := errors.AsType[*admission.Error](err)
	if refusal || notAdmitted || errors.Is(err, catalog.ErrRevokedToken) {
		return err
	}
	return apitypes.Errorf(http.StatusServiceUnavailable, "interrupted", "The request was interrupted (%v). Retry with the same ID.", err)
}

// outcomeBy waits for a job to end, and says where it stands then or at until.
func (s *Service) outcomeBy(ctx context.Context, user *catalog.User, stored *storedJob, until time.Time) (Outcome, error) {
	stored, err := s.await(ctx, user, stored, until)
	if err != nil {
		return Outcome{}, err
	}
	dataset, err := s.datasetOf(ctx, stored.Job)
	if err != nil {
		return Outcome{}, err
	}
	claim := ledger.ClaimOf(stored.Job.Claim)
	outcome := Outcome{Job: apitypes.Job{
		ID: stored.Job.Id, State: states[stored.State], From: &claim.Days.First, To: &claim.Days.Last,
		Charged: chargedFor(stored.Record), Reused: stored.State == pb.State_STATE_REUSED, Reason: reasonFor(stored.Record, dataset.Settings),
	}}
	switch outcome.State {
	case apitypes.Refused:
		outcome.Offer = s.offerIfIdle(ctx, user, dataset, claim)
	case apitypes.Answered:
		given, err := s.answerOf(ctx, stored, until)
		if err != nil {
			return Outcome{}, known(err)
		}
		outcome.Answer = given.json
		outcome.Receipt, err = s.receiptFor(ctx, user, dataset, stored, given)
		if err != nil {
			return Outcome{}, err
		}
	}
	return outcome, nil
}

func (s *Service) datasetOf(ctx context.Context, job *pb.Job) (*catalog.Dataset, error) {
	if dataset := s.Catalog.View().DatasetByID(job.Claim.Dataset); dataset != nil {
		return dataset, nil
	}
	s.Catalog.Refresh(ctx)
	if dataset := s.Catalog.View().DatasetByID(job.Claim.Dataset); dataset != nil {
		return dataset, nil
	}
	return nil, errBehind
}

func chargedFor(record *pb.Record) privacy.Rho {
	if record.State != pb.State_STATE_ANSWERED {
		return 0
	}
	return privacy.Rho(record.Job.Claim.Cost)
}

func (s *Service) summary(record *pb.Record) apitypes.JobSummary {
	var request apitypes.JobRequest
	_ = json.Unmarshal(record.Job.Request, &request) // identityOf wrote it
	var settings *budget.Settings
	if dataset := s.Catalog.View().DatasetByID(record.Job.Claim.Dataset); dataset != nil {
		settings = dataset.Settings
	}
	return apitypes.JobSummary{
		ID: record.Job.Id, SQL: request.SQL, From: request.From, To: request.To, State: states[record.State],
		Charged: chargedFor(record), Reason: reasonFor(record, settings), Submitted: time.UnixMilli(record.SubmittedMillis).UTC(),
	}
}

// reasonFor says why a job has no answer, or returns nil if it has one.
func reasonFor(record *pb.Record, settings *budget.Settings) *apitypes.Reason {
	switch record.State {
	case pb.State_STATE_ANSWERED, pb.State_STATE_REUSED:
		return nil
	case pb.State_STATE_CANCELLED:
		if record.Revoked {
			return &apitypes.Reason{Code: "cancelled", Message: "The token that sent the job was revoked while it waited. Nothing was charged."}
		}
		return &apitypes.Reason{Code: "cancelled", Message: "The job was cancelled while it waited. Nothing was charged."}
	}
	reason := explain(record.Obstacle, ledger.ClaimOf(record.Job.Claim), time.Duration(record.Job.PatienceMillis)*time.Millisecond, settings)
	if record.State == pb.State_STATE_EXPIRED {
		return &apitypes.Reason{Code: "expired", Message: "The job's patience ran out, and nothing was charged. The last reason for its wait: " + reason.Message}
	}
	return reason
}

func explain(obstacle *pb.Obstacle, claim budget.Claim, patience time.Duration, settings *budget.Settings) *apitypes.Reason {
	verdict, unreachable := obstacle.GetVerdict(), obstacle.GetUnreachable()
	switch {
	case len(unreachable) > 0 && !verdict.Final():
		return &apitypes.Reason{Code: "no_majority", Message: fmt.Sprintf(
			"Some of the job's days are metered by ledger shards %v, which have no majority that can be reached. It runs once they are back, if it fits.", unreachable)}
	case verdict == nil:
		return &apitypes.Reason{Code: "awaiting_pass", Message: "The job seems to fit, and waits for the scheduler's next pass.", WaitSeconds: 2}
	}
	code, message, wait := scheduler.Explain(verdict, claim, patience, settings)
	return &apitypes.Reason{Code: code, Message: message, WaitSeconds: wait.Seconds()}
}
