package pipeline

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"time"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger/client"
)

// Get reads a job, and waits up to wait for a final state.
func (s *Service) Get(ctx context.Context, user *catalog.User, id string, wait time.Duration) (Outcome, error) {
	return s.report(ctx, user, id, time.Now().Add(wait), s.Ledger.Find)
}

// Receipt returns the receipt of a job's answer, or nil if it has no answer. An answer that is
// stored as it was sent is not read. An ID can name a job on several shards, and home, unless it is nil, chooses one.
func (s *Service) Receipt(ctx context.Context, user *catalog.User, id string, home *int) ([]byte, error) {
	find := s.Ledger.Find
	if home != nil {
		find = func(ctx context.Context, user *catalog.User, id string) (*client.Job, error) {
			return s.Ledger.FindOn(ctx, user, id, *home)
		}
	}
	stored, err := s.inTurn(ctx, user, id, find)
	if err != nil {
		return nil, err
	}
	isNoted, err := s.needsErasureNote(ctx, stored)
	if err != nil {
		return nil, err
	}
	if stored.Draw == nil || stored.Draw.Stored == nil || isNoted {
		outcome, err := s.outcomeBy(ctx, user, job{Job: stored}, time.Now())
		// The verifiers also take a receipt that names just the paid answer, and the ledger has that one's hash.
		if !isNoted || !errors.Is(err, errNoAnswer) || stored.Draw.Stored == nil {
			return outcome.Receipt, err
		}
	}
	dataset, err := s.planner.datasetOf(ctx, &stored.Request)
	if err != nil {
		return nil, err
	}
	return s.receiptFor(ctx, user, dataset, job{Job: stored}, client.Answer{SHA256: stored.Draw.Stored.SHA256})
}

// Cancel ends a waiting job, or binds an ID whose job has not arrived. A job that has ended
// already is reported as it is.
func (s *Service) Cancel(ctx context.Context, user *catalog.User, id string) (Outcome, error) {
	return s.CancelMarked(ctx, user, id, 0)
}

// Desert is Cancel for a job whose last database connection has left.
func (s *Service) Desert(ctx context.Context, user *catalog.User, id string) (Outcome, error) {
	return s.report(ctx, user, id, time.Now(), s.Ledger.Desert)
}

// CancelMarked is Cancel, but leaves alone a job that was sent with another mark.
func (s *Service) CancelMarked(ctx context.Context, user *catalog.User, id string, mark uint32) (Outcome, error) {
	return s.report(ctx, user, id, time.Now(), func(ctx context.Context, user *catalog.User, id string) (*client.Job, error) {
		return s.cancel(ctx, user, id, mark)
	})
}

// cancel counts what every shard keeps of an ID that had no job.
func (s *Service) cancel(ctx context.Context, user *catalog.User, id string, mark uint32) (*client.Job, error) {
	if spent := s.Admission.MayStore(ctx); spent != nil {
		if _, err := s.Ledger.Find(ctx, user, id); errors.Is(err, client.ErrUnknownJob) {
			return nil, spent
		}
	}
	stored, err := s.Ledger.CancelMarked(ctx, user, id, mark)
	if err == nil && stored.Unsent {
		s.Admission.Stored(ctx, s.Ledger.Shards()*(recordBytes+len(id)))
	}
	return stored, err
}

// question is a call to the ledger about one ID.
type question func(ctx context.Context, user *catalog.User, id string) (*client.Job, error)

// report says where a job stands after a question.
func (s *Service) report(ctx context.Context, user *catalog.User, id string, until time.Time, ask question) (Outcome, error) {
	stored, err := s.ownJob(ctx, user, id, ask)
	if err != nil {
		return Outcome{}, err
	}
	return s.outcomeBy(ctx, user, job{Job: stored}, until)
}

// inTurn asks the ledger once the caller's turn has come.
func (s *Service) inTurn(ctx context.Context, user *catalog.User, id string, ask question) (*client.Job, error) {
	slot, err := s.Admission.Lookup(ctx)
	if err != nil {
		return nil, known(err)
	}
	defer slot.Release()
	stored, err := ask(ctx, user, id)
	if err != nil {
		return nil, known(err)
	}
	return stored, nil
}

const (
	// jobsPerStep keeps a long page from holding up a shard's leader.
	jobsPerStep = 25
	// pageBytes ends a page of long queries early.
	pageBytes = 2 << 20
	// rollCall is how long a list waits to hear from every shard that its index has all of their jobs.
	rollCall, rollCallPause = time.Second, 100 * time.Millisecond
)

// homesUnlisted returns the shards of whose jobs the user's index may lack some.
func (s *Service) homesUnlisted(ctx context.Context, user *catalog.User) []int {
	if s.Ledger.Shards() == 1 {
		return nil // or the list fails
	}
	ctx, cancel := context.WithTimeout(ctx, rollCall)
	defer cancel()
	for {
		if homes, err := s.Ledger.HomesUnlisted(ctx, user); homes == nil || err != nil || admission.Sleep(ctx, rollCallPause) != nil {
			return homes
		}
	}
}

// List returns a page of the user's jobs, newest first. Given waitingOn, it has only those that
// wait for exactly these days, and the pages go from the oldest.
func (s *Service) List(ctx context.Context, user *catalog.User, waitingOn *day.Range, before string, limit int) (list apitypes.JobList, err error) {
	next, err := strconv.ParseUint(cmp.Or(before, "0"), 10, 64)
	if err != nil {
		return list, apitypes.Errorf(http.StatusBadRequest, "bad_cursor", "before must be the next of an earlier page")
	}
	var bytes, unlisted int
	add := func(jobs []client.Listed) error {
		for _, listed := range jobs {
			switch {
			case listed.Job == nil && waitingOn != nil:
				return listed.Err
			case slices.ContainsFunc(list.Jobs[:unlisted], func(job apitypes.JobSummary) bool { return job.ID == listed.ID }): // its index has just heard of it
			case listed.Job == nil:
				list.Jobs = append(list.Jobs, apitypes.JobSummary{ID: listed.ID, State: apitypes.Unavailable, Reason: new(listed.Err.Failure().Reason)})
			case waitingOn == nil || listed.Job.State == client.Waiting:
				list.Jobs, bytes = append(list.Jobs, s.summary(listed.Job)), bytes+len(listed.Job.Text)
			}
		}
		return nil
	}
	// A job that went ahead without its index reaches it only from its home.
	if waitingOn == nil && next == 0 {
		if homes := s.homesUnlisted(ctx, user); homes != nil {
			list.Incomplete = "Part of the ledger does not answer or is catching up, so this list may lack jobs, paid ones too. Fetch a job by its ID before you ask under a new one."
			missed, _ := s.Ledger.Intents.Unlisted(ctx, user, homes, limit-1) // that warning covers a silent vault
			_ = add(missed)                                                   // it fails only with waitingOn
			unlisted = len(list.Jobs)
		}
	}
	for limit -= unlisted; limit > 0; limit -= jobsPerStep {
		var step []client.Listed
		if step, next, err = s.Ledger.List(ctx, user, waitingOn, next, min(limit, jobsPerStep)); err != nil {
			return apitypes.JobList{}, known(err)
		}
		if err := add(step); err != nil {
			return apitypes.JobList{}, err
		}
		if next == 0 || bytes >= pageBytes {
			break
		}
	}
	if next != 0 {
		list.Next = strconv.FormatUint(next, 10)
	}
	// An index that was away hears from one home after another.
	if !slices.ContainsFunc(list.Jobs, func(job apitypes.JobSummary) bool { return job.State == apitypes.Unavailable }) {
		slices.SortStableFunc(list.Jobs, func(a, b apitypes.JobSummary) int { return b.Submitted.Compare(a.Submitted) })
	}
	return list, nil
}
