package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/ledger/client"
)

// This file is a node's work for an analyst. It stands in for the planner, and leaves the
// whole protocol to the production client.

// A request is about one ID.
type request struct {
	*task
	token *token
	user  *catalog.User // as the node knew them when it accepted the token
	about *jobID
}

// serve returns nil once the analyst has been told where the job stands.
func (t *task) serve(sent *token, id *jobID, wait time.Duration, handle func(*request) (*client.Job, error)) error {
	user, err := t.view.Authenticate(sent.text, t.clock())
	if id.analyst.id == catalog.Buyer.ID {
		user, err = catalog.Buyer, nil
	}
	if err != nil && sent.revokedAt == 0 {
		return client.ErrBehind
	}
	if err != nil {
		return catalog.ErrRevokedToken
	}
	r := &request{t, sent, user, id}
	stored, err := handle(r)
	if err == nil && stored.State == client.Waiting && wait > 0 {
		stored, err = r.watch(stored, wait)
	}
	if err == nil && stored.Draw.Elsewhere() {
		r.count("job: answer awaited from another node")
		stored, err = r.watch(stored, answerWait)
	}
	if err != nil || stored.Draw == nil || stored.Draw.Purchases != nil || stored.Draw.Whole != nil {
		return err
	}
	return r.releaseAnswer(stored)
}

func (r *request) submit(j *job) (*client.Job, error) {
	dataset := r.view.DatasetByID(datasetID)
	if dataset == nil {
		return nil, client.ErrBehind
	}
	version, missing := dataset.Version(j.claim.Days())
	if missing != nil {
		return nil, client.ErrBehind
	}
	planned := &client.Request{
		ID: j.id.text, Dataset: datasetID, Claim: j.claim.Budget(), Text: j.text,
		Sampler: uint32(r.model.noteSubmission(r.token, j)), Plan: j.text,
		Data: client.Pin{Version: version, History: dataset.History(version)}, Patience: j.patience,
		Fingerprint: fmt.Append(nil, j.claim.First, j.claim.Last), Reuse: j.reuse, NoiseSize: 1 / float64(j.claim.Cost), Tables: r.upkeep.tablesOf(j),
	}
	if id := j.claim.Project; id != 0 {
		if planned.Project = r.view.ProjectByID(id); planned.Project == nil || planned.Project.State == apitypes.ProjectPending {
			return nil, client.ErrBehind
		}
		j.projectVersion = min(cmp.Or(j.projectVersion, planned.Project.Changed), planned.Project.Changed)
	}
	if r.sharing != nil && j.reuse && r.chance(0.5) {
		planned.Derived = derive(planned, dataset)
	}
	j.id.lacksIntent = j.id.lacksIntent || r.client.Intents.Vault == nil || r.view.Vault == nil || !r.view.Allows(catalog.Release070)
	stored, err := r.checked(func(ctx context.Context) (*client.Job, error) { return r.submitWithHazards(ctx, j, planned) })
	j.conflicted = j.conflicted || errors.Is(err, client.ErrConflict)
	return stored, err
}

func (r *request) locate() (*client.Job, error) {
	return r.checked(func(ctx context.Context) (*client.Job, error) { return r.client.Find(ctx, r.user, r.about.text) })
}

func (r *request) cancel() (*client.Job, error) {
	stored, err := r.checked(func(ctx context.Context) (*client.Job, error) { return r.client.Cancel(ctx, r.user, r.about.text) })
	if err == nil && stored.Unsent {
		r.count("job: cancelled before it arrived")
		r.about.void = true
	}
	return stored, err
}

// watch returns the job's final state if it comes in time, and otherwise the waiting one.
func (r *request) watch(waiting *client.Job, wait time.Duration) (*client.Job, error) {
	before := r.question()
	stored, err := r.client.Await(r.jobOf(waiting.Text).asConnection(), r.user, waiting, wait)
	if stored != waiting {
		r.model.replied(before, stored, err)
	}
	return stored, err
}

// A question is what was true before the ledger was asked about an ID.
type question struct {
	about             *jobID
	logged, tokenVoid bool
}

func (r *request) question() question {
	logged := slices.ContainsFunc(r.about.jobs, func(j *job) bool { return j.logged != nil })
	return question{r.about, logged || r.about.ended, r.token.void}
}

// checked shows the model what the ledger replies.
func (r *request) checked(ask func(context.Context) (*client.Job, error)) (*client.Job, error) {
	before := r.question()
	stored, err := ask(context.Background())
	r.model.replied(before, stored, err)
	return stored, err
}
