package workload

import (
	"bytes"
	"slices"
	"strings"
	"testing"
)

func readAll(text string) ([]Job, error) {
	_, lines, err := Read(strings.NewReader(text))
	if err != nil {
		return nil, err
	}
	var jobs []Job
	for job, err := range lines {
		if err != nil {
			return nil, err
		}
		jobs = append(jobs, job)
	}
	return jobs, nil
}

func TestEveryWorkloadIsReadBackAsWritten(t *testing.T) {
	named := map[string]bool{}
	for _, workload := range Workloads() {
		if named[workload.Name] {
			t.Errorf("two workloads are named %s", workload.Name)
		}
		named[workload.Name] = true
		header, jobs, err := Generate(workload.Name, Options{Seed: 1, Seconds: 10, Rate: 50, Days: 20, JobsPerDay: 40, SQL: true})
		if err != nil {
			t.Fatal(err)
		}
		var text bytes.Buffer
		if err := Write(&text, header, jobs); err != nil {
			t.Fatal(err)
		}
		read, err := readAll(text.String())
		if err != nil || len(read) < 100 || !slices.Equal(read, slices.Collect(jobs)) {
			t.Errorf("%s: read %d jobs, not those written: %v", workload.Name, len(read), err)
		}
		for _, job := range read {
			if job.Last > header.Newest(job.At) || job.SQL == "" {
				t.Fatalf("%s: %+v cannot run", workload.Name, job)
			}
		}
	}
}

func TestReadNamesTheLineAtFault(t *testing.T) {
	const header = `{"trace": 1, "blocks": 3, "day_seconds": 10, "cap": {"rho": 1}}` + "\n"
	const good = `{"at": 2, "id": "x", "analyst": "a", "first": 0, "last": 1, "rho": 0.1}` + "\n"
	for text, want := range map[string]string{
		"":             "no first line",
		`{"trace": 2}`: "line 1",
		header + "{":   "line 2",
		header + good + strings.Replace(good, "2", "1", 1):            "line 3",
		header + strings.Replace(good, `"last": 1`, `"last": -1`, 1):  "not a range",
		header + strings.Replace(good, `"rho"`, `"cost"`, 1):          "one of",
		header + strings.Replace(good, `"at": 2`, `"at": 1e300`, 1):   "at most",
		header + strings.Replace(good, `"id": "x"`, `"name": "x"`, 1): `an "id"`,
	} {
		if _, err := readAll(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("reading %q: got %v, want %q", text, err, want)
		}
	}
	if jobs, err := readAll(header + good + "\n"); err != nil || jobs[0].Patience != DefaultPatience {
		t.Errorf("got %+v, %v, want a day's patience", jobs, err)
	}
}
