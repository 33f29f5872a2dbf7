package clients

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"ration/client"
	"ration/client/load"
	"ration/internal/apitypes"
	"ration/internal/testing/clustertest"
)

const (
	personHeader = "PERSON_ID,YEAR_OF_BIRTH\n"
	periodHeader = "observation_period_id,person_id,observation_period_start_date,observation_period_end_date\n"
	drugHeader   = "drug_exposure_id\tperson_id\tdrug_exposure_start_date\tdrug_exposure_end_date\tquantity\trefills\tsig\n"
	deathHeader  = "person_id,death_date,death_type_concept_id\n"
)

// export is a small OMOP database. Its first death is over 1,200 days into the range, and no fill has refills.
func export() map[string]string {
	files := map[string]string{"PERSON.csv": personHeader, "observation_period.csv": periodHeader, "drug_exposure.tsv": drugHeader, "death/part-0.csv": deathHeader, "notes.txt": "hello"}
	for patient := range int64(300) {
		id := 7_000_000_000_000_000_001 + 7919*patient
		files["PERSON.csv"] += fmt.Sprintf("%d,1970\n", id)
		files["observation_period.csv"] += fmt.Sprintf("%d,%d,20100101,20261130\n", patient, id)
		files["drug_exposure.tsv"] += fmt.Sprintf("%d\t%d\t2023-03-%02d 09:30:00\t9999-12-31\t%s\t\ttwice, daily\n", patient, id, 1+patient%20, []string{"6.49999", "6.500", "6.50001"}[patient%3])
		if patient >= 50 {
			files["death/part-0.csv"] += fmt.Sprintf("%d,2026-11-30,32817\n", id)
		}
	}
	return files
}

// nextExport gives three patients another year of birth and another quantity.
func nextExport() map[string]string {
	files := export()
	files["PERSON.csv"], files["drug_exposure.tsv"] = strings.Replace(files["PERSON.csv"], ",1970", ",1971", 3), strings.Replace(files["drug_exposure.tsv"], "\t6.", "\t8.", 3)
	return files
}

// mixture has no rows in either export, and three if one's patients are joined to the other's fills.
const mixture = "drug_exposure JOIN person USING (person_id) WHERE (year_of_birth = 1971) = (quantity < 7)"

func writeFolder(t *testing.T, files map[string]string) string {
	folder := t.TempDir()
	for name, text := range files {
		clustertest.Must(t, os.MkdirAll(filepath.Dir(filepath.Join(folder, name)), 0o700))
		clustertest.Must(t, os.WriteFile(filepath.Join(folder, name), []byte(text), 0o600))
	}
	return folder
}

// folderCluster has the dataset that is drafted for the export, with a cap that can drown the noise.
type folderCluster struct {
	*clustertest.Cluster
	t *testing.T
}

func startFolderCluster(t *testing.T) (_ folderCluster, folder string) {
	c, folder := folderCluster{clustertest.Start(t, clustertest.Options{Nodes: 1}), t}, writeFolder(t, export())
	drafted, err := c.Command("dataset", "draft", "--omop", folder).Output()
	clustertest.Must(t, err)
	text := strings.NewReplacer("cap: {epsilon: 10, delta: 1.0e-7}", "cap: {rho: 1000000}", "unlock: paced", "unlock: immediate").Replace(string(drafted))
	clustertest.Must(t, os.WriteFile(filepath.Join(folder, "schema.yaml"), []byte(text), 0o600))
	c.Run("dataset", "create", filepath.Join(folder, "schema.yaml"))
	return c, folder
}

var wholeRange = []string{"--from", "2023-03-01", "--to", "2026-11-30"}

// load returns each table's state, and the rows that it has newly stored.
func (c folderCluster) load(token, folder string, flags ...string) (states, complaint string) {
	command := c.Command(append([]string{"load", "omop", folder, "--json"}, flags...)...)
	var stderr strings.Builder
	command.Env, command.Stderr = append(command.Env, "RATION_TOKEN="+token), &stderr
	output, err := command.Output()
	if (err == nil) != (stderr.Len() == 0) {
		c.t.Fatalf("%v: %s", err, &stderr)
	}
	var report struct {
		Tables []struct {
			Table, State string
			Report       struct{ Kept int }
		}
	}
	_ = json.NewDecoder(strings.NewReader(string(output))).Decode(&report) // a refusal has none
	for _, table := range report.Tables {
		states += fmt.Sprintf("%s %s %d; ", table.Table, table.State, table.Report.Kept)
	}
	return states, stderr.String()
}

func (c folderCluster) mustLoad(want, token, folder string, flags ...string) {
	c.t.Helper()
	if states, complaint := c.load(token, folder, flags...); states != want || complaint != "" {
		c.t.Fatalf("got %s %s\nwant %s", states, complaint, want)
	}
}

func (c folderCluster) mustCount(want int, from, last string) {
	c.t.Helper()
	first := "2023-03-01"
	if strings.Contains(from, "observation_period") {
		first = "2024-01-01"
	}
	answer := c.Run("query", "SELECT COUNT(DISTINCT person_id) FROM "+from, "--from", first, "--to", last, "--rho", "400", "--json")
	if clustertest.MustBeExact(c.t, []byte(answer)); !strings.Contains(answer, fmt.Sprintf(`"rows":[[%d]]`, want)) {
		c.t.Errorf("%s: want %d, got %.300s", from, want, answer)
	}
}

func (c folderCluster) mustBeEmpty() {
	c.t.Helper()
	if dataset, err := c.Admin.Dataset(c.t.Context(), "omop"); err != nil || len(dataset.Loaded) > 0 {
		c.t.Fatalf("loaded %v, %v", dataset.Loaded, err)
	}
}

const wholeExport = "person loaded 300; observation_period loaded 1200; death loaded 250; drug_exposure loaded 300; "

func TestAFaultInOneFileOfAFolderLoadsNothing(t *testing.T) {
	t.Parallel()
	c, folder := startFolderCluster(t)
	crowded := export()["drug_exposure.tsv"]
	for row := range 300 {
		crowded += fmt.Sprintf("%d\t%d\t2023-04-01\t\t1\t\t\n", 1000+row, 7_000_000_000_000_000_001+7919*int64(row%6))
	}
	for advice, drugs := range map[string]string{
		"has 2 fields":                      drugHeader + "1\t2\n",
		"have the form <number>":            drugHeader + "1\tP17\t2023-04-01\t\t1\t\t\n",
		"would have dropped 252 of the 300": crowded, // which only the cluster finds
	} {
		files := export()
		files["drug_exposure.tsv"] = drugs
		states, complaint := c.load(c.AdminToken, writeFolder(t, files), wholeRange...)
		if states != "person not_loaded 0; observation_period not_loaded 0; death not_loaded 0; drug_exposure stopped 0; " ||
			!strings.Contains(complaint, "nothing was loaded: drug_exposure: ") || !strings.Contains(complaint, advice) {
			t.Errorf("want %q, got %s\n%s", advice, states, complaint)
		}
	}
	if _, complaint := c.load(c.AdminToken, folder, "--from", "1923-03-01", "--to", "1999-12-31"); !strings.Contains(complaint, "--allow-empty-days") {
		t.Errorf("a mistyped range: %s", complaint)
	}
	c.mustLoad(strings.ReplaceAll(wholeExport, "loaded", "tried"), c.AdminToken, folder, append(wholeRange, "--dry-run")...)
	c.mustBeEmpty()
}

func TestAFolderLoadIsFinishedByRunningItAgainAndTakesNightlyExtracts(t *testing.T) {
	t.Parallel()
	c, folder := startFolderCluster(t)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	report, err := load.Folder(ctx, c.Admin, "omop", folder, load.Options{
		From: client.Date(2023, 3, 1), To: client.Date(2026, 11, 30),
		Progress: func(stage load.Stage, done, _ int64) {
			if stage == load.Committing && done == 2 {
				interrupt()
			}
		},
	})
	if err == nil || !strings.Contains(err.Error(), "2 of the folder's 4 tables") || report.Tables[1].State != load.Loaded || report.Tables[2].State != load.NotLoaded {
		t.Fatalf("%+v: %v", report, err)
	}
	c.Kill(1)
	c.Restart(1)
	c.AwaitServing(1)
	for range 2 {
		c.mustLoad(wholeExport, c.AdminToken, folder, wholeRange...)
	}
	for test, want := range map[string]int{"quantity < 6.5": 100, "quantity = 6.5": 100, "quantity > 6.5": 100, "drug_exposure_end_date > '2100-01-01'": 300} {
		c.mustCount(want, "drug_exposure WHERE "+test, "2026-11-30")
	}

	night := []string{"--from", "2026-12-01", "--to", "2026-12-01"}
	newcomer := writeFolder(t, map[string]string{
		"person.csv": personHeader + "17,1980\n", "observation_period.csv": periodHeader + "900,17,2026-12-01,2026-12-01\n",
		"drug_exposure.csv": drugHeader + "900\t17\t2026-12-01\t\t1\t\t\n",
	})
	c.mustLoad("person loaded 1; observation_period loaded 1; death no_file 0; drug_exposure loaded 1; ", c.AdminToken, newcomer, append(night, "--append")...)
	c.mustLoad("person loaded 0; observation_period loaded 0; death no_file 0; drug_exposure loaded 0; ", c.AdminToken, newcomer, append(night, "--append")...)
	for _, flags := range [][]string{night, append(night, "--allow-fewer")} {
		if _, complaint := c.load(c.AdminToken, newcomer, flags...); !strings.Contains(complaint, "nothing was loaded") {
			t.Fatalf("an extract with %v: %s", flags, complaint)
		}
	}
	corrected := writeFolder(t, map[string]string{
		"person.csv": personHeader + "17,1981\n", "observation_period.csv": periodHeader + "900,17,2025-01-01,2026-12-02\n",
		"drug_exposure.csv": drugHeader + "900\t17\t2026-12-02\t\t2\t\t\n", "death.csv": deathHeader + "17,2026-12-02,32817\n",
	})
	c.mustLoad("person loaded 1; observation_period loaded 2; death loaded 1; drug_exposure loaded 1; ", c.AdminToken, corrected, "--from", "2026-12-01", "--to", "2026-12-02", "--correct")
	c.mustCount(301, "drug_exposure", "2026-12-02")
	c.mustCount(0, "drug_exposure WHERE quantity = 1", "2026-12-02")
	c.mustCount(1, "drug_exposure JOIN person USING (person_id) JOIN death USING (person_id) JOIN observation_period USING (person_id) "+
		"WHERE year_of_birth = 1981 AND observation_period_start_date = '2025-01-01'", "2026-12-02")
}

func TestNoJobJoinsTheTablesOfAFolderThatIsHalfLoadedAgain(t *testing.T) {
	t.Parallel()
	c, folder := startFolderCluster(t)
	c.mustLoad(wholeExport, c.AdminToken, folder, wholeRange...)
	files := nextExport()
	next := writeFolder(t, files)
	job := client.JobRequest{SQL: "SELECT COUNT(DISTINCT person_id) FROM " + mixture, From: client.Date(2023, 3, 1), To: client.Date(2026, 11, 30), Rho: "400"}
	c.Run("dataset", "policy", "omop", "--unlock", "paced")
	night := []string{"--from", "2026-12-01", "--to", "2026-12-01"}
	c.Run(append([]string{"load", "omop", writeFolder(t, map[string]string{"drug_exposure.csv": drugHeader + "900\t7000000000000000001\t2026-12-01\t\t\t\t\n"})}, night...)...)
	large := job
	large.To, large.Rho = client.Date(2026, 12, 1), "300000"
	if waiting, err := c.Admin.Submit(t.Context(), "waits", large, 0); err != nil || waiting.State != apitypes.Waiting {
		t.Fatalf("the job is %+v, with %v", waiting, err)
	}

	c.stopAfterFirstTable(c.Admin, next, load.Options{From: job.From, To: job.To})
	// Neither the next night's rows nor a replacement of some of the days makes up for the rest.
	c.Run("load", "omop", writeFolder(t, map[string]string{"drug_exposure.csv": drugHeader + "901\t7000000000000000001\t2026-12-02\t\t\t\t\n"}), "--from", "2026-11-30", "--to", "2026-12-02", "--append")
	c.Run("load", "omop", writeFolder(t, map[string]string{"drug_exposure.tsv": files["drug_exposure.tsv"]}), "--from", "2023-03-10", "--to", "2023-03-12")
	c.Kill(1)
	c.Restart(1)
	c.AwaitServing(1)
	c.mustHoldUp(mixture, job.To)
	c.mustCount(300, "drug_exposure WHERE quantity < 7", "2026-11-30")
	c.Run("dataset", "unlock", "omop", "--fraction", "1", "--from", "2026-12-01", "--to", "2026-12-02")
	clustertest.Await(t, func() error {
		waiting, err := c.Admin.Submit(t.Context(), "waits", large, 0)
		if err == nil && waiting.State == apitypes.Waiting && waiting.Reason.Code != "data_unavailable" {
			return fmt.Errorf("the job is %s", waiting.Raw)
		}
		return err
	})

	c.mustLoad(wholeExport, c.AdminToken, next, wholeRange...)
	c.mustCount(0, mixture, "2026-11-30")
	if answer, err := c.Admin.Run(t.Context(), "waits", large, nil); err != nil || fmt.Sprint(answer.Rows) != "[[0]]" {
		t.Errorf("the job that waited got %+v, with %v", answer, err)
	}
}

func TestANightlyFolderOpensANewYearAndReportsSpansThatOverlap(t *testing.T) {
	t.Parallel()
	c, folder := startFolderCluster(t)
	c.mustLoad(wholeExport, c.AdminToken, folder, "--from", "2023-03-01", "--to", "2026-12-31")
	night := []string{"--from", "2027-01-01", "--to", "2027-01-01", "--append"}
	const periods = "900,17,2025-06-01,2027-01-01\n901,17,2025-01-01,2025-05-31\n902,17,2026-12-31,\n"
	files := map[string]string{"person.csv": personHeader + "17,1980\n", "observation_period.csv": periodHeader + periods, "drug_exposure.csv": drugHeader + "900\t17\t2027-01-01\t\t1\t\t\n"}
	if _, complaint := c.load(c.AdminToken, writeFolder(t, files), night...); !strings.Contains(complaint, "nothing was loaded: observation_period: a year's first load needs every span") {
		t.Errorf("with only the new spans: %s", complaint)
	}
	files["observation_period.csv"] = export()["observation_period.csv"] + periods
	report := c.Run(append([]string{"load", "omop", writeFolder(t, files)}, night...)...)
	if !regexp.MustCompile(`observation_period +\(row\) +1 +overlaps an earlier span.* 304\n`).MatchString(report) {
		t.Errorf("the report is %s", report)
	}
	c.mustCount(301, "observation_period JOIN person USING (person_id)", "2027-01-01")
}

// No answer depends on which load brought a span.
func TestSpansThatOverlapBetweenLoadsCountAsThoseOfOneLoad(t *testing.T) {
	t.Parallel()
	const further = "900,7000000000000000001,2023-01-01,2023-12-31\n"
	years := []string{"--from", "2023-01-01", "--to", "2026-11-30"}
	for _, isLater := range []bool{false, true} {
		c, folder := startFolderCluster(t)
		if isLater {
			c.mustLoad(wholeExport, c.AdminToken, folder, years...)
			c.Run(append([]string{"load", "omop", writeFolder(t, map[string]string{"observation_period.csv": periodHeader + further}), "--append"}, years...)...)
		} else {
			files := export()
			files["observation_period/a.csv"], files["observation_period/b.csv"] = files["observation_period.csv"], periodHeader+further
			delete(files, "observation_period.csv")
			if report := c.Run(append([]string{"load", "omop", writeFolder(t, files)}, years...)...); !strings.Contains(report, "overlaps an earlier span") {
				t.Errorf("the report on a table's two files is %s", report)
			}
		}
		const matches = "(SELECT person_id, COUNT(*) n FROM drug_exposure JOIN observation_period USING (person_id) " +
			"WHERE drug_exposure_start_date BETWEEN observation_period_start_date AND observation_period_end_date GROUP BY 1) t"
		for from, want := range map[string]int{
			"(SELECT person_id, COUNT(*) n FROM observation_period GROUP BY 1) t WHERE n = 2": 1,
			matches + " WHERE n = 1": 300,
		} {
			answer := c.Run("query", "SELECT COUNT(*) FROM "+from, "--from", "2023-01-01", "--to", "2023-12-31", "--rho", "4000", "--json")
			if clustertest.MustBeExact(t, []byte(answer)); !strings.Contains(answer, fmt.Sprintf(`"rows":[[%d]]`, want)) {
				t.Errorf("%s: want %d, got %.300s", from, want, answer)
			}
		}
	}
}

// received is all that a token hears of an export, whatever becomes of it.
const received = "person loaded 0; observation_period loaded 0; death loaded 0; drug_exposure loaded 0; "

// addSender returns the token of a source, and a client that has it.
func (c folderCluster) addSender(source string) (token string, _ *client.Client) {
	user, err := c.Admin.AddUser(c.t.Context(), client.NewUser{Name: source, Roles: []string{"source"}, Dataset: "omop", Source: source})
	clustertest.Must(c.t, err)
	return user.Token, c.Admin.WithToken(user.Token)
}

// stopAfterFirstTable leaves a folder as a crash of its sender would.
func (c folderCluster) stopAfterFirstTable(sender *client.Client, folder string, options load.Options) {
	c.t.Helper()
	ctx, interrupt := context.WithCancel(c.t.Context())
	defer interrupt()
	options.Progress = func(stage load.Stage, _, _ int64) {
		if stage == load.Committing {
			interrupt()
		}
	}
	if _, err := load.Folder(ctx, sender, "omop", folder, options); !strings.Contains(fmt.Sprint(err), "1 of the folder's") {
		c.t.Fatal(err)
	}
}

// mustHoldUp demands that a join is refused until a folder has reached the fills.
func (c folderCluster) mustHoldUp(from string, last client.Day) {
	c.t.Helper()
	job := client.JobRequest{SQL: "SELECT COUNT(DISTINCT person_id) FROM " + from, From: client.Date(2023, 3, 1), To: last, Rho: "400"}
	hasty, err := client.New(client.Config{URLs: []string{c.Node(1).URL}, Token: c.AdminToken, RetryFor: -1})
	clustertest.Must(c.t, err)
	defer hasty.Close()
	if answer, err := hasty.Submit(c.t.Context(), rand.Text(), job, 0); err == nil {
		c.t.Fatalf("a join got %s", answer.Raw)
	} else if !strings.Contains(err.Error(), "has not reached drug_exposure") {
		c.t.Fatal(err)
	}
}

func TestNoJobJoinsTheTablesOfATokensFolderThatHasStopped(t *testing.T) {
	t.Parallel()
	c, folder := startFolderCluster(t)
	token, sender := c.addSender("north")
	c.mustLoad(received, token, folder, wholeRange...)
	whole, next := load.Options{From: client.Date(2023, 3, 1), To: client.Date(2026, 11, 30)}, writeFolder(t, nextExport())
	c.stopAfterFirstTable(sender, next, whole)
	c.mustHoldUp(mixture, whole.To)
	c.mustLoad(received, token, next, wholeRange...)
	c.mustCount(0, mixture, "2026-11-30")

	// A steward can end the wait for a sender that never returns.
	c.stopAfterFirstTable(sender, folder, whole)
	c.mustHoldUp(mixture, whole.To)
	c.Run("source", "dismiss", "omop", regexp.MustCompile(`(\d+): north, a folder that has not reached`).FindStringSubmatch(c.Run("source", "held", "omop"))[1])
	c.Kill(1)
	c.Restart(1)
	c.AwaitServing(1)
	c.mustCount(3, mixture, "2026-11-30")
}

func TestARequestThatMayWaitOutlastsAFolder(t *testing.T) {
	t.Parallel()
	c, folder := startFolderCluster(t)
	c.mustLoad(wholeExport, c.AdminToken, folder, wholeRange...)
	job := client.JobRequest{SQL: "SELECT COUNT(DISTINCT person_id) FROM " + mixture, From: client.Date(2023, 3, 1), To: client.Date(2026, 11, 30), Rho: "400"}
	body, err := json.Marshal(job)
	clustertest.Must(t, err)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, c.Node(1).URL+"/v1/jobs/amid?wait=60", bytes.NewReader(body))
	clustertest.Must(t, err)
	request.Header.Set("Authorization", "Bearer "+c.AdminToken)
	outcome := make(chan string, 1)
	_, err = load.Folder(t.Context(), c.Admin, "omop", writeFolder(t, nextExport()), load.Options{From: job.From, To: job.To, Progress: func(stage load.Stage, done, _ int64) {
		if stage == load.Committing && done == 3 {
			go func() {
				var text []byte
				reply, err := http.DefaultClient.Do(request)
				if err == nil {
					defer reply.Body.Close()
					text, err = io.ReadAll(reply.Body)
				}
				outcome <- fmt.Sprint(string(text), err)
			}()
			time.Sleep(500 * time.Millisecond)
		}
	}})
	clustertest.Must(t, err)
	if got := <-outcome; !strings.Contains(got, "[[0]]") {
		t.Errorf("the job got %.300s", got)
	}
}

func TestATokensFolderIsHeldWhole(t *testing.T) {
	t.Parallel()
	for file, lastRow := range map[string]string{"PERSON.csv": "7000000000002367782,", "drug_exposure.tsv": "299\t7"} {
		t.Run(file, func(t *testing.T) {
			t.Parallel()
			c, folder := startFolderCluster(t)
			token, _ := c.addSender("north")
			c.mustLoad(received, token, folder, wholeRange...)
			files := nextExport()
			files[file], _, _ = strings.Cut(files[file], lastRow)
			c.mustLoad(received, token, writeFolder(t, files), wholeRange...)
			c.mustCount(0, mixture, "2026-11-30")
			c.mustCount(0, "drug_exposure WHERE quantity > 7", "2026-11-30")

			held, err := c.Admin.HeldLoads(t.Context(), "omop")
			if err != nil || len(held) != 4 {
				t.Fatalf("%+v are held, with %v", held, err)
			}
			if _, err := c.Admin.AcceptLoad(t.Context(), "omop", held[3].Number, client.Acceptance{AllowFewer: true}); !strings.Contains(fmt.Sprint(err), "settle that one first") {
				t.Errorf("the last table came first, with %v", err)
			}
			for i, table := range held {
				if i > 0 {
					c.mustHoldUp(mixture, client.Date(2026, 11, 30))
				}
				said := c.Run("source", "accept", "omop", fmt.Sprint(table.Number), "--allow-fewer")
				if strings.Contains(said, "a folder that has not reached") != (i < 3) {
					t.Errorf("after table %d, the steward is told: %s", i, said)
				}
			}
			c.mustCount(0, mixture, "2026-11-30")
			c.mustCount(3, "drug_exposure WHERE quantity > 7", "2026-11-30")
		})
	}
}

// Jobs can read a day that is new to one source, if another has loaded it.
func TestNoJobSeesHalfOfASourcesFirstFolder(t *testing.T) {
	t.Parallel()
	c, folder := startFolderCluster(t)
	c.Run("source", "declare", "omop", "--all", "--ids", "shared")
	c.mustLoad(wholeExport, c.AdminToken, folder, append(wholeRange, "--source", "south")...)
	north := writeFolder(t, map[string]string{"person.csv": personHeader + "17,1980\n", "drug_exposure.csv": drugHeader + "900\t17\t2026-11-30\t\t1\t\t\n"})
	c.stopAfterFirstTable(c.Admin, north, load.Options{From: client.Date(2026, 11, 30), To: client.Date(2026, 11, 30), Source: "north"})
	c.mustHoldUp("drug_exposure JOIN person USING (person_id)", client.Date(2026, 11, 30))
}

func TestASourcesTokenLoadsAFolderAndLearnsNothingOfAHeldOne(t *testing.T) {
	t.Parallel()
	c, folder := startFolderCluster(t)
	token, sender := c.addSender("north")
	c.mustLoad(received, token, folder, wholeRange...)
	c.mustCount(300, "drug_exposure", "2026-11-30")

	// This file would remove the source's fills, so it is held, and its new day doesn't exist.
	c.mustLoad("person no_file 0; observation_period no_file 0; death no_file 0; drug_exposure loaded 0; ", token,
		writeFolder(t, map[string]string{"drug_exposure.csv": drugHeader}), "--from", "2023-03-01", "--to", "2026-12-01")
	for asker, last := range map[*client.Client]client.Day{sender: client.Date(2026, 12, 1), c.Admin: client.Date(2026, 11, 30)} {
		if dataset, err := asker.DatasetToLoad(t.Context(), "omop"); err != nil || dataset.LoadedTables["drug_exposure"][0].To != last {
			t.Errorf("want days to %s, got %v, %v", last, dataset.LoadedTables, err)
		}
	}
}
