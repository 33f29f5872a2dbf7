package client

import (
	"context"
	"errors"

	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
)

// ErrNoRoom says that a shared table was not bought, and that its ID is still free.
var ErrNoRoom = errors.New("the table does not fit its day, or the day has been loaded again")

// Derived is an answer that a node has added up from shared tables.
type Derived struct {
	// The answer is Inline, or else Stored.
	Inline []byte
	Stored *StoredAnswer
	// Sources names the tables' charges, as a receipt does.
	Sources []byte
	// DataVersion is the newest load that any of them read.
	DataVersion uint64
	// Tables has the key of each table that it reads.
	Tables []uint64
	// SettingsVersion is that of the settings which allowed those tables.
	SettingsVersion uint64
}

func (d *Derived) message() *pb.Derived {
	if d == nil {
		return nil
	}
	release := &pb.Release{Answer: d.Inline, DataVersion: d.DataVersion}
	if stored := d.Stored; stored != nil {
		release.ChargedMillis, release.AnswerSha256 = stored.Millis, stored.SHA256[:]
		release.AnswerStripe, release.AnswerBytes = uint32(stored.Stripe), uint32(stored.Bytes)
	}
	return &pb.Derived{Release: release, Sources: d.Sources, Tables: d.Tables, SettingsVersion: d.SettingsVersion}
}

func derivedOf(logged *pb.Derived) *Derived {
	if logged == nil {
		return nil
	}
	derived := &Derived{Inline: logged.Release.GetAnswer(), Sources: logged.Sources, DataVersion: logged.Release.GetDataVersion()}
	if logged.Release.GetAnswerSha256() != nil {
		derived.Stored = storedIn(logged.Release)
	}
	return derived
}

// Tables returns the jobs that have bought tables for a run of days, in the order that their
// answers were stored, and without the first skip. After an error it returns those that it has read.
func (c *Client) Tables(ctx context.Context, dataset uint32, run day.Run, skip int) (jobs []*Job, err error) {
	for more := true; more; {
		read := &pb.ReadTables{Dataset: dataset, Run: int32(run), Skip: uint64(skip + len(jobs))}
		reply, err := c.ask(ctx, run.Shard(c.Shards()), required, &pb.Request{Kind: &pb.Request_Tables{Tables: read}})
		if err != nil {
			return jobs, err
		}
		for _, record := range reply.Pages {
			jobs = append(jobs, JobOf(pb.Decode[pb.Record](record), nil))
		}
		more = reply.Next != 0
	}
	return jobs, nil
}

// Waiting returns a page of the jobs that wait at a home for a dataset's budget, and allow reuse.
// from is 1, or the next of an earlier call, which is 0 at the end or after an error.
func (c *Client) Waiting(ctx context.Context, home int, dataset uint32, from uint64) (jobs []*Job, next uint64, err error) {
	read := &pb.ReadTables{Dataset: dataset, WaitingFrom: from}
	reply, err := c.ask(ctx, home, required, &pb.Request{Kind: &pb.Request_Tables{Tables: read}})
	for _, record := range reply.GetPages() {
		jobs = append(jobs, JobOf(pb.Decode[pb.Record](record), nil))
	}
	return jobs, reply.GetNext(), err
}

// TableUses counts, by the key of each table, the jobs on some days that it has helped to answer.
func (c *Client) TableUses(ctx context.Context, dataset uint32, days day.Range) (map[uint64]uint64, error) {
	const noRun = -1 << 31
	read := &pb.ReadTables{Dataset: dataset, Run: noRun, Uses: true}
	replies, err := c.askEach(ctx, ledger.ShardsOf(days, c.Shards()), required, &pb.Request{Kind: &pb.Request_Tables{Tables: read}})
	uses := map[uint64]uint64{}
	for _, reply := range replies {
		for _, use := range reply.GetTableUses() {
			uses[use.Table] += use.Jobs
		}
	}
	return uses, err
}
