package pipeline

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"testing"

	"ration/internal/audit/receipt"
	"ration/internal/ledger/client"
)

func TestAnExcerptThatRelease050StoredAsARecipeKeepsItsBytes(t *testing.T) {
	f := newFixture(t, 1, immediate())
	asked, node := f.buyLargeAnswer(), f.nodes[0]
	p, err := node.planner.prepare(t.Context(), f.user, asked)
	f.must(err)
	request := p.request(f.user, "excerpt")
	_, err = node.decide(t.Context(), f.user, p, request, nil)
	whole, isHeld := errors.AsType[client.HasWhole](err)
	if !isHeld {
		t.Fatalf("no answer holds the excerpt: %v", err)
	}
	excerpt, err := node.excerpt(t.Context(), p, whole.Draw)
	f.must(err)
	sum := sha256.Sum256(excerpt.large)
	text, err := json.Marshal(map[string]any{
		"plan": nameOf(p.Plan, p.dataset), "sampler": p.Sampler(), "noise": receipt.AppendNoise(nil, p.Noises), "cost": p.Cost, "slice": []byte(p.Slice),
		"notes": p.notesOfFree(excerptNote, whole.Data.Version), "sha256": sum[:],
	})
	f.must(err)
	_, err = node.decide(t.Context(), f.user, p, request, newFreeAnswer(p.dataset, excerpt.derived, append([]byte("excerpt 1\n"), text...), 0))
	f.must(err)

	first := f.answered(1, "excerpt", asked)
	if first.Charged != 0 || f.drawOf("excerpt").Stored != nil || !bytes.Equal(first.Answer, excerpt.large) {
		t.Errorf("the job paid %s, or has other bytes, or they were stored", first.Charged)
	}
	f.wantSameRetry("excerpt", asked, first)
}
