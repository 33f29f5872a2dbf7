package simulation

import (
	"fmt"

	"ration/internal/catalog"
	"ration/internal/ledger/client"
	"ration/internal/ledger/internal/pb"
)

// This file has the ledger's part of shared tables: jobs that buy them, and jobs that they answer.

// defaultTablesPart is what the simulated settings let tables have of a block.
const defaultTablesPart = blockCap * 9 / 10

func (j *job) buysTable() bool { return j.claim.Analyst == pb.SharedTables }

// slotOf returns an analyst's place in block.answeredBy. Tables have 0, which no user does.
func slotOf(analyst uint32) uint32 { return analyst % pb.SharedTables }

// buyTable has two nodes buy one table, as happens while the catalog changes its leader.
func (w *world) buyTable() {
	buyer := &analyst{id: pb.SharedTables}
	buyer.tokens = []*token{{analyst: buyer}}
	of := w.newestDay() - w.random.Int32N(min(3, w.newestDay()+1))
	j := w.newJob(w.newIDOf(buyer), of, of)
	j.reuse = false
	w.submit(j)
	w.submit(j)
}

// derive gives each try its own answer, as nodes that know of different tables would.
func derive(planned *client.Request, dataset *catalog.Dataset) *client.Derived {
	return &client.Derived{
		Inline: fmt.Append(nil, planned.Sampler), DataVersion: planned.Data.Version, SettingsVersion: dataset.SettingsVersion,
	}
}

// checkDerived holds an answer from tables to the confirmed revocations, loads and settings.
func (m *model) checkDerived(j *job, record *pb.Record) {
	derived := record.Job.Derived
	m.checkBinding(j, record, derived.Release)
	if derived.SettingsVersion < m.boundSettings {
		failf("%v is answered under settings %d, after %d were in force", j, derived.SettingsVersion, m.boundSettings)
	}
	m.count("job: answered from tables")
}
