package catalog

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/catalog/catalogpb"
)

// After a rollback the catalog may name files that the nodes have deleted, since a checkpoint of the lost history
// replaced them. Their rows are then only in that history's files, so its changes of the rows are committed
// again. journal/regaining-loads.md has the argument.

// A rowsState stands for all that a dataset's files follow from. It includes no version, so two histories can share one.
type rowsState [sha256.Size]byte

func (d *Dataset) rowsState() rowsState {
	text := fmt.Append(slices.Clip(d.schemaJSON), d.HashKey, d.History(math.MaxUint64), d.Sources, len(d.earlier))
	if d.OnSegments() {
		text = fmt.Append(text, d.Storage.Newest.Number, d.Storage.Newest.digest)
	}
	return sha256.Sum256(append(text, d.Senders.assignments()...))
}

// A lostPath is the way that one dataset's rows took in a lost history.
type lostPath struct {
	end *Dataset
	// steps has the change that followed each state.
	steps map[rowsState]*catalogpb.Entry
	// isBegun says that this node has reported the regaining. It then goes to the end, even past a state whose files are whole.
	isBegun bool
}

// stepFrom returns the lost change that followed a dataset's state, or nil.
func (l *lostPath) stepFrom(dataset *Dataset) *catalogpb.Entry {
	return l.steps[dataset.rowsState()]
}

// A FileSearch reports whether some node has each file of a dataset's newest rows.
type FileSearch = func(context.Context, *Dataset) bool

// RowFiles is what a regaining needs of the store. The Dataset values may be of a lost history.
type RowFiles interface {
	FindsAllFiles(context.Context, *Dataset) bool
	// CopyAllFiles gives each file of a dataset's newest rows as many synced copies as a load's.
	CopyAllFiles(context.Context, *Dataset) error
}

// regaining is what a node has made of its salvaged copies.
type regaining struct {
	followed sync.Map // its keys are the files whose paths are in open, or settled
	open     sync.Map // its keys are the *lostPath that are not settled
}

// MayRegain reports whether this node may yet bring back some rows of a dataset whose files nobody has.
func (c *healer) MayRegain(ctx context.Context, dataset uint32, findsAllFiles FileSearch) bool {
	isUnread := func(path string) bool { _, found := c.regaining.followed.Load(path); return !found }
	c.Refresh(ctx)
	if !c.passBarrier(ctx) || c.hasCopyToSalvage() || slices.ContainsFunc(c.file.pathsWith(salvagedPrefix), isUnread) {
		return true
	}
	for lost := range c.regaining.open.Range {
		if end := lost.(*lostPath).end; end.ID == dataset && findsAllFiles(ctx, end) {
			return true
		}
	}
	return false
}

// RegainLoads deals, in the background, with the loads of each history that this node has had and the catalog has lost.
func (c *healer) RegainLoads(files RowFiles) {
	c.spawn(func() {
		for len(c.file.setAsidePaths()) > 0 {
			if !c.sleep(resendInterval) {
				return
			}
		}
		for _, path := range c.file.pathsWith(salvagedPrefix) {
			c.spawn(func() { c.regainFile(path, files) })
		}
	})
}

// regainFile deletes a salvaged copy once no dataset can need it. After an error it waits for the node's next start.
func (c *healer) regainFile(path string, files RowFiles) {
	history, err := readHistory(path)
	open := lostPaths(c.FirstView(), history, c.View().Forks.Common)
	for _, lost := range open {
		c.regaining.open.Store(lost, nil)
	}
	c.regaining.followed.Store(path, nil)
	settle := func(lost *lostPath) bool {
		isSettled := c.regain(lost, files)
		if isSettled {
			c.regaining.open.Delete(lost)
		}
		return isSettled
	}
	for len(open) > 0 {
		if open = slices.DeleteFunc(open, settle); !c.sleep(pollInterval) {
			return
		}
	}
	if err == nil {
		err = os.Remove(path)
	}
	if err != nil {
		c.config.Logger.Error("cannot use a copy of the catalog that was set aside", "error", err)
	}
}

// lostPaths follows a lost history from a view. Up to the version common, the catalog has the same entries.
func lostPaths(view *View, history [][]byte, common uint64) (paths []*lostPath) {
	steps := map[uint32]map[rowsState]*catalogpb.Entry{}
	for _, encoded := range history {
		entry := decodeEntry(encoded)
		next := view.replay(entry)
		for _, before := range view.Datasets() {
			switch after := next.DatasetByID(before.ID); {
			case after == before || entry.Version <= common || after.rowsState() == before.rowsState():
			case isReclaim(entry.GetCommitLoad()): // a job may have read its days since, so only the vault may bring it back
				delete(steps, before.ID)
			case steps[before.ID] == nil:
				steps[before.ID] = map[rowsState]*catalogpb.Entry{before.rowsState(): entry}
			default:
				steps[before.ID][before.rowsState()] = entry
			}
		}
		view = next
	}
	for _, dataset := range view.Datasets() {
		if !dataset.KeepsBlocks() && len(dataset.Loads) > 0 {
			paths = append(paths, &lostPath{end: dataset, steps: steps[dataset.ID]})
		}
	}
	return paths
}

// regain leads a dataset along a lost path if the files at its end are whole. It returns false if it is to be called again.
func (c *healer) regain(lost *lostPath, files RowFiles) (isSettled bool) {
	view := c.View()
	dataset := view.DatasetByID(lost.end.ID)
	// A vault must have a checkpoint's files before the catalog names them.
	if dataset == nil || lost.stepFrom(dataset) == nil || view.Vault != nil {
		return true
	}
	isWhole := !lost.isBegun && files.FindsAllFiles(c.ctx, dataset)
	if isWhole && (!view.Allows(Release070) || dataset.History(math.MaxUint64) == lost.end.History(math.MaxUint64)) {
		return true
	}
	if !files.FindsAllFiles(c.ctx, lost.end) {
		return false
	}
	var err error
	if isWhole {
		err = c.repeatAtOnce(lost, files)
	} else {
		err = c.repeatSteps(lost, view)
	}
	if err != nil {
		c.config.Logger.Warn("cannot repeat a lost load", "dataset", dataset.Schema.Name, "error", err)
	}
	return err == nil
}

// report returns the entry that tells stewards of the regaining.
func (l *lostPath) report() *catalogpb.Entry {
	last := time.UnixMilli(l.end.Loads[len(l.end.Loads)-1].unixMillis).UTC()
	loss := fmt.Sprintf("after a rollback, some rows of %s were only in the files of loads that the catalog had lost, so the cluster repeats those loads itself, "+
		"up to that of %s: don't make them again", l.end.Schema.Name, last.Format(time.RFC3339))
	change := &catalogpb.Entry_ReportLoss{ReportLoss: &catalogpb.ReportLoss{Loss: loss}}
	return &catalogpb.Entry{Id: fmt.Appendf(nil, "regain %x", l.end.rowsState()), Change: change}
}

// repeatAtOnce is for a dataset whose files are whole, so it risks none of their rows, and no job that reads them.
func (c *healer) repeatAtOnce(lost *lostPath, files RowFiles) error {
	counted := c.View().Version
	proposal, err := c.sequenceOf(lost, counted) // first, so that no file is spread in vain
	if proposal == nil {
		return err
	}
	if err := files.CopyAllFiles(c.ctx, lost.end); err != nil {
		return err
	}
	if proposal, err = c.sequenceOf(lost, counted); proposal != nil {
		_, err = c.commit(c.ctx, ClusterActor, proposal)
	}
	return err
}

// sequenceOf returns the proposal that takes a lost path, if its files were counted after a version. With no error, nil means that none can.
func (c *healer) sequenceOf(lost *lostPath, counted uint64) (*catalogpb.Entry, error) {
	entries, err := c.log().after(1, math.MaxInt)
	if err != nil {
		return nil, err
	}
	view := c.FirstView() // a View shares memory with those that follow it, so the steps are tried on one of its own
	for _, encoded := range entries {
		view = view.replay(decodeEntry(encoded))
	}
	if counted < view.lastRemoval || view.Vault != nil || lost.stepFrom(view.DatasetByID(lost.end.ID)) == nil {
		return nil, errors.New("the nodes, the vault or the dataset changed meanwhile")
	}
	steps, err := lost.stepsAtOnce(c.ctx, view)
	if errors.Is(err, errOlderRowsInUse) {
		return nil, err
	} else if err != nil {
		c.config.Logger.Warn("a lost load must be made again", "dataset", lost.end.Schema.Name, "reason", err)
		return nil, nil
	}
	return &catalogpb.Entry{Seen: new(view.Version), Change: &catalogpb.Entry_Sequence{Sequence: &catalogpb.Sequence{Steps: steps}}}, nil
}

// mostSequenceBytes bounds the steps of one proposal.
const mostSequenceBytes = 16 << 20

var errOlderRowsInUse = errors.New("a paid job may still need an older checkpoint")

// stepsAtOnce returns the report and the rest of a path, as they apply after a view. They keep the view's oldest
// checkpoint, unless they cut its buckets: both checkpoints must have the same.
func (l *lostPath) stepsAtOnce(ctx context.Context, view *View) (steps []*catalogpb.Entry, err error) {
	start, bytes := view.DatasetByID(l.end.ID), 0
	cuts := len(l.end.Storage.Newest.Manifests) != len(start.Storage.Newest.Manifests)
	for step := signed(ctx, ClusterActor, l.report()); ; {
		step.Id = []byte(rand.Text())
		if view, err = view.Apply(step); err != nil {
			return nil, err
		}
		steps, bytes = append(steps, step), bytes+proto.Size(step)
		dataset := view.DatasetByID(l.end.ID)
		switch next := l.stepFrom(dataset); {
		case dataset.Storage.Losses != start.Storage.Losses, cuts && !dataset.servesAllJobsOf(start):
			return nil, errors.New("the lost changes would give up files that a paid job may need")
		case cuts && start.Storage.Oldest != start.Storage.Newest:
			return nil, errOlderRowsInUse
		case bytes > mostSequenceBytes:
			return nil, errors.New("too many changes were lost")
		case dataset.rowsState() == l.end.rowsState():
			return steps, nil
		case next == nil:
			return nil, errors.New("the dataset has changed since")
		default:
			step = signed(ctx, next.Actor, repetition(next, dataset, view.Version))
			if checkpoint := step.GetCheckpoint(); checkpoint != nil && !cuts {
				checkpoint.Oldest = start.Storage.Oldest.Number
			}
		}
	}
}

// servesAllJobsOf reports whether a dataset still has the rows of any job that an earlier state's newest checkpoint and loads could serve.
func (d *Dataset) servesAllJobsOf(earlier *Dataset) bool {
	then, _ := earlier.Version(earlier.LoadedDays())
	now, _ := d.Version(earlier.LoadedDays())
	return now == then && !earlier.LoadedSince(earlier.Storage.Newest.Version)
}

// repeatSteps reports the regaining, and commits the rest of a lost path.
func (c *healer) repeatSteps(lost *lostPath, view *View) error {
	dataset := view.DatasetByID(lost.end.ID)
	_, err := c.commit(c.ctx, ClusterActor, lost.report())
	for lost.isBegun = true; err == nil; {
		view = c.View()
		dataset = view.DatasetByID(dataset.ID)
		step := lost.stepFrom(dataset)
		if step == nil {
			return nil
		}
		_, err = c.commit(c.ctx, step.Actor, repetition(step, dataset, view.Version))
	}
	return err
}

// repetition returns a lost change with the present history's versions. The catalog refuses it if the dataset's rows have changed since version.
func repetition(lost *catalogpb.Entry, dataset *Dataset, version uint64) *catalogpb.Entry {
	entry := &catalogpb.Entry{Change: proto.CloneOf(lost).Change}
	switch change := entry.Change.(type) {
	case *catalogpb.Entry_CommitLoad:
		load := change.CommitLoad
		load.Appends, load.BaseVersion, load.Alone = appends(load), nil, true
		load.Begun, load.History, load.Counted = version, dataset.History(version), version
	case *catalogpb.Entry_Checkpoint:
		checkpoint := change.Checkpoint
		if i := slices.IndexFunc(dataset.Loads, func(load Load) bool { return load.History == checkpoint.History }); i >= 0 {
			checkpoint.Version = dataset.Loads[i].Version
		}
		checkpoint.Oldest, checkpoint.Counted = checkpoint.Number, version
	case *catalogpb.Entry_UpdateDataset:
		change.UpdateDataset.BaseRevision = dataset.Revision
	case *catalogpb.Entry_Migrate:
		change.Migrate.Counted = version
	}
	return entry
}
