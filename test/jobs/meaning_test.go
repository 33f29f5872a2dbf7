package jobs

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/day"
	"ration/internal/testing/clustertest"
)

const seasonalSchema = `name: health
cap: {rho: 1000000}
unit: {column: patient_id, days_per_year: 24}
unlock: immediate
lookups: {seasons: {file: seasons.csv, columns: {season: text, first_day: date, last_day: date}}}
tables:
  visits: {day: {column: day}, rows_per_day: 1, columns: {code: {type: category, values: [B, D]}}}
`

// With two shards, these days have a home each.
var earlyDay, lateDay = day.Date(2025, 12, 17), day.Date(2025, 12, 18)

// seasonal is a cluster whose dataset has a visit on each of those days, and a season that ends on the first.
type seasonal struct {
	*clustertest.Cluster
	t      *testing.T
	folder string
}

func startSeasonal(t *testing.T) seasonal {
	t.Parallel()
	s := seasonal{clustertest.Start(t, clustertest.Options{Shards: 2}), t, t.TempDir()}
	s.endSeason(earlyDay)
	s.declare("create", seasonalSchema)
	s.load("health", "visits", "patient_id,day,code\n1,2025-12-17,B\n2,2025-12-18,D\n")
	return s
}

func (s seasonal) write(name, text string) string {
	clustertest.Must(s.t, os.WriteFile(filepath.Join(s.folder, name), []byte(text), 0o600))
	return filepath.Join(s.folder, name)
}

func (s seasonal) endSeason(last day.Day) {
	s.write("seasons.csv", fmt.Sprintf("season,first_day,last_day\nflu,%s,%s\n", earlyDay, last))
}

func (s seasonal) declare(verb, schema string) {
	s.Run("dataset", verb, s.write("schema.yaml", schema))
}

func (s seasonal) load(dataset, table, rows string, flags ...string) {
	s.Run(append([]string{"load", dataset, s.write("rows.csv", rows), "--table", table, "--from", earlyDay.String(), "--to", lateDay.String()}, flags...)...)
}

func overBothDays(sql string) client.JobRequest {
	return client.JobRequest{SQL: sql, From: earlyDay, To: lateDay, Rho: "1000"}
}

// ask sends a job through one node, until its outcome is known.
func (s seasonal) ask(id string, request client.JobRequest) (reply client.Reply) {
	s.t.Helper()
	clustertest.Await(s.t, func() (err error) {
		if reply, err = s.Through(1).SubmitRaw(s.t.Context(), id, request, 0); err == nil && (reply.Status == http.StatusAccepted || apitypes.Retryable(reply.Status)) {
			err = fmt.Errorf("%s", reply.Body)
		}
		return err
	})
	return reply
}

func (s seasonal) want(id string, request client.JobRequest, rows string, isPaid bool) []byte {
	s.t.Helper()
	var got struct {
		Rows    json.RawMessage
		Charged float64
	}
	body := s.ask(id, request).Body
	if clustertest.Must(s.t, json.Unmarshal(body, &got)); string(got.Rows) != rows || got.Charged > 0 != isPaid {
		s.t.Fatalf("%s got %s, want %s and paid: %v", id, body, rows, isPaid)
	}
	return body
}

func TestARetryIsFoundThoughALookupHasMovedItsDays(t *testing.T) {
	s := startSeasonal(t)
	ranged := overBothDays("SELECT COUNT(*) FROM visits JOIN seasons ON day BETWEEN first_day AND last_day WHERE season = 'flu'")
	rangeless := ranged
	rangeless.From, rangeless.To, rangeless.Reuse = apitypes.FromWhere, apitypes.FromWhere, new(false)
	requests, first := map[string]client.JobRequest{"ranged": ranged, "rangeless": rangeless}, map[string][]byte{}
	for _, id := range []string{"ranged", "rangeless"} {
		first[id] = s.want(id, requests[id], "[[1]]", true)
		clustertest.MustBeExact(t, first[id])
	}
	for _, last := range []day.Day{lateDay, lateDay + 100, earlyDay - 1} { // another home, days that are not loaded, and no days
		s.endSeason(last)
		s.declare("update", seasonalSchema)
		for id, request := range requests {
			if again := s.ask(id, request).Body; !bytes.Equal(again, first[id]) {
				t.Errorf("with the season's end on %s, a retry got %s, and not %s", last, again, first[id])
			}
		}
	}
	s.endSeason(lateDay)
	s.declare("update", seasonalSchema)
	s.want("new", ranged, "[[2]]", true)
	if reply := s.ask("new", rangeless); reply.Status != http.StatusOK {
		t.Errorf("the same range, left to the query, got %s", reply.Body)
	}
	narrow := ranged
	narrow.To, narrow.Reuse = earlyDay, new(false)
	s.want("narrow", narrow, "[[1]]", true)
	if reply := s.ask("narrow", rangeless); reply.Status != http.StatusConflict {
		t.Errorf("another range under a used ID got %s", reply.Body)
	}
}

func TestAccessIsCheckedOnTheDatasetThatAnswers(t *testing.T) {
	s := startSeasonal(t)
	named := strings.NewReplacer("name: health", "name: visits", "  visits:", "  other:").Replace(seasonalSchema)
	s.declare("create", named)
	total := overBothDays("SELECT COUNT(*) FROM visits")
	s.want("before", total, "[[2]]", true)

	s.declare("update", named+"  visits: {day: {column: day}, rows_per_day: 1}\n")
	s.load("visits", "visits", "patient_id,day\n1,2025-12-17\n2,2025-12-18\n3,2025-12-18\n")
	s.Run("dataset", "access", "health", "--nobody")
	s.want("after", total, "[[3]]", true)
	if reply := s.ask("before", total); reply.Status != http.StatusForbidden {
		t.Errorf("a retry of the hidden dataset's job got %s", reply.Body)
	}
}

func TestAFreeAnswerIsCheckedUnderItsOwnRevision(t *testing.T) {
	s := startSeasonal(t)
	s.declare("update", strings.Replace(seasonalSchema, "[B, D]}", "[B, D]}, urgent: {type: boolean, nullable: true}", 1))
	request := overBothDays("SELECT COUNT(*) FROM (SELECT * FROM visits) v WHERE urgent IS NULL")
	s.want("paid", request, "[[2]]", true)
	s.want("free", request, "[[2]]", false)
	s.Run("dataset", "access", "health", "--table", "visits", "--column", "code", "--nobody")
	if _, err := s.Admin.Job(t.Context(), "free", 0); err != nil {
		t.Errorf("with another column hidden, reading the job gives %v", err)
	}
	s.Run("dataset", "access", "health", "--table", "visits", "--column", "urgent", "--nobody")
	if _, err := s.Admin.Job(t.Context(), "free", 0); !apitypes.HasCode(err, apitypes.CodeAccessDenied) {
		t.Errorf("with its column hidden, reading the job gives %v", err)
	}
}

func TestAColumnThatIsReadByPositionEndsReuseWhenItGainsAValue(t *testing.T) {
	s := startSeasonal(t)
	request := overBothDays("SELECT c, COUNT(*) FROM visits v (a, b, c) GROUP BY c ORDER BY c")
	s.want("before", request, `[["B",1],["D",1]]`, true)
	s.declare("update", strings.Replace(seasonalSchema, "[B, D]", "[B, D, E]", 1))
	s.want("after", request, `[["B",1],["D",1],["E",0]]`, true)
}

func TestAnExcerptOutlastsOnlyUpdatesOfOtherColumns(t *testing.T) {
	s := startSeasonal(t)
	withWard := strings.Replace(seasonalSchema, "[B, D]}", "[B, D]}, ward: {type: category, values: [north], nullable: true}", 1)
	s.want("whole", overBothDays("SELECT code, COUNT(*) FROM visits GROUP BY code"), `[["B",1],["D",1]]`, true)
	s.declare("update", withWard)
	s.want("row", overBothDays("SELECT COUNT(*) FROM visits WHERE code = 'B'"), "[[1]]", false)

	// NULL has the code that the next value will get.
	s.want("no-ward", overBothDays("SELECT code, COUNT(*) FROM visits WHERE ward IS NULL GROUP BY code"), `[["B",1],["D",1]]`, true)
	s.declare("update", strings.Replace(withWard, "[north]", "[north, south]", 1))
	s.want("south", overBothDays("SELECT code, COUNT(*) FROM visits WHERE ward = 'south' GROUP BY code"), `[["B",0],["D",0]]`, true)
	s.want("other-row", overBothDays("SELECT COUNT(*) FROM visits WHERE code = 'D'"), "[[1]]", false)
}
