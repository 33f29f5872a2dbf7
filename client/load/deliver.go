package load

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"ration/internal/apitypes"
	"ration/internal/ingest"
	"ration/internal/schema"
	"ration/internal/trim"
)

const (
	// release is the newest whose rules for files this package follows: see Schema.LoaderRelease.
	release = 7
	// A load begins again if its uploads are lost with a node, or if it would undo a load of the same
	// rows that finished first. Of such rivals one always wins, so this many at once all get through.
	mostAttempts = 100
	// abandonTime bounds the wait for the cluster to delete uploads, which it would do by itself after some hours.
	abandonTime = 2 * time.Second
)

func (l *loader) request() apitypes.LoadRequest {
	o := l.options
	request := apitypes.LoadRequest{
		From: &l.days.First, To: &l.days.Last, Table: o.Table, Source: o.Source, OnlyUnnamed: o.OnlyUnnamed, Append: o.Append, KeepRepeats: o.Repeats == KeepRepeats,
		Correct: o.Correct, Delete: o.Delete, IDRules: schema.OneFormIDRules, SendsAllRows: true, DryRun: o.DryRun, Resumes: l.resumes,
	}
	if o.Undated {
		request.From, request.To = nil, nil
	}
	return request
}

// deliver loads the rows that were coded under a ticket.
func (l *loader) deliver(ctx context.Context, coded apitypes.LoadTicket) (report *Report, err error) {
	if l.resumes != "" {
		// A commit without parts settles the earlier try: if that is not published by now, it never will be.
		committed, err := l.commit(ctx, l.resumes, apitypes.CommitRequest{})
		if !isRefusal(err) {
			return l.resumedReport(coded, committed), err
		}
		l.abandon(ctx, l.resumes)
	}
	for range mostAttempts {
		var ticket apitypes.LoadTicket
		if ticket, err = l.beginAgain(ctx, coded); err != nil {
			return nil, l.failed(ctx, err)
		}
		if report, err = l.attempt(ctx, ticket); !mayPassAgain(err) {
			break
		}
	}
	return report, err
}

// beginAgain returns a new ticket for the rows that were coded under an earlier one.
func (l *loader) beginAgain(ctx context.Context, coded apitypes.LoadTicket) (apitypes.LoadTicket, error) {
	request := l.request()
	request.Revision = &coded.Revision
	ticket, err := l.cluster.BeginLoad(ctx, l.dataset, request)
	if err == nil && !bytes.Equal(ticket.HashKey, coded.HashKey) {
		err = errors.New("the dataset was deleted meanwhile and another has its name, or the source was given other IDs; run the load again if that is as it should be")
	}
	return ticket, err
}

// mayPassAgain reports whether a load that has failed is worth another ticket.
func mayPassAgain(err error) bool {
	return apitypes.HasCode(err, apitypes.CodeLoadConflict) || apitypes.HasCode(err, apitypes.CodeLoadIncomplete)
}

// send uploads the rows, and adds their parts to a commit's request.
func (l *loader) send(ctx context.Context, id string, request *apitypes.CommitRequest) (err error) {
	if request.Parts, err = l.uploadParts(ctx, id); err != nil {
		return err
	}
	return l.checkFiles((*ingest.Days).CheckCrowding)
}

// attempt uploads the rows under one ticket, and commits or tries them.
func (l *loader) attempt(ctx context.Context, ticket apitypes.LoadTicket) (*Report, error) {
	request, err := l.prepare(ctx, ticket)
	if err != nil {
		return nil, l.failed(ctx, err)
	}
	if l.options.DryRun && !ticket.SeesCounts {
		return l.describe(ctx, ticket, nil)
	}
	err = l.send(ctx, ticket.ID, &request)
	if apitypes.HasCode(err, apitypes.CodeLoadPublished) && !l.options.DryRun { // by another resume of the same try
		return l.finish(ctx, ticket, request)
	}
	if err != nil || l.options.DryRun {
		defer l.abandon(ctx, ticket.ID)
	}
	if err != nil {
		return nil, l.failed(ctx, err)
	}
	if l.options.DryRun {
		report, err := l.try(ctx, ticket, request)
		if err != nil && report != nil {
			err = fmt.Errorf("the load would stop: %w", err)
		}
		return report, err
	}
	return l.finish(ctx, ticket, request)
}

// prepare makes the checks that need no upload, and returns the commit's request without its parts.
func (l *loader) prepare(ctx context.Context, ticket apitypes.LoadTicket) (apitypes.CommitRequest, error) {
	o := l.options
	request, err := l.checkIDs(ticket)
	request.Clamps, request.MaxLoss, request.Restore = l.rows.Clamps(), trim.Bound(o.MaxLossPercent), string(o.Restore)
	request.AllowFewer, request.SkipRepeats, request.Final = o.AllowFewer, o.Repeats == SkipRepeats, o.Final
	request.LackedColumns, request.AllowNulls, request.AllowShortDays = append([]int{}, l.rows.LackedColumns()...), o.AllowBadValues, o.AllowShortDays
	request.BesideUnnamed = o.BesideUnnamed || o.Repeats == KeepRepeats && o.OnlyUnnamed
	if o.Repeats != KeepRepeats {
		request.FormerDays = l.rows.FormerDays()
	}
	if ticket.NeedsRelease != 0 { // or else the node may not know the field
		request.Release = release
	}
	if ticket.TakesNamedDays {
		request.NamedDays = l.named
	}
	l.addFurtherFiles(&request)
	if err == nil {
		err = cmp.Or(l.checkEmptyDays(ticket), l.checkOtherDays(), l.checkUnreadOrders())
	}
	// A folder must load again as it did at first, empty columns included. The cluster still stops a load that would blank stored values.
	if err == nil && o.replaces() && ticket.LoadedDays > 0 && !l.isInFolder {
		err = l.checkFiles((*ingest.Days).CheckReplacing)
	}
	if err == nil && o.DryRun && !o.Delete && !l.isInFolder {
		err = l.rows.TryLimits(ctx)
	}
	return request, err
}

// checkOtherDays refuses corrections or deletions that the load would skip, since their old rows would stay.
func (l *loader) checkOtherDays() error {
	o, skipped := l.options, l.sumOfFiles(l.rows.Report()).OtherDays
	if !o.Correct && !o.Delete || o.AllowOtherDays || skipped == 0 {
		return nil
	}
	return fmt.Errorf("%d of the file's rows are dated outside %s, so the stored rows with their keys would stay as they are; "+
		"have --from and --to include them, or give --allow-other-days to leave them out", skipped, l.days)
}

// checkUnreadOrders does the same for those that have no readable day or patient.
func (l *loader) checkUnreadOrders() error {
	if o := l.options; !o.Correct && !o.Delete || o.AllowBadValues || o.Undated {
		return nil
	}
	for _, found := range l.sumOfFiles(l.rows.Report()).Findings {
		if !found.InPatientFile && (found.Problem == ingest.NoDay || found.Problem == ingest.NoPatient) {
			return fmt.Errorf("%d of the file's rows, such as line %d, have no readable day or patient, so the stored rows with their keys would stay as they are; "+
				"correct the file, or give --allow-bad-values to leave them out", found.Count, found.Examples[0].Line)
		}
	}
	return nil
}

// try returns the report that a commit would give, and with it the reason why the commit would stop, if any.
func (l *loader) try(ctx context.Context, ticket apitypes.LoadTicket, request apitypes.CommitRequest) (*Report, error) {
	trial, err := l.cluster.TryLoad(ctx, l.dataset, ticket.ID, request)
	if err != nil {
		return nil, err
	}
	report, err := l.describe(ctx, ticket, trial.Outcome)
	switch {
	case err != nil:
		return nil, err
	case trial.Stop == nil:
		return report, nil
	case trial.Stop.Code == apitypes.CodeTooMuchLoss:
		return report, newExcessLoss(ticket.Schema, trial.Excess, report.Groups, l.options.Restore == RestoreSome)
	case trial.Stop.Code == apitypes.CodeUnsureRepeats && trial.StoredKey != 0:
		trial.Stop.Message += ". A row whose key is stored already is on " + l.rows.WhereKey(trial.StoredKey)
	}
	return report, &apitypes.Error{Status: apitypes.LoadRefusals[trial.Stop.Code], Code: trial.Stop.Code, Message: trial.Stop.Message}
}

func (l *loader) finish(ctx context.Context, ticket apitypes.LoadTicket, request apitypes.CommitRequest) (*Report, error) {
	request.LaterTables, request.Follows = l.laterTables, l.follows
	l.committedAs = ticket.ID
	committed, err := l.commit(ctx, ticket.ID, request)
	if isRefusal(err) {
		defer l.abandon(ctx, ticket.ID)
	}
	if apitypes.HasCode(err, apitypes.CodeTooMuchLoss) && ticket.SeesCounts { // the refusal has no numbers
		_, reason := l.try(ctx, ticket, request)
		if excess, ok := errors.AsType[*ExcessLoss](reason); ok {
			err = l.failed(ctx, excess)
		}
	}
	if apitypes.HasCode(err, apitypes.CodeUnsureRepeats) && ticket.SeesCounts && ticket.Schema.DeclaresKey() { // the refusal names no row
		if _, reason := l.try(ctx, ticket, request); apitypes.HasCode(reason, apitypes.CodeUnsureRepeats) {
			err = l.failed(ctx, reason)
		}
	}
	switch {
	case err != nil:
		return nil, err
	case committed.IsAnothers:
		return l.resumedReport(ticket, committed), nil
	}
	// The rows are loaded, so the load has succeeded even if the report lacks some lines and groups.
	report, _ := l.describe(ctx, ticket, committed.Outcome)
	report.Version, report.Ready, report.Received = committed.Version, committed.Ready, committed.Received
	return report, nil
}

func (l *loader) abandon(ctx context.Context, id string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abandonTime)
	defer cancel()
	_ = l.cluster.AbandonLoad(ctx, l.dataset, id)
}

func (l *loader) resumedReport(ticket apitypes.LoadTicket, committed apitypes.LoadCommit) *Report {
	report := l.report(ticket)
	report.Report, report.Resumed = ingest.Report{Findings: []Finding{}}, true
	report.Version, report.Ready, report.Received = committed.Version, committed.Ready, committed.Received
	return report
}

// describe joins what the cluster says of the rows with what the file showed. A source's own token gets no outcome.
func (l *loader) describe(ctx context.Context, ticket apitypes.LoadTicket, outcome *apitypes.LoadOutcome) (_ *Report, err error) {
	report := l.report(ticket)
	if outcome == nil {
		report.Sent, report.Kept = new(report.Kept), 0
		return report, nil
	}
	counts := outcome.Counts
	report.Changed, report.Removed = int(counts.Changed), int(counts.Removed)
	if l.options.Append {
		report.Appended = &Appended{Added: int(counts.Stored), OverLimit: int(counts.BeyondRows), Repeats: int(counts.MaybeFurther)}
	}
	report.Report, report.Groups, err = l.rows.Explain(ctx, outcome, l.merged)
	if report.Report = l.sumOfFiles(report.Report); outcome.Days != nil {
		l.skipUncovered(report, outcome.Days.Days())
	}
	return report, err
}
