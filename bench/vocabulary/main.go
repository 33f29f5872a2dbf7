// Command vocabulary loads a made-up vocabulary of Athena's size into a running cluster, with some rows, and times queries that use it.
// The vocabulary's tables pass through pipes, so they take no disk. It reads RATION_URL and RATION_TOKEN.
package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"ration/client"
	"ration/client/load"
	"ration/internal/apitypes"
	"ration/internal/testing/vocabularytest"
	"ration/internal/vocabulary"
)

const declaration = `
name: cdm
cap: {epsilon: 10, delta: 1.0e-7}
unlock: immediate
unit: {column: person_id, days_per_year: 24}
vocabulary: {concept: concept, concept_ancestor: concept_ancestor, concept_relationship: concept_relationship}
tables:
  conditions: {day: {column: seen}, rows_per_day: 2, columns: {code: {type: concept}}}
`

var (
	concepts    = flag.Int("concepts", 10_000_000, "how many concepts")
	patients    = flag.Int("patients", 200_000, "how many patients, who have 10 rows each")
	onlyQueries = flag.Bool("only-queries", false, "use the dataset of an earlier run")
	first, last = client.Date(2025, 1, 1), client.Date(2025, 12, 31)
)

func main() {
	flag.Parse()
	cluster, err := client.New(client.Config{URLs: strings.Split(os.Getenv("RATION_URL"), ","), Token: os.Getenv("RATION_TOKEN")})
	check(err)
	made := vocabularytest.Made(*concepts)
	if !*onlyQueries {
		create(cluster, made)
	}
	ask(cluster, made)
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func create(cluster *client.Client, made vocabularytest.Made) {
	ctx := context.Background()
	folder, err := os.MkdirTemp("", "vocabulary")
	check(err)
	defer os.RemoveAll(folder)
	for table := range vocabulary.Table(len(vocabulary.Names)) {
		path := filepath.Join(folder, table.String())
		check(syscall.Mkfifo(path, 0o600))
		go writeTable(path, made, table)
	}
	check(os.WriteFile(filepath.Join(folder, "cdm.yaml"), []byte(declaration), 0o600))
	declared, err := load.ReadSchema(filepath.Join(folder, "cdm.yaml"))
	check(err)
	began := time.Now()
	check(load.SendVocabulary(ctx, cluster, declared))
	_, err = cluster.CreateDataset(ctx, declared)
	check(err)
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	v := declared.Vocabulary
	fmt.Printf("%d concepts, %d ancestor rows and %d relationships: %d MB, created in %v with making them up, in %d MB of memory\n",
		v.Concepts, v.Ancestors, v.Relationships, v.Bytes/1e6, time.Since(began).Round(time.Second), usage.Maxrss/1000)

	file, err := os.Create(filepath.Join(folder, "rows.csv"))
	check(err)
	rows, random := bufio.NewWriter(file), rand.New(rand.NewPCG(1, 1))
	fmt.Fprintln(rows, "person_id,seen,code")
	for row := range 10 * *patients {
		fmt.Fprintf(rows, "p%d,%v,%d\n", row/10, first+client.Day(random.IntN(365)), made.ID(random.IntN(1+random.IntN(*concepts))))
	}
	check(rows.Flush())
	began = time.Now()
	_, err = load.File(ctx, cluster, "cdm", file.Name(), load.Options{From: first, To: last})
	check(err)
	fmt.Printf("%d rows loaded in %v\n", 10**patients, time.Since(began).Round(time.Millisecond))
}

func writeTable(path string, made vocabularytest.Made, table vocabulary.Table) {
	const batch = 10_000
	pipe, err := os.OpenFile(path, os.O_WRONLY, 0)
	check(err)
	defer pipe.Close()
	_, err = pipe.WriteString(vocabularytest.Header(table))
	check(err)
	var writers sync.WaitGroup
	for writer := range runtime.GOMAXPROCS(0) {
		writers.Go(func() {
			for from := writer * batch; from < int(made); from += runtime.GOMAXPROCS(0) * batch {
				_, err := pipe.Write(made.Text(table, from, min(from+batch, int(made)))) // one write at a time
				check(err)
			}
		})
	}
	writers.Wait()
}

func ask(cluster *client.Client, made vocabularytest.Made) {
	set := func(number int) string {
		return fmt.Sprintf("(SELECT concept_id FROM concept_ancestor JOIN concept ON concept_id = descendant_concept_id WHERE ancestor_concept_id = %d AND invalid_reason IS NULL)", made.ID(number))
	}
	for _, sql := range []string{
		"SELECT concept_id, concept_name FROM concept WHERE concept_name ILIKE '%metformin%' LIMIT 20",
		"SELECT concept_id, concept_name FROM concept WHERE concept_name ILIKE '%warfarin%' ORDER BY length(concept_name) LIMIT 20",
		"SELECT concept_id FROM concept WHERE vocabulary_id = 'ICD10CM' AND concept_code LIKE 'C12345%'",
		"SELECT COUNT(*) FROM concept_ancestor",
		"SELECT domain_id, COUNT(*) FROM concept GROUP BY 1",
	} {
		timed(cluster, sql, sql)
	}
	for _, number := range []int{*concepts / 300, *concepts / 1500, *concepts / 20_000, *concepts / 90_000} {
		in := "code IN " + set(number)
		timed(cluster, "A set, whose size is", "SELECT COUNT(*) FROM "+set(number)+" s")
		timed(cluster, "  its rows", "SELECT COUNT(*) FROM conditions WHERE "+in)
		timed(cluster, "  its rows by concept", "SELECT code, COUNT(*) FROM conditions WHERE "+in+" GROUP BY 1")
		timed(cluster, "  its rows by name", "SELECT concept_name, COUNT(*) FROM conditions JOIN concept ON concept_id = code WHERE "+in+" GROUP BY 1")
		timed(cluster, "  a cohort", "SELECT COUNT(*) FROM (SELECT person_id FROM conditions WHERE "+in+" GROUP BY 1 HAVING MAX(seen) > MIN(seen) + 30) p")
	}
	var covariates []string
	for i := range 40 {
		covariates = append(covariates, "COUNT(*) FILTER (WHERE code IN "+set(*concepts/300+1+i)+") AS c"+strconv.Itoa(i))
	}
	timed(cluster, "40 sets", "SELECT "+strings.Join(covariates, ", ")+" FROM conditions")
}

// timed prints the times of a first and a second quote, and then of the job. A query of the vocabulary alone has no quote.
func timed(cluster *client.Client, title, sql string) {
	ctx, request := context.Background(), client.JobRequest{SQL: sql, From: first, To: last, Rho: "0.0001", Reuse: new(false)}
	fmt.Print(title, ":")
	for range 2 {
		began := time.Now()
		if _, err := cluster.Quote(ctx, request); !apitypes.HasCode(err, "only_public") {
			fmt.Printf(" quote %v", time.Since(began).Round(100*time.Microsecond))
		}
		request.SQL += " " // so that no kept plan serves
	}
	began := time.Now()
	job, err := cluster.Query(ctx, request)
	if err != nil {
		fmt.Printf(" refused: %.150v\n", err)
	} else if fmt.Printf(" answer %v", time.Since(began).Round(100*time.Microsecond)); len(job.Rows) == 1 && len(job.Rows[0]) == 1 {
		fmt.Printf(" = %v\n", job.Rows[0][0])
	} else {
		fmt.Printf(", %d rows\n", len(job.Rows))
	}
}
