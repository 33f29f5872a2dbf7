package simulation

import (
	"context"
	"io"
	"time"

	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogpb"
	"ration/internal/day"
	"ration/internal/ledger/client"
	"ration/internal/ledger/internal/pb"
	"ration/internal/server/account"
)

// RunWithPayment plays a seed in which the steward has the dataset pay for shapes, beside jobs, loads and faults.
func RunWithPayment(seed uint64, trace io.Writer) Report {
	return play(seed, trace, (*world).withPayment)
}

func (w *world) withPayment() {
	w.sliced, w.release = w.chance(0.5), catalog.ThisRelease
	w.found()
	w.after(w.between(0, 6*time.Second), func() { w.pay(3) })
	if w.storm(faults); !w.reckless {
		w.demandProgress()
		w.audit()
	}
}

func (c *catalogLog) takeStep(step catalogpb.DeleteDataset_Step) (version uint64) {
	change := &catalogpb.DeleteDataset{Dataset: datasetName, Id: datasetID, Step: step, Closed: c.dataset().Closed}
	return c.commit(&catalogpb.Entry{Change: &catalogpb.Entry_DeleteDataset{DeleteDataset: change}})
}

// pay closes the dataset, and has the production code read its spend. It tries again if a load comes between.
func (w *world) pay(tries int) {
	closed := w.takeStep(catalogpb.DeleteDataset_CLOSE_TO_PAY)
	isOver := false
	w.ask(&clientCall{name: "payment", shard: everyShard}, func(t *task) error {
		t.learn(w.views[closed-1])
		view := t.view
		if view.Version < closed {
			return client.ErrBehind
		}
		price, err := (&account.Service{Client: t.client}).PriceOfLanes(context.Background(), view.User(1), view, view.DatasetByID(datasetID))
		if err != nil || isOver {
			return err
		}
		isOver = true
		if len(price.FullDays) > 0 {
			w.count("confirmed: a day can't pay for shapes")
		} else if w.commitCensus(view) {
			return nil
		}
		if w.dataset().Closed != 0 {
			w.takeStep(catalogpb.DeleteDataset_REOPEN)
		} else if tries > 1 {
			w.pay(tries - 1)
		}
		return nil
	})
}

// commitCensus reports whether the catalog takes a census that was checked in a view.
func (c *catalogLog) commitCensus(checked *catalog.View) bool {
	dataset, newest := checked.DatasetByID(datasetID), c.newestDay()
	entry := &catalogpb.Entry{Change: &catalogpb.Entry_CommitLoad{CommitLoad: &catalogpb.CommitLoad{
		Dataset: datasetName, LoadId: c.drawID(), LastDay: newest, Appends: true, Delivery: &catalogpb.Delivery{Kind: uint32(bucket.TakeCensus)},
		Begun: checked.Version, History: dataset.History(checked.Version), Counted: checked.Version,
	}}}
	if _, err := c.latest().Apply(entry); err != nil {
		c.count("confirmed: a payment for shapes was overtaken")
		return false
	}
	c.count("confirmed: payment for shapes")
	version := c.commit(entry)
	// The dataset was closed, so the payment binds at once.
	c.cluster.model.noteLoad(version, 0, newest, true)
	c.cluster.model.bindLoad(version, 0, newest)
	return true
}

// wasClosedAt reports whether a home that had a version of the catalog may cancel any job that it decides or ends.
func (m *model) wasClosedAt(version uint64) bool {
	return version > 0 && m.views[version-1].DatasetByID(datasetID).Closed != 0
}

// notePayment adds each day's whole fee to what it should have spent, when its shard first hears of the payment.
func (m *model) notePayment(shard int, configure *pb.Configure) {
	for _, change := range configure.GetDatasets() {
		if change.ShapesPayment == nil || m.logs[shard].hasPaid {
			continue
		}
		m.logs[shard].hasPaid = true
		for d := range m.blocks {
			if b := &m.blocks[d]; day.Day(d).Run().Shard(m.shards) == shard && b.answered.spend() > 0 {
				b.answered.base += b.answered.spend()*int64(change.ShapesPayment.PartsPerMillion)/1_000_000 + 1
			}
		}
	}
}
