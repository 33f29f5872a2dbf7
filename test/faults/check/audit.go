package check

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"

	"ration/internal/testing/audittest"
	"ration/test/faults/record"
)

// Folder checks a run's record, and then has both verifiers check each
// dataset's audit export against the answers in that record.
func Folder(dir, binary string) (Report, error) {
	type answers struct {
		file *os.File
		*bufio.Writer
	}
	files, saved := map[string]answers{}, map[[2]string]bool{}
	save := func(event record.Event) error {
		if _, isOpen := files[event.Dataset]; event.Kind == record.Dataset || event.Kind == record.Night && !isOpen {
			file, err := os.Create(filepath.Join(dir, event.Dataset+".answers"))
			files[event.Dataset] = answers{file, bufio.NewWriter(file)}
			return err
		}
		// A retry that differs is a violation already, so one copy of each answer is enough.
		if key := [2]string{event.Analyst, event.ID}; (event.Kind == record.Job || event.Kind == record.Report || event.Kind == record.Purchase) && event.Status == http.StatusOK && !saved[key] {
			var reply struct {
				Receipt struct{ Release struct{ Dataset string } }
			}
			_ = json.Unmarshal(event.Body, &reply) // an answer that is left out is missed by the audit
			if to, ok := files[reply.Receipt.Release.Dataset]; ok {
				saved[key] = true
				to.Write(event.Body) // Flush reports errors
				to.WriteByte('\n')
			}
		}
		return nil
	}
	report, err := Events(func(yield func(record.Event, error) bool) {
		for event, err := range record.Read(dir) {
			if !yield(event, errors.Join(err, save(event))) {
				return
			}
		}
	})
	for dataset, to := range files {
		if err = errors.Join(err, to.Flush(), to.file.Close()); err == nil {
			report.audit(binary, dir, dataset, to.file.Name())
		}
	}
	return report, err
}

// audit also requires an answer for each charge.
func (r *Report) audit(binary, dir, dataset, answers string) {
	export := record.Export(dir, dataset)
	args := append(audittest.Evidence(export, answers), export, "--json")
	if _, err := os.Stat(record.EarlierExport(dir, dataset)); err == nil {
		args = append(args, "--earlier", record.EarlierExport(dir, dataset))
		r.Counts["exports under load"]++
	}
	var verdict struct {
		Valid   bool
		Jobs    int
		Answers struct{ Charged int }
	}
	for _, command := range audittest.Verifiers(binary, args...) {
		var complaints bytes.Buffer
		command.Stderr = &complaints
		output, err := command.Output()
		if err != nil || json.Unmarshal(output, &verdict) != nil || !verdict.Valid || verdict.Jobs > verdict.Answers.Charged {
			r.violate("audit_failed", fmt.Sprintf("%s, by %s: %v, with %d charges that no client could get an answer for: %s",
				dataset, command.Args[0], err, verdict.Jobs-verdict.Answers.Charged, &complaints))
		}
	}
	r.Counts["charges audited"] += verdict.Answers.Charged
}
