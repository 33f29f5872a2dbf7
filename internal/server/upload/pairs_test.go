package upload

import (
	"errors"
	"fmt"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/catalog"
)

func pairsOf(ids ...uint64) (pairs []catalog.Pair) {
	for ; len(ids) > 0; ids = ids[2:] {
		pairs = append(pairs, catalog.Pair{From: ids[0], Into: ids[1]})
	}
	return pairs
}

func TestPairsLeadToOneKeptIDOrAreRefused(t *testing.T) {
	t.Parallel()
	earlier := new(catalog.Aliases).With(pairsOf(1, 2), 1, true).With(pairsOf(2, 3), 2, true)
	for _, c := range []struct {
		pairs []catalog.Pair
		want  string
	}{
		{pairsOf(5, 6, 4, 5), "[{5 6} {4 6}]"},
		{pairsOf(4, 5, 5, 6, 4, 6, 4, 5), "[{4 6} {5 6}]"},
		{pairsOf(4, 6, 4, 5, 5, 6), "[{4 6} {5 6}]"},
		{pairsOf(4, 4, 1, 2, 1, 3, 3, 1, 2, 1), "[]"},
		{pairsOf(4, 1), "[{4 3}]"},
		{pairsOf(1, 4, 3, 4), "[{3 4}]"},
		{pairsOf(1, 4), "pair 1"},
		{pairsOf(4, 5, 4, 6), "pair 2"},
		{pairsOf(4, 5, 5, 4), "pair 2"},
		{pairsOf(3, 4, 6, 7, 4, 1), "pair 3"},
	} {
		got := ""
		if p, err := resolvePairs(earlier, c.pairs); err == nil {
			got = fmt.Sprint(p.fresh)
		} else if refusal, ok := errors.AsType[*apitypes.Error](err); ok {
			got = fmt.Sprint("pair ", refusal.Position)
		}
		if got != c.want {
			t.Errorf("%v gave %s, want %s", c.pairs, got, c.want)
		}
	}
}

func TestTooManyIDsOfOnePersonAreRefusedEvenInTheLongestChain(t *testing.T) {
	t.Parallel()
	var pairs []catalog.Pair
	for id := range uint64(apitypes.MaxMergedPairs) {
		pairs = append(pairs, catalog.Pair{From: id, Into: id + 1})
	}
	if p, err := resolvePairs(nil, pairs[:mostIDsAtOnce]); err != nil || p.fresh[0].Into != mostIDsAtOnce {
		t.Errorf("got %v", err)
	}
	if _, err := resolvePairs(nil, pairs); !apitypes.HasCode(err, apitypes.CodeBadPair) {
		t.Errorf("got %v", err)
	}
}
