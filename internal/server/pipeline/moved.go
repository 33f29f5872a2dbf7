package pipeline

import (
	"context"
	"crypto/sha256"
	"slices"
	"strings"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/ledger/client"
	"ration/internal/schema"
)

// A request's days can follow from a lookup, so an update can give it another home. Its ID's claims show that
// only while the two homes or the index are in touch. So a job first hears from each home that the
// same request had before, until the update is settled. See journal/one-meaning.md and journal/intents.md.

// mostEarlierPlans bounds the work of finding those homes. Beyond it, every shard of the request's range counts as one.
const mostEarlierPlans = 64

// mayHaveMoved reports whether an update after a version, a change of a view, a load or a new day may have given a request another home.
func (s *Service) mayHaveMoved(user *catalog.User, r resolved, after uint64) bool {
	return s.Ledger.Shards() > 1 &&
		(r.followsTime() || r.dataset.Revision > after && len(lookupsNamedIn(r.asked, r.dataset.Schema)) > 0 || viewsMayHaveChanged(s.Catalog.View(), user, r.asked))
}

// ruleOutEarlierHomes returns nil only if no other shard has the job, or can still take it, under an earlier meaning.
func (s *Service) ruleOutEarlierHomes(ctx context.Context, user *catalog.User, sent apitypes.JobRequest, p prepared, job *client.Request) error {
	if !s.mayHaveMoved(user, p.resolved, s.Catalog.View().IDsSettled()) {
		return nil
	}
	sent.Views = p.asked.Views
	shards, named := s.Ledger.Shards(), sent.Days()
	if lacksRange(sent) {
		named = day.Range{Last: day.Day(shards * day.RunDays)}
	}
	others := slices.DeleteFunc(ledger.ShardsOf(named, shards), func(shard int) bool { return shard == s.Ledger.Home(p.Days) })
	unsure, err := s.Ledger.RuleOut(ctx, user, job, others)
	if len(unsure) == 0 {
		return err
	}
	if p.followsTime() || viewsMayHaveChanged(s.Catalog.View(), user, p.asked) { // no earlier definition is kept
		return s.Ledger.MustRuleOut(ctx, user, job, unsure)
	}
	homes, err := s.earlierHomes(ctx, sent, p.dataset, unsure)
	if err != nil {
		return err
	}
	return s.Ledger.MustRuleOut(ctx, user, job, homes)
}

// earlierHomes returns those of some shards that a request had as its home under an earlier revision whose update is not settled.
func (s *Service) earlierHomes(ctx context.Context, sent apitypes.JobRequest, dataset *catalog.Dataset, among []int) (homes []int, err error) {
	view := s.Catalog.View()
	for revision, plans := dataset.Revision, 0; revision > view.IDsSettled() && len(homes) < len(among); {
		later := lookupsNamedIn(sent, dataset.SchemaAt(revision))
		revision = dataset.RevisionAsOf(revision - 1)
		if slices.Equal(later, lookupsNamedIn(sent, dataset.SchemaAt(revision))) {
			continue
		}
		if plans++; plans > mostEarlierPlans {
			return among, nil
		}
		err := s.Admission.Plan(ctx, func(planning *admission.Planning) error {
			statement, err := parse(sent, planning)
			if err != nil {
				return err
			}
			earlier := dataset.Under(revision)
			asked, _, err := withRange(sent, statement, earlier, nil)
			if err != nil {
				return err
			}
			plan, err := planStatement(view, statement, earlier, asked)
			if err != nil {
				return err
			}
			if home := s.Ledger.Home(plan.Days); slices.Contains(among, home) && !slices.Contains(homes, home) {
				homes = append(homes, home)
			}
			return nil
		})
		if err != nil && !isRefusal(refusal(err)) {
			return nil, err
		}
	}
	return homes, nil
}

// lookupsNamedIn returns the hashes of at least those that a query reads, and of any vocabulary. It spares a kept plan's query from being parsed again.
func lookupsNamedIn(request apitypes.JobRequest, dataset *schema.Dataset) (hashes [][sha256.Size]byte) {
	sql := strings.ToLower(string(appendViews([]byte(request.SQL), request.Views)))
	for _, lookup := range dataset.Lookups {
		if strings.Contains(sql, lookup.Name) {
			hashes = append(hashes, lookup.Digest())
		}
	}
	if dataset.Vocabulary != nil && strings.Contains(sql, "concept") { // as the name of each of its tables has
		hashes = append(hashes, dataset.Vocabulary.Hash())
	}
	return hashes
}
