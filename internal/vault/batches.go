package vault

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ration/internal/vault/register"
)

// A store may have ten million names. So stores are compared in batches, each of which has the names under one prefix.

// mostBatchNames bounds a batch of answers in one store, unless they are all in one folder. Tests lower it.
var mostBatchNames = 50_000

// A batch has the names under one prefix in each of some stores, in order. They are those of files that are alike in all three.
type batch [register.Stores][]string

func (b batch) has(m *member, name string) bool {
	_, isListed := slices.BinarySearch(b[m.index], name)
	return isListed
}

// inAny returns the names that one of some stores has.
func (b batch) inAny(stores []*member) (names []string) {
	for _, m := range stores {
		names = append(names, b[m.index]...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// A checklist has the prefixes whose batches have all succeeded, as true, and those that were too large for one, as false.
type checklist map[string]bool

// forEachBatch goes through the names under some prefixes. After an error, a call with the same checklist carries on.
func (c checklist) forEachBatch(ctx context.Context, stores []*member, prefixes []string, do func(batch) error) error {
	for _, prefix := range prefixes {
		isDone, isKnown := c[prefix]
		if isDone {
			continue
		}
		err := errLargeBatch
		if !isKnown {
			var listed batch
			if listed, err = listBatch(ctx, stores, prefix); err == nil {
				err = do(listed)
			}
		}
		if err == errLargeBatch {
			c[prefix] = false
			err = c.forEachBatch(ctx, stores, longerPrefixes(prefix), do)
		}
		if err != nil {
			return err
		}
		c[prefix] = true
	}
	return nil
}

var errLargeBatch = errors.New("the batch must be divided")

func listBatch(ctx context.Context, stores []*member, prefix string) (batch, error) {
	listed, isDivisible := batch{}, longerPrefixes(prefix) != nil
	calls, ctx := errgroup.WithContext(ctx)
	for _, m := range stores {
		calls.Go(func() error {
			var names []string
			err := repeat(ctx, patientTries, func() error {
				names = nil
				for name, err := range m.plain.List(ctx, prefix) {
					if err != nil || isDivisible && len(names) > mostBatchNames {
						return err
					}
					if isCopied(name) {
						names = append(names, name)
					}
				}
				return nil
			})
			if err != nil {
				return atStore(m.index, err)
			}
			if isDivisible && len(names) > mostBatchNames {
				return errLargeBatch
			}
			slices.Sort(names)
			listed[m.index] = names
			return nil
		})
	}
	err := calls.Wait()
	return listed, err
}

// longerPrefixes divides the answers under a prefix, in order. It returns nil for one folder of them, and for other files.
func longerPrefixes(prefix string) (longer []string) {
	folder, isOfAnswers := strings.CutPrefix(prefix, answersFolder)
	if !isOfAnswers || strings.Count(folder, "/") > 1 {
		return nil
	}
	if !strings.HasSuffix(prefix, "/") {
		longer = append(longer, prefix+"/")
	}
	for digit := '0'; digit <= '9'; digit++ {
		longer = append(longer, prefix+string(digit))
	}
	return longer
}

// A comparison is the progress of a pass over the stores' files. It outlasts a failure, so that the next try carries on.
type comparison struct {
	purpose
	began time.Time
	done  checklist
	begun []outcome[storeLabel] // for filling, the labels as they were when it began
	life  uint64                // for reviving, that of the last try
}

type task int

const (
	filling task = iota
	reviving
	growing
)

// A purpose is all that must be the same for a comparison to carry on.
type purpose struct {
	task     task
	born     int64
	isTarget [register.Stores]bool
	// lives has that of each source, and joiners the number of each store that is joining.
	lives, joiners [register.Stores]uint64
}

func purposeOf(now standing, task task, targets, sources []*member) purpose {
	p := purpose{task: task, born: now.born}
	for _, m := range targets {
		if p.isTarget[m.index] = true; task != reviving && now.seen[m.index].label.Joins {
			p.joiners[m.index] = 1 | now.seen[m.index].label.Joiners[m.index]
		}
	}
	for _, m := range sources {
		p.lives[m.index] = now.seen[m.index].label.Life
	}
	return p
}

// comparisons has those that are unfinished, and that nobody is working on.
type comparisons struct{ byPurpose sync.Map }

// take returns a new comparison, unless one has been kept.
func (c *comparisons) take(p purpose) *comparison {
	if kept, isKept := c.byPurpose.LoadAndDelete(p); isKept {
		return kept.(*comparison)
	}
	return &comparison{purpose: p, began: time.Now(), done: checklist{}}
}

func (c *comparisons) keep(unfinished *comparison) { c.byPurpose.Store(unfinished.purpose, unfinished) }
