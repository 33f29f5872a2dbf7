package pipeline

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"ration/internal/apitypes"
	"ration/internal/audit/receipt"
	"ration/internal/canonical"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/ledger/budget"
	pb "ration/internal/ledger/ledgerpb"
	"ration/internal/ledger/scheduler"
	"ration/internal/privacy"
)

// outcomes gives each state of a record its name and status in the API.
var outcomes = [...]struct {
	state  apitypes.State
	status int
}{
	pb.State_STATE_WAITING:   {apitypes.Waiting, http.StatusAccepted},
	pb.State_STATE_ANSWERED:  {apitypes.Answered, http.StatusOK},
	pb.State_STATE_REUSED:    {apitypes.Answered, http.StatusOK},
	pb.State_STATE_REFUSED:   {apitypes.Refused, http.StatusUnprocessableEntity},
	pb.State_STATE_CANCELLED: {apitypes.Cancelled, http.StatusGone},
	pb.State_STATE_EXPIRED:   {apitypes.Expired, http.StatusGone},
}

// asError treats any unforeseen error as leaving the outcome unknown.
func asError(err error) *apitypes.Error {
	if known, ok := errors.AsType[*apitypes.Error](err); ok {
		return known
	}
	return apitypes.Errorf(http.StatusServiceUnavailable, "interrupted", "The request was interrupted (%v). Retry with the same ID.", err)
}

func failure(err error) apitypes.Reply { return asError(err).Reply() }

func statusOf(record *pb.Record, err error) int {
	if err != nil {
		return asError(err).Status
	}
	return outcomes[record.State].status
}

// render turns a committed record into a reply. For an answer, every byte
// follows from the record, so retries through any node are identical.
func (s *Service) render(ctx context.Context, user *catalog.User, record *pb.Record) apitypes.Reply {
	job, claim, outcome := record.Job, ledger.ClaimOf(record.Job.Claim), outcomes[record.State]
	dataset := s.Catalog.View().DatasetByID(job.Claim.Dataset)
	if dataset == nil {
		s.Catalog.Refresh(ctx)
		if dataset = s.Catalog.View().DatasetByID(job.Claim.Dataset); dataset == nil {
			return errStale.Reply()
		}
	}
	if outcome.state != apitypes.Answered {
		reply := apitypes.Job{ID: job.Id, State: outcome.state, From: &claim.Days.First, To: &claim.Days.Last, Reason: reasonFor(record, dataset.Settings)}
		if outcome.state == apitypes.Refused {
			reply.Offer = s.offerIfIdle(ctx, dataset, claim)
		}
		return apitypes.NewReply(outcome.status, reply)
	}

	signed := receipt.Receipt{Analyst: user.Name, Job: job.Id, Release: describe(dataset, job, record.Release), Request: job.Request}
	body := openAnswer(job.Id, claim.Days, record.Release.Answer, chargedFor(record), len(job.Request)+len(record.Release.Noise)+640)
	if record.State == pb.State_STATE_REUSED {
		body = append(body, `,"reused":true`...)
	} else {
		signed.Charge = &receipt.Charge{Chain: record.Head.Chain, Charges: record.Head.Charges, Shard: s.homeOf(record)}
	}
	body = signed.AppendSigned(append(body, `,"receipt":`...), s.SigningKey)
	return apitypes.Reply{Status: outcome.status, Body: append(body, '}')}
}

// openAnswer starts the JSON of an answered apitypes.Job, leaving room for more.
func openAnswer(id string, days day.Range, answer []byte, charged privacy.Rho, moreBytes int) []byte {
	body := make([]byte, 0, len(answer)+2*len(id)+128+moreBytes)
	body = canonical.AppendString(append(body, `{"id":`...), id)
	body = days.First.Append(append(body, `,"state":"answered","from":"`...))
	body = days.Last.Append(append(body, `","to":"`...))
	body = append(append(body, `",`...), answer[1:len(answer)-1]...)
	return charged.Append(append(body, `,"charged":`...))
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
		ID: record.Job.Id, SQL: request.SQL, From: request.From, To: request.To, State: outcomes[record.State].state,
		Charged: chargedFor(record), Reason: reasonFor(record, settings), Submitted: time.UnixMilli(record.SubmittedMillis).UTC(),
	}
}

// reasonFor says why a job has no answer, or returns nil if it has one.
func reasonFor(record *pb.Record, settings *budget.Settings) *apitypes.Reason {
	switch record.State {
	case pb.State_STATE_ANSWERED, pb.State_STATE_REUSED:
		return nil
	case pb.State_STATE_CANCELLED:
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
