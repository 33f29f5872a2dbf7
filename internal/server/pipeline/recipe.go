package pipeline

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"time"

	"ration/internal/admission"
	"ration/internal/ledger/client"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/slicing"
)

// recipeMark starts a recipe, and has its format's number. No answer starts so, since an answer is JSON.
const recipeMark = "excerpt 1\n"

// recipe stands in a job's record for an excerpt that is too large to be kept there. With the job's request and the
// whole answer, it decides every byte, so each read works the excerpt out again. Only release 0.5.0 and the nodes
// that ran beside it wrote one, so none names a sampler after expr.Sampler050. See journal/large-free-answers.md.
type recipe struct {
	// Plan, Sampler, Noise, Cost and Slice are what a charge would pin.
	Plan    []byte      `json:"plan"`
	Sampler uint32      `json:"sampler"`
	Noise   []byte      `json:"noise"`
	Cost    privacy.Rho `json:"cost"`
	Slice   []byte      `json:"slice"`

	Notes  []string `json:"notes"`
	SHA256 []byte   `json:"sha256"` // of the excerpt
}

var errOtherExcerpt = errors.New("the job's excerpt has other bytes than its record names")

// followRecipe returns the excerpt that a stored job's recipe stands for.
func (s *Service) followRecipe(ctx context.Context, stored *client.Job, text []byte, until time.Time) (answer client.Answer, err error) {
	var r recipe
	if err := json.Unmarshal(text, &r); err != nil {
		return answer, err
	}
	own := stored.Request
	own.Plan, own.Sampler, own.Noise, own.Claim.Cost, own.Claim.Sliced.Slice = r.Plan, r.Sampler, r.Noise, r.Cost, slicing.Slice(r.Slice)
	plan, err := s.planner.planWithoutRows(ctx, &client.Draw{Request: own})
	if err != nil {
		return answer, err
	}
	whole, err := s.planner.planWithoutRows(ctx, stored.Draw)
	if err == nil {
		answer, err = s.readAnswer(ctx, *stored.Draw.Whole, until)
	}
	if err == nil {
		answer.JSON, err = s.Excerpt(ctx, plan, whole, answer.JSON, r.Notes...)
	}
	if answer.SHA256 = sha256.Sum256(answer.JSON); err == nil && !bytes.Equal(answer.SHA256[:], r.SHA256) {
		err = errOtherExcerpt
	}
	return answer, err
}

// planWithoutRows is replan for work that reads no row, and so does not need the loads that a charge pinned.
func (pl *planner) planWithoutRows(ctx context.Context, draw *client.Draw) (plan *query.Plan, err error) {
	dataset, err := pl.datasetAsPlanned(ctx, &client.Job{Request: draw.Request})
	if err != nil {
		return nil, err
	}
	err = pl.Admission.Plan(ctx, func(planning *admission.Planning) error {
		plan, err = planCharged(draw, dataset, planning)
		return err
	})
	return plan, err
}
