package load

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"

	"ration/client"
	"ration/internal/apitypes"
)

// UnknownOutcome means that a load's commit was sent, and the cluster has not said yes or no to it.
type UnknownOutcome struct {
	ID    string // for Options.Resume
	Cause error
}

func (u *UnknownOutcome) Error() string {
	return fmt.Sprintf("%v\nEither all of the days were loaded or none was. To find out, and load the file only if it wasn't, "+
		"add to the same command: --resume %s", u.Cause, u.ID)
}

func (u *UnknownOutcome) Unwrap() error { return u.Cause }

func (l *loader) commit(ctx context.Context, id string, request apitypes.CommitRequest) (apitypes.LoadCommit, error) {
	// Once the commit is sent, an interruption could only leave its outcome unknown.
	committed, err := l.cluster.CommitLoad(context.WithoutCancel(ctx), l.dataset, id, request)
	switch {
	case err == nil:
		return committed, nil
	case apitypes.HasCode(err, apitypes.CodeNotInForce):
		return committed, fmt.Errorf("%w\nTo make sure later, add to the same command: --resume %s", err, l.mark(id)+id)
	case isRefusal(err):
		return committed, l.failed(context.WithoutCancel(ctx), err)
	}
	return committed, &UnknownOutcome{ID: l.mark(id) + id, Cause: err}
}

// isRefusal reports whether a commit's error is the catalog's no. Any other may come from a
// node or a gateway that knows nothing of an earlier try.
func isRefusal(err error) bool {
	refusal, ok := errors.AsType[*client.Error](err)
	return ok && apitypes.LoadRefusals[refusal.Code] != 0
}

// earlierTry returns the ID of the ticket that Options.Resume names.
func (l *loader) earlierTry() (string, error) {
	id := l.options.Resume[min(2*markBytes, len(l.options.Resume)):]
	if l.mark(id)+id != l.options.Resume {
		return "", errors.New("this command did nothing, as the ID after --resume is mistyped, or is of a load with " +
			"another dataset, files, days or flags; give it to the command that printed it")
	}
	return id, nil
}

// withEarlierOutcome adds what became of the try in Options.Resume, if its load can no longer begin, as after a retirement.
func (l *loader) withEarlierOutcome(ctx context.Context, err error) error {
	refusal, ok := errors.AsType[*client.Error](err)
	if !ok || refusal.Status != http.StatusBadRequest || len(l.options.Resume) <= 2*markBytes || l.options.DryRun {
		return err
	}
	switch _, outcome := l.cluster.CommitLoad(ctx, l.dataset, l.options.Resume[2*markBytes:], apitypes.CommitRequest{}); {
	case outcome == nil:
		return fmt.Errorf("%w\nThe load that --resume names did go through, so don't send its rows again", err)
	case isRefusal(outcome):
		return fmt.Errorf("%w\nUnless its ID is mistyped, the try that --resume names loaded nothing", err)
	}
	return err
}

const markBytes = 6

// mark tells this load, under a ticket's ID, from any other, which must not pass for it.
// Of a pipe, or a file that can't be read again, it knows only how many rows each day has.
func (l *loader) mark(id string) string {
	if canReadAgain(l.path) {
		return l.markWith(id, nil)
	}
	return l.markWith(id, l.rows.Counts())
}

func (l *loader) markWith(id string, sizes []int) string {
	hash, o := sha256.New(), l.options
	fmt.Fprintln(hash, id, string(l.hashKey), l.days, o.Table, o.Source, o.Correct, o.Delete, o.Append, o.Repeats == KeepRepeats, o.ExactIDs, o.INT96, o.Quotes, o.Multiline, o.Midnight,
		o.DateFormat, o.DecimalMark, o.Encoding, o.PatientsDateFormat, o.PatientsDecimalMark, o.PatientsEncoding)
	if o.OnlyUnnamed {
		fmt.Fprintln(hash, "only unnamed")
	}
	for _, size := range sizes {
		fmt.Fprintln(hash, size)
	}
	copyFiles(hash, l.path)
	for _, file := range l.further {
		copyFiles(hash, file.path)
	}
	if o.PatientFile != "" {
		copyFiles(hash, o.PatientFile)
	}
	return fmt.Sprintf("%x", hash.Sum(nil)[:markBytes])
}

// copyFiles writes out a file, or those of a folder, as far as they can be read.
func copyFiles(to io.Writer, path string) {
	root, _ := filepath.EvalSymlinks(path)
	_ = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		_, err = io.Copy(to, file)
		return err
	})
}
