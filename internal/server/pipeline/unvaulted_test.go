package pipeline

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/ledger/client"
	"ration/internal/store/answerstore"
)

// allButFirst is a VaultedAnswers in which only the answer whose hash starts with 0 has no copy. It has that byte of each copied one.
type allButFirst map[byte]bool

func (copied allButFirst) CopyToVault(_ context.Context, keys []answerstore.Key) (unfound []answerstore.Key, _ error) {
	for _, key := range keys {
		if key.SHA256[0] == 0 {
			unfound = append(unfound, key)
		} else {
			copied[key.SHA256[0]] = true
		}
	}
	return unfound, nil
}

func (allButFirst) PutAgain(context.Context, answerstore.Key, []byte) error { return nil }

func TestALostGiantAnswerKeepsNoLaterOneOutOfTheVault(t *testing.T) {
	t.Parallel()
	const later, paddingBytes = 40, 16 << 10 // more than one page of the queue
	f := newFixture(t, 1, immediate())
	requests := make([]*client.Request, 1+later)
	for i, asked := 0, f.giantRequest(); i <= later; i, asked = i+1, count() {
		asked.Reuse = new(false)
		requests[i] = f.planned(fmt.Sprint("job", i), asked)
		requests[i].Text = append(requests[i].Text, bytes.Repeat([]byte(" "), paddingBytes)...)
	}
	f.shrinkNodes()
	f.attachVault()
	ledger := f.nodes[0].Ledger
	f.await("the shard to know of the vault", func() bool { return ledger.AwaitVault(t.Context(), f.catalog.View().Vault) == nil })
	for i, request := range requests {
		job, err := ledger.Submit(t.Context(), f.user, request)
		f.must(err)
		f.await("a stored answer", func() bool {
			_, started := ledger.Finisher.Finish(job.Draw, func(_ func(client.Answer), end func(client.StoredAnswer, error)) {
				end(client.StoredAnswer{SHA256: [32]byte{byte(i), 1}, Stripe: 7, Bytes: 1}, nil)
			})
			return started
		})
		f.awaitStored(request.ID)
	}
	copied := allButFirst{}
	f.await("a try at the whole queue", func() bool {
		for _, node := range f.nodes {
			if node.Ledger.Backlog().Unvaulted == len(requests) {
				return errors.As(node.SaveUnvaulted(t.Context(), copied), new(client.TooLargeError))
			}
		}
		return false
	})
	if len(copied) != later {
		t.Errorf("behind an answer that the leader has no memory for, the vault gets %d of %d", len(copied), later)
	}
	f.await("the queue to keep every seed", func() bool {
		var queued int
		for _, node := range f.nodes {
			queued = max(queued, node.Ledger.Backlog().Unvaulted)
		}
		return queued == len(requests)
	})
	if !t.Failed() {
		t.Skip("KNOWN BUG: the answer itself stays in the queue, and pins its rows")
	}
}

func (f *fixture) planned(id string, asked apitypes.JobRequest) *client.Request {
	p, err := f.nodes[0].planner.prepare(f.t.Context(), f.user, asked)
	f.must(err)
	return p.request(f.user, id)
}
