package pipeline

import (
	"cmp"
	"context"
	"slices"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger/budget"
	"ration/internal/ledger/client"
)

// A load ends the reuse of answers about its days, and spent days can't pay for new ones. The
// ledger still has each earlier answer under its question and its load, and each earlier table. So a job that can't run
// is offered the newest of those, and a job that names that load reuses it.

const codeNoEarlierAnswer = "no_earlier_answer"

const (
	// mostEarlierLoads bounds the look-ups that one offer costs a shard's leader. It is over a year of weekly erasures.
	mostEarlierLoads = 64
	// mostEarlierTables is how many of those loads' shared tables are tried as well: a week of nights.
	mostEarlierTables = 8
	// earlierPatience bounds what the search for an offer adds to a reply.
	earlierPatience = time.Second
)

// earlier returns the newest earlier load with an answer that a job could take, or nil.
func (s *Service) earlier(ctx context.Context, user *catalog.User, p prepared, request apitypes.JobRequest) *apitypes.Earlier {
	if !mayBeOffered(p, request) {
		return nil
	}
	loads := p.dataset.EarlierLoads(p.Days)
	var questions []*client.Request
	var inTables *apitypes.Earlier
	for _, load := range slices.Backward(loads[max(0, len(loads)-mostEarlierLoads):]) {
		request.EarlierLoad = load.Version
		if load.Revision() != p.Revision() {
			older, err := s.prepare(ctx, request)
			if err != nil {
				break // it names something that an update has added since
			}
			p = older
		}
		if len(questions) < mostEarlierTables {
			if m := s.matchTables(ctx, p, request); m != nil && m.Suffices() {
				inTables = describeLoad(p.dataset, load.Version)
				break
			}
		}
		questions = append(questions, p.request(user, "", request))
	}
	if len(questions) == 0 {
		return inTables
	}
	ctx, cancel := context.WithTimeout(ctx, earlierPatience)
	defer cancel()
	release, _ := s.Ledger.FirstReusable(ctx, user, p.dataset, questions) // after an error there is no offer
	if release == nil || !s.lastsForReuse(release.ChargedMillis) {
		return inTables
	}
	return describeLoad(p.dataset, release.DataVersion)
}

// earlierIfIdle is earlier, unless the caller's other reads would make it wait.
func (s *Service) earlierIfIdle(ctx context.Context, user *catalog.User, p prepared, request apitypes.JobRequest) *apitypes.Earlier {
	turn := s.Admission.TryRead(ctx)
	if turn == nil {
		return nil
	}
	defer turn.Release()
	return s.earlier(ctx, user, p, request)
}

func mayBeOffered(p prepared, request apitypes.JobRequest) bool {
	return request.MayReuse() && request.EarlierLoad == 0 && p.dataset.Settings.GetReuse() != budget.Reuse_REUSE_OFF
}

func isEarlierLoad(dataset *catalog.Dataset, days day.Range, version uint64) bool {
	return slices.ContainsFunc(dataset.EarlierLoads(days), func(load catalog.Load) bool { return load.Version == version })
}

// describeLoad gives no time for a load that a rollback of the catalog has lost.
func describeLoad(dataset *catalog.Dataset, version uint64) *apitypes.Earlier {
	earlier := &apitypes.Earlier{Load: version}
	if load := dataset.LoadAt(version); load != nil {
		earlier.Loaded = time.UnixMilli(load.Millis).UTC().Truncate(time.Second)
	}
	return earlier
}

// withEarlier takes an offer and a load, either of which may be nil.
func withEarlier(offer *apitypes.Offer, earlier *apitypes.Earlier) *apitypes.Offer {
	if earlier == nil {
		return offer
	}
	offer = cmp.Or(offer, &apitypes.Offer{})
	offer.Earlier = earlier
	return offer
}

func noEarlierAnswer() *apitypes.Reason {
	return &apitypes.Reason{Code: codeNoEarlierAnswer, Message: "That load has no answer to this question that is accurate enough, " +
		"open to you and within reach. A quote of the job without the load offers the newest that there is. Send that under a new ID."}
}
