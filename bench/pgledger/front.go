package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
)

const dataset = `{"name": "visits", "loaded": [{"from": "2024-01-01", "to": "2027-01-04"}], "schema": {"name": "visits",
"cap": {"rho": 1000000}, "unit": {"column": "patient_id", "rows_per_day": 1}, "day": {"column": "visit_date", "zone": "UTC"},
"columns": [{"name": "region", "type": "category", "values": ["R01"]}]}}`

var firstDay = time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC)

// newFront serves as much of Ration's API as `ration bench` needs to send jobs
// and check their charges. balances is a connection for the one caller that does so.
func newFront(w *writer, balances *pgx.Conn) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("PUT /v1/jobs/{id}", func(reply http.ResponseWriter, request *http.Request) {
		var body struct{ From, To string }
		err := json.NewDecoder(request.Body).Decode(&body)
		first, last := blockOf(body.From), blockOf(body.To)
		if err != nil || first < 0 || last < first || last >= blocks {
			http.Error(reply, "the job needs a range of loaded days", http.StatusBadRequest)
			return
		}
		id := request.PathValue("id")
		answer := answerTo(id)
		if !w.charge(id, first, last, answer) {
			http.Error(reply, "the budget is spent", http.StatusForbidden)
			return
		}
		reply.Header().Set("Content-Type", "application/json")
		reply.Write(answer)
	})
	mux.HandleFunc("GET /v1/datasets/visits/budget", func(reply http.ResponseWriter, request *http.Request) {
		var budget string
		err := balances.QueryRow(request.Context(), `
			SELECT json_build_object('blocks', json_agg(json_build_object('day', $2::date + block, 'spent', spent * 1e-12) ORDER BY block))::text
			FROM blocks WHERE block >= $1`, blockOf(request.FormValue("from")), firstDay).Scan(&budget)
		if err != nil {
			http.Error(reply, err.Error(), http.StatusInternalServerError)
			return
		}
		fmt.Fprint(reply, budget)
	})
	mux.HandleFunc("GET /v1/datasets/visits", func(reply http.ResponseWriter, _ *http.Request) { fmt.Fprint(reply, dataset) })
	mux.HandleFunc("GET /v1/datasets/visits/audit", func(reply http.ResponseWriter, _ *http.Request) {
		http.Error(reply, `{"state": "refused", "reason": {"code": "wrong_role", "message": "this ledger has no export"}}`, http.StatusForbidden)
	})
	mux.HandleFunc("GET /v1/datasets/visits/policy", func(reply http.ResponseWriter, _ *http.Request) { fmt.Fprint(reply, `{"reuse": "anyone"}`) })
	mux.HandleFunc("GET /v1/users", func(reply http.ResponseWriter, _ *http.Request) { fmt.Fprint(reply, `{"users": []}`) })
	mux.HandleFunc("POST /v1/users", func(reply http.ResponseWriter, _ *http.Request) { fmt.Fprint(reply, `{"token": "unchecked"}`) })
	return mux
}

// blockOf is negative for text that is no date.
func blockOf(date string) int {
	day, _ := time.Parse(time.DateOnly, date)
	return int(day.Sub(firstDay) / (24 * time.Hour))
}

var padding = strings.Repeat(" ", answerBytes)

func answerTo(id string) []byte {
	answer := fmt.Appendf(make([]byte, 0, answerBytes), `{"id":%q,"columns":["count"],"charged":0.001}`, id)
	return append(answer, padding[min(len(answer), answerBytes):]...)
}
