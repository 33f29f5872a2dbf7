package load

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/ingest"
	"ration/internal/trim"
)

// A source may have patient IDs of its own, which are hashed under another key. So where one
// command covers several sources, as a restore does, each such source's rows come in a file of their own.

// A SourceFile has rows whose patient IDs are those of one source.
type SourceFile struct {
	Path        string // empty if the source has no rows
	PatientFile string // needed if the schema has patients
}

// SharedIDs stands for the dataset's shared IDs where a source's name is expected.
const SharedIDs = apitypes.SharedIDs

// A furtherFile is a SourceFile that has been read.
type furtherFile struct {
	*ingest.Days
	path string
}

// ticketsFor visits some sources in order, each with a ticket that says how its IDs are hashed. It returns the owners of their IDs.
func ticketsFor(ctx context.Context, cluster *client.Client, dataset string, request client.LoadRequest, files map[string]SourceFile,
	visit func(SourceFile, apitypes.LoadTicket) error,
) (owners []string, _ error) {
	for _, source := range slices.Sorted(maps.Keys(files)) {
		if request.Source, request.OnlyUnnamed = source, false; source == SharedIDs {
			request.Source = ""
		}
		ticket, err := cluster.BeginLoad(ctx, dataset, request)
		// A source with the shared IDs may still have keys of its own, which a file of its own keeps apart.
		if hasKeys := !request.HasNoRows && ticket.LoadedDays > 0; err == nil && ticket.IDsOf == "" && source != SharedIDs && !hasKeys {
			err = errors.New("it has no IDs of its own; check the name, or put its rows among those with the shared IDs")
		}
		if err == nil && files[source].Path != "" {
			err = visit(files[source], ticket)
		}
		if err != nil {
			return nil, fmt.Errorf("--with %s: %w", source, err)
		}
		owners = append(owners, ticket.IDsOf)
	}
	return owners, nil
}

var errNewForm = errors.New("its IDs have a form that the source has not sent yet; send some with --source first")

// readFurtherFiles reads those of Options.With, under the revision of the schema that a ticket has.
func (l *loader) readFurtherFiles(ctx context.Context, coded apitypes.LoadTicket) (err error) {
	if len(l.options.With) > 0 && coded.Source != "" {
		return errors.New("--with is for a load that has no source")
	}
	if len(l.options.With) > 0 && coded.NeedsOwnIDs && slices.Max(l.rows.Counts()) > 0 {
		return fmt.Errorf("every source of %s has its own IDs, so the rows of %s would be other people's; give each source's rows with --with, and leave only a header there", l.dataset, l.path)
	}
	request := l.request()
	request.Revision = &coded.Revision
	l.withIDsOf, err = ticketsFor(ctx, l.cluster, l.dataset, request, l.options.With, func(file SourceFile, ticket apitypes.LoadTicket) error {
		reading, err := l.options.reading(ticket)
		if err != nil {
			return err
		}
		reading.PatientFile, reading.NewIDForm = file.PatientFile, ""
		rows, err := ingest.Read(ctx, ticket.Schema, ticket.HashKey, file.Path, reading)
		if err != nil {
			return err
		}
		l.further = append(l.further, furtherFile{rows, file.Path})
		form, err := rows.IDForm(reading.IDForm)
		if err == nil && form.Form != reading.IDForm.Form {
			return errNewForm
		}
		return err
	})
	if err == nil && len(l.options.With) > 0 {
		if err = ingest.CheckStatedRows(l.options.Rows, l.files()...); err != nil {
			return fmt.Errorf("%s, with the files of --with: %w", l.path, err)
		}
	}
	return err
}

// files returns the rows of all of the load's files, in the order in which they are uploaded.
func (l *loader) files() []*ingest.Days {
	all := []*ingest.Days{l.rows}
	for _, file := range l.further {
		all = append(all, file.Days)
	}
	return all
}

func (l *loader) closeFiles() {
	for _, rows := range l.files() {
		rows.Close()
	}
}

// checkFiles returns the first error of a check of each file.
func (l *loader) checkFiles(check func(*ingest.Days) error) error {
	for _, rows := range l.files() {
		if err := check(rows); err != nil {
			return err
		}
	}
	return nil
}

func (l *loader) dayBytes(of day.Day) (size int) {
	for _, rows := range l.files() {
		size += rows.Bytes(of)
	}
	return size
}

func (l *loader) dayRows(of day.Day) (column.Rows, error) {
	all, err := l.rows.Rows(of)
	for _, file := range l.further {
		more, moreErr := file.Rows(of)
		if err = errors.Join(err, moreErr); err != nil {
			break
		}
		all.Patients = slices.Concat(all.Patients, more.Patients)
		for i, codes := range more.Codes {
			all.Codes[i] = slices.Concat(all.Codes[i], codes)
		}
	}
	return all, err
}

// addFurtherFiles completes a commit's request, which describes the first file.
func (l *loader) addFurtherFiles(request *apitypes.CommitRequest) {
	request.WithIDsOf = l.withIDsOf
	for _, file := range l.further {
		for i, clamps := range file.Clamps() {
			sum := trim.Tally{Cuts: request.Clamps[i].Cuts}.Plus(trim.Tally{Cuts: clamps.Cuts})
			request.Clamps[i] = trim.Clamps{Rows: request.Clamps[i].Rows + clamps.Rows, Cuts: sum.Cuts}
		}
		request.LackedColumns = append(request.LackedColumns, file.LackedColumns()...)
	}
}

// sumOfFiles adds what reading the further files found to a report of the first.
func (l *loader) sumOfFiles(report ingest.Report) ingest.Report {
	for _, file := range l.further {
		more := file.Report()
		report.Rows, report.OtherDays, report.Dropped = report.Rows+more.Rows, report.OtherDays+more.OtherDays, report.Dropped+more.Dropped
		report.EmptyDays, report.Trials = 0, nil
		for _, finding := range more.Findings {
			finding.Examples = slices.Clone(finding.Examples)
			for i := range finding.Examples {
				if example := &finding.Examples[i]; example.File == "" {
					example.File = file.path
				}
			}
			report.Findings = append(report.Findings, finding)
		}
	}
	return report
}
