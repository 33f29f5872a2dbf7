package pipeline

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"ration/internal/admission"
	"ration/internal/ledger/client"
	"ration/internal/store/answerstore"
)

// parallelRecoveries is how many lost answers are computed again at once.
const parallelRecoveries = 16

// VaultedAnswers is the part of answerstore.Store that SaveUnvaulted needs.
type VaultedAnswers interface {
	CopyToVault(ctx context.Context, keys []answerstore.Key) (unfound []answerstore.Key, err error)
	PutAgain(ctx context.Context, key answerstore.Key, answer []byte) error
}

// SaveUnvaulted gives the vault the answers that were stored without it, for the shards that this node leads.
// An answer of which no copy is left, as after a restore, is computed again from its seed.
func (s *Service) SaveUnvaulted(ctx context.Context, answers VaultedAnswers) error {
	ctx = admission.For(ctx, admission.Absentees)
	return s.Ledger.DrainUnvaulted(ctx, func(page []*client.Draw) error {
		var keys []answerstore.Key
		draws := map[answerstore.Key]*client.Draw{}
		for _, draw := range page {
			key := keyOf(*draw.Stored)
			keys, draws[key] = append(keys, key), draw
		}
		unfound, err := answers.CopyToVault(ctx, keys)
		if err != nil {
			return err
		}
		var recoveries errgroup.Group
		recoveries.SetLimit(parallelRecoveries)
		for _, key := range unfound {
			recoveries.Go(func() error {
				answer, err := s.executor.computeAgain(draws[key])
				if errors.Is(err, client.ErrHopeless) {
					s.Logger.Error("an answer has no copy, and cannot be computed again", "job", draws[key].Request.ID, "error", err)
					return nil // or it would keep all later answers out of the vault
				} else if err != nil {
					return err
				}
				return answers.PutAgain(ctx, key, answer.JSON)
			})
		}
		return recoveries.Wait()
	})
}

// computeAgain returns a stored answer's very bytes. It fails with client.ErrHopeless if no later try could.
func (ex *executor) computeAgain(draw *client.Draw) (answer client.Answer, err error) {
	t := &turn{ctx: admission.For(ex.ctx, uint32(draw.Request.Claim.Analyst))}
	defer t.end()
	dataset, err := ex.planner.pinnedData(t.ctx, draw)
	switch days := draw.Request.Claim.Days; {
	case errors.Is(err, client.ErrOtherData), err == nil && ex.Rows.Lost(dataset, days):
		return answer, errors.Join(client.ErrHopeless, errors.New("its rows are lost"))
	case err != nil:
		return answer, err
	case !ex.Rows.Reachable(dataset, days): // a scan that fails would still take its time
		return answer, client.ErrFinishing
	}
	plan, err := ex.prepareCharged(draw, t)
	if err == nil {
		answer, err = ex.compute(draw, plan, t)
	}
	if err == nil && answer.SHA256 != draw.Stored.SHA256 {
		ex.alarm(uint32(draw.Request.Claim.Analyst), draw.Request.ID)
		return client.Answer{}, client.ErrHopeless
	}
	return answer, err
}
