package limits

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/column"
	"ration/internal/ingest"
	"ration/internal/testing/clustertest"
	"ration/internal/trim"
)

// These inputs are sound, so the node stores them, and has to serve them and to start on them.

func schemaOf(name, columns, lookups string) []byte {
	return []byte(`{"name":"` + name + `",` + soundUnit + `,"columns":[` + columns + `],"lookups":[` + lookups + `]}`)
}

func (s *site) describe(dataset string) {
	for _, path := range []string{"", "/" + dataset, "/" + dataset + "/loads", "/" + dataset + "/audit"} {
		s.flood("GET /v1/datasets"+path, func(int) request { return get("/v1/datasets" + path) })
	}
	s.flood("a ticket", func(int) request {
		return request{http.MethodPost, "/v1/datasets/" + dataset + "/loads", []byte(`{"id_rules":2,"sends_all_rows":true,` + days + "}")}
	})
}

func TestTheLargestSchemasAreStoredAndServed(t *testing.T) {
	t.Parallel()
	const size = 8*miB - 20*kiB
	codes := `{"name":"c","type":"category","values":[` + times(100_000, ",", `"code#"`) + `]}`
	lookup := func(pattern string) string {
		return `{"name":"l","columns":[{"name":"v","type":"text","values":[` + repeated(size, ",", pattern) + `]}]}`
	}
	one := `{"name":"c","type":"category","values":["a"]}`
	for name, parts := range map[string][2]string{
		"shared codes": {codes + "," + times(54, ",", `{"name":"c#","type":"category","values_of":"c"}`), ""},
		"empty values": {one, lookup(`""`)},
		"marks":        {one, lookup(`"` + strings.Repeat("<ab", 63) + `#"`)},
	} {
		t.Run(name, func(t *testing.T) {
			s := start(t)
			s.must(request{http.MethodPost, "/v1/datasets", schemaOf("large", parts[0], parts[1])}, nil)
			if s.describe("large"); !*all {
				s.restart()
				return
			}
			s.flood("more datasets", func(user int) request {
				return request{http.MethodPost, "/v1/datasets?wait=60", schemaOf(fmt.Sprint("large", user), parts[0], parts[1])}
			})
			for i := range 4 {
				changed := strings.Replace(parts[1], `"values":["`, fmt.Sprint(`"values":["`, i), 1)
				changed = strings.ReplaceAll(changed, "<ab", fmt.Sprintf("<%02d", i))
				s.flood("an update", func(int) request {
					return request{http.MethodPut, "/v1/datasets/large/schema", schemaOf("large", parts[0], changed)}
				})
			}
			for i := range 4 {
				s.flood("yet more datasets", func(user int) request {
					return request{http.MethodPost, "/v1/datasets?wait=60", schemaOf(fmt.Sprint("large", user, "_", i), parts[0], strings.Replace(parts[1], `"values":["`, fmt.Sprint(`"values":["`, i, user), 1))}
				})
			}
			s.describe("large")
			s.restart()
		})
	}
}

func TestTheLargestUploadsAreStored(t *testing.T) {
	t.Parallel()
	for _, columns := range []int{1, 200} {
		t.Run(fmt.Sprint(columns, " columns"), func(t *testing.T) {
			s := start(t)
			s.must(request{http.MethodPost, "/v1/datasets", schemaOf("rows", times(columns, ",", `{"name":"c#","type":"category","values":["a"]}`), "")}, nil)
			for _, size := range []int{16 * miB, 63 * miB, apitypes.MaxUploadBytes - miB} {
				load := s.beginLoad(1)
				upload := request{http.MethodPut, load + "/days/" + firstDay, s.dayOfRows(0, size/(8+columns), columns)}
				s.flood(fmt.Sprint(size/miB, " MiB"), func(int) request { return upload })
				var part apitypes.UploadReply
				if got := s.insist(s.AdminToken, upload); got.status == http.StatusOK && (*all || size == 16*miB) {
					clustertest.Must(t, json.Unmarshal(got.start, &part))
					s.flood("its commit", func(int) request {
						return request{http.MethodPost, load + "/commit", encode(apitypes.CommitRequest{Parts: [][]byte{part.Part}, Clamps: make([]trim.Clamps, 1), AllowFewer: true})}
					})
				}
			}
			s.restart()
		})
	}
}

func TestSlowReadersOfLargeRepliesKeepWithinMemory(t *testing.T) {
	t.Parallel()
	s := start(t)
	s.loadOMOP(short(20_000, 2_000_000))
	ids := make([]string, len(s.tokens))
	s.flood("large answers", func(user int) request {
		ids[user] = client.NewID()
		return request{http.MethodPut, "/v1/jobs/" + ids[user] + "?wait=60", job("SELECT condition_end_date, '"+strings.Repeat("a", short(30, 130))+"', COUNT(*)"+conditions+"GROUP BY 1", user)}
	})
	var dataset client.Dataset
	s.must(get("/v1/datasets/omop"), &dataset)
	hash := dataset.Schema.Vocabulary.Hash()
	for name, of := range map[string]func(int) request{
		"answers":  func(user int) request { return get("/v1/jobs/" + ids[user]) },
		"receipts": func(user int) request { return get(fmt.Sprint("/v1/users/user", user, "/receipts/", ids[user])) },
		"concepts": func(int) request {
			return get("/v1/datasets/omop/vocabularies/" + hex.EncodeToString(hash[:]) + "/ids")
		},
		"public rows": func(user int) request {
			return request{http.MethodPut, "/v1/jobs/" + client.NewID() + "?wait=10", job("SELECT * FROM concept ORDER BY concept_id LIMIT 20000", user)}
		},
	} {
		s.together("unread "+name, func(user int) string {
			var readers sync.WaitGroup
			responses := make([]*http.Response, short(25, 40))
			for i := range responses {
				readers.Go(func() { responses[i], _ = s.open(s.tokens[user], of(user)) }) //nolint:bodyclose // read does
			}
			readers.Wait()
			served := 0
			for _, response := range responses {
				if response != nil && read(response).status == http.StatusOK {
					served++
				}
			}
			return fmt.Sprint(served, " served")
		})
	}
	piece := spaces()[:16*miB]
	s.flood("a piece of a vocabulary", func(int) request {
		return request{http.MethodPut, fmt.Sprintf("/v1/vocabularies/pieces/%x", sha256.Sum256(piece)), piece}
	})
	s.restart()
}

func TestAnExportHoldsOneRevisionOfASchemaAtATime(t *testing.T) {
	if !*all {
		t.Skip("it takes a minute, so it needs -all")
	}
	s := start(t)
	codes := times(25_000, ",", `"#`+strings.Repeat("a", 150)+`"`)
	for i := range 100 {
		changed := request{http.MethodPut, "/v1/datasets/large/schema", schemaOf("large", `{"name":"c","type":"category","values":[`+codes+fmt.Sprintf(`,"new%d"]}`, i), "")}
		if i == 0 {
			changed.method, changed.path = http.MethodPost, "/v1/datasets"
		}
		var seen apitypes.Catalog
		s.must(get("/v1/catalog"), &seen)
		changed.path += fmt.Sprint("?change=", i, "&seen=", seen.Version)
		s.must(changed, nil)
	}
	s.flood("exports", func(int) request { return get("/v1/datasets/large/audit") })
	s.restart()
}

func TestKnownALoadOfTooManyPatientsPassesTheNodesMemory(t *testing.T) {
	if !*all {
		t.Skip("KNOWN BUG: a commit's memory is not admitted; showing that takes 3 GB, so it needs -all")
	}
	s := start(t)
	s.must(request{http.MethodPost, "/v1/datasets", schemaOf("rows", `{"name":"c","type":"category","values":["a"]}`, "")}, nil)
	const days, rows = 3, 7_000_000
	load, commit := s.beginLoad(days), apitypes.CommitRequest{Clamps: make([]trim.Clamps, days)}
	for i := range days {
		var part apitypes.UploadReply
		s.must(request{http.MethodPut, fmt.Sprintf("%s/days/2025-01-%02d", load, 1+i), s.dayOfRows(i*rows, rows, 1)}, &part)
		commit.Parts = append(commit.Parts, part.Part)
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		s.send(s.AdminToken, request{http.MethodPost, load + "/commit", encode(commit)})
	}()
	peak := s.awaitPeak(ended)
	if peak != 0 && peak <= memoryMiB {
		t.Fatal("the bug has gone, so take it out of the README's known issues")
	}
	t.Skipf("KNOWN BUG: the commit took the node to %d MiB", peak)
}

// beginLoad returns the path of a load of the first days of 2025 into the dataset rows.
func (s *site) beginLoad(days int) string {
	var ticket apitypes.LoadTicket
	asked := fmt.Appendf(nil, `{"id_rules":2,"sends_all_rows":true,"from":"2025-01-01","to":"2025-01-%02d"}`, days)
	s.must(request{http.MethodPost, "/v1/datasets/rows/loads", asked}, &ticket)
	return "/v1/datasets/rows/loads/" + ticket.ID
}

// dayOfRows returns an upload with a row for each of some consecutive patients.
func (s *site) dayOfRows(first, count, columns int) []byte {
	rows := column.Rows{Patients: make([]uint64, count), Codes: slices.Repeat([][]uint32{make([]uint32, count)}, columns)}
	for i := range rows.Patients {
		rows.Patients[i] = uint64(first+i+1) * 0x9e3779b97f4a7c15
	}
	body, err := ingest.AppendDay(nil, rows)
	clustertest.Must(s.t, err)
	return body
}
