package catalog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"ration/internal/catalog/catalogpb"
	"ration/internal/kv"
)

// A machine that is rolled back unnoticed can make the group lose changes that nodes
// still have in their copies. If the group has decided nothing else since, it takes them
// back. Otherwise a copy that has them is forked. Only the group's leader can show that,
// at first or second hand. The node then sets its copy aside and starts again, and once it
// has the group's history it repeats the lost revocations and reports all that was lost.

// ErrForked is given to Config.Stop when the node must start again, with an empty copy.
var ErrForked = errors.New("this node's copy of the catalog has changes that the cluster has lost")

// lostChanges returns, as proposals, what the node's copy has beyond this replica. A
// leader has every committed change, so it finds some only after a rollback, or if it
// has been deposed and can commit nothing.
func (m *machine) lostChanges() (proposals []*catalogpb.Entry) {
	if m.catalog.View().Version <= m.view.Version {
		return nil
	}
	for _, encoded := range m.catalog.entriesAfter(m.view.Version) {
		entry := decodeEntry(encoded)
		if _, proposed := m.proposers[string(entry.Id)]; !proposed {
			entry.Version, m.proposers[string(entry.Id)] = 0, m.catalog.config.Self
			proposals = append(proposals, entry)
		}
	}
	return proposals
}

// passBarrier refuses a barrier that names an entry which the group does not have.
func (m *machine) passBarrier(proposal *catalogpb.Entry) *catalogpb.Outcome {
	barrier := proposal.GetBarrier()
	if barrier.Version > 1 {
		own := m.store.Get(entryKey(barrier.Version))
		if own == nil || !bytes.Equal(decodeEntry(own).Id, barrier.Id) {
			return &catalogpb.Outcome{Id: proposal.Id, Code: CodeStale, Message: "the catalog has lost a change"}
		}
	}
	return &catalogpb.Outcome{Id: proposal.Id, Version: m.view.Version}
}

// submitBarrier returns nil once the group has shown that it has the copy's newest entry, and View has caught up.
func (c *Catalog) submitBarrier() error {
	known := decodeEntry(c.entriesAfter(c.View().Version - 1)[0])
	barrier := &catalogpb.Barrier{Version: known.Version, Id: known.Id}
	_, err := c.submit(c.ctx, &catalogpb.Entry{Change: &catalogpb.Entry_Barrier{Barrier: barrier}}, decideTimeout)
	return err
}

// noteFork ends the use of the node's copy.
func (c *Catalog) noteFork() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.forked.Swap(true) {
		return
	}
	c.config.Logger.Error("this node's copy of the catalog has changes that the cluster has lost; setting it aside")
	if err := c.file.setAside(); err != nil {
		c.config.Logger.Error("cannot set the catalog aside; this node serves no clients until it is restarted", "error", err)
		return
	}
	c.config.Stop(ErrForked)
}

// salvageSetAside deals with the copies that noteFork has left, and then deletes them.
func (c *Catalog) salvageSetAside() {
	for _, path := range c.file.setAsidePaths() {
		for c.salvageFile(path) != nil {
			if !c.sleep(pollInterval) {
				return
			}
		}
	}
}

func (c *Catalog) salvageFile(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	entries, _ := readRecords(data)
	if err := c.salvage(c.ctx, entries); err != nil {
		return err
	}
	return os.Remove(path)
}

// Salvage returns nil once every change in a replica's kept state is in the catalog, or
// has been reported as lost.
func (c *Catalog) Salvage(ctx context.Context, kept kv.Store) error {
	return c.salvage(ctx, storedEntries(kept))
}

// salvage is given another history, from version 2. Several nodes may be given the same
// one, so all that it does can be repeated.
func (c *Catalog) salvage(ctx context.Context, history [][]byte) error {
	c.accept(history) // if that only continues the copy, the group takes it from there
	if !c.passBarrier(ctx) {
		return errors.New("the group has yet to confirm this node's copy")
	}
	present := map[string]bool{}
	for _, encoded := range c.entriesAfter(1) {
		present[string(decodeEntry(encoded).Id)] = true
	}
	var lost []*catalogpb.Entry
	for _, encoded := range history {
		entry := decodeEntry(encoded)
		if !present[string(entry.Id)] && entry.Actor != ClusterActor {
			lost = append(lost, entry)
		}
	}
	if len(lost) == 0 {
		return nil
	}
	for _, entry := range lost {
		if err := c.repeatRevocation(ctx, entry); err != nil {
			return err
		}
	}
	return c.ReportLoss(ctx, c.describeLost(lost))
}

// repeatRevocation makes a lost change again if it revoked tokens. It takes a new ID, so
// that every node finds the same changes lost.
func (c *Catalog) repeatRevocation(ctx context.Context, lost *catalogpb.Entry) error {
	if lost.GetRevokeTokens() == nil && !lost.GetAddToken().GetReplace() {
		return nil
	}
	_, err := c.commit(ctx, lost.Actor, &catalogpb.Entry{Id: slices.Concat([]byte("again "), lost.Id), Change: lost.Change})
	refusal, isRefused := errors.AsType[*Error](err)
	if isRefused && refusal.Code != CodeUnavailable {
		return nil // such as for a user who was lost too
	}
	return err
}

// describeLost logs every change, and returns a sentence with the first few.
func (c *Catalog) describeLost(lost []*catalogpb.Entry) string {
	const mostNamed = 10
	var names []string
	for _, entry := range lost {
		r := c.newRecord(entry)
		name := strings.TrimSpace(r.Kind + " " + r.User + r.Dataset)
		if r.From != nil {
			name += fmt.Sprintf(" from %s to %s", *r.From, *r.To)
		}
		names = append(names, name+" at "+r.Time.Format(time.RFC3339))
		c.config.Logger.Error("the catalog has lost a change", "change", names[len(names)-1], "actor", r.Actor)
	}
	if len(names) > mostNamed {
		names = append(names[:mostNamed], fmt.Sprintf("and %d more in the nodes' logs", len(names)-mostNamed))
	}
	return fmt.Sprintf("the catalog lost changes when a machine was rolled back (%s), and has repeated only the revocations", strings.Join(names, "; "))
}
