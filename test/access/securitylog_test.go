package access

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"ration/client"
	"ration/internal/testing/clustertest"
)

func TestTheSecurityLogHasEverySignInRefusalAndReadAtBothDoors(t *testing.T) {
	t.Parallel()
	c := start(t, clustertest.Options{})
	ada, bob, auditor := c.addUser("ada", "analyst"), c.addUser("bob", "analyst"), c.addUser("aud", "auditor")
	const snooping = "SELECT * FROM visits WHERE patient = 'P17' -- <why>"
	c.expect(ada, openQuery, "answered")
	c.expect(ada, snooping, "raw_rows")
	c.expect(ada, "CREATE VIEW mine AS SELECT sex FROM visits", "answered")
	c.expect(auditor, snooping, "wrong_role")
	c.send(ada, "POST /v1/quote", job("SELECT '"+bob+"' FROM nowhere"))
	c.send(ada, "GET /v1/security-log?token="+ada, nil)
	c.psql("ada", ada, openQuery)
	c.psql("ada", ada, snooping)
	c.psql(bob, "guess", openQuery) // a token in the wrong field
	c.Run("user", "revoke", "bob")
	c.psql("bob", bob, openQuery)
	c.send(bob, "GET /v1/datasets", nil)
	config, err := pgconn.ParseConfig(c.Node(1).Postgres)
	must(t, err)
	config.User, config.Password = "ada", ada
	connection, err := pgconn.ConnectConfig(t.Context(), config)
	must(t, err)
	defer connection.Close(context.Background())
	connection.ExecParams(t.Context(), "SELECT COUNT(*) FROM visits WHERE patient = $1", [][]byte{[]byte("P18")}, []uint32{25}, nil, nil).Read()
	const script = "SET ration.rho = 0.001; SELECT 1; " + openQuery
	_, err = connection.Exec(t.Context(), script).ReadAll()
	must(t, err)

	c.Stop(1)
	if output, err := c.Command("audit", "log", "--retry-for", "0").CombinedOutput(); err == nil {
		t.Errorf("with a node down, the export is: %s", output)
	}
	if partial := c.Run("audit", "log", "--partial"); !strings.Contains(partial, `{"node":1,"state":"absent"}`) || strings.Contains(partial, `"door":"postgres"`) {
		t.Errorf("the partial export is: %s", partial)
	}
	c.Restart(1)
	var export strings.Builder
	_, err = c.Admin.WithToken(auditor).ExportSecurityLog(t.Context(), client.SecurityLogOptions{Since: "2020-01-01"}, &export)
	must(t, err)
	var got []string
	for line := range strings.Lines(export.String()) {
		var e client.SecurityEvent
		must(t, json.Unmarshal([]byte(line), &e))
		if e.Door != "" && !strings.HasPrefix(e.Address, "127.0.0.1:") || strings.Contains(e.Request, "/days/") {
			t.Errorf("the log has %s", line)
		}
		got = append(got, strings.Join(strings.Fields(fmt.Sprint(e.Door, " ", e.Kind, " ", e.User, " ", e.DeadToken, " ", e.Code, " ", e.SQL)), " "))
	}
	for _, want := range []string{
		"http sign_in ada false", "http read ada false " + openQuery, "http refusal ada false raw_rows " + snooping,
		"http change ada false CREATE VIEW mine AS SELECT sex FROM visits", "http refusal ada false unknown_dataset SELECT '[token]' FROM nowhere",
		"http refusal ada false wrong_role", "http refusal aud false wrong_role " + snooping, "http change admin false", "http refusal bob true token_revoked",
		"postgres sign_in ada false", "postgres read ada false " + openQuery, "postgres refusal ada false raw_rows " + snooping, "postgres read ada false " + script,
		"postgres refusal false unknown_token", "postgres refusal bob true token_revoked", "stop false",
	} {
		if !slices.Contains(got, want) {
			t.Errorf("the log lacks %q among:\n%s", want, strings.Join(got, "\n"))
		}
	}
	if !strings.Contains(export.String(), "P18") {
		t.Error("the log lacks the value of a parameter")
	}
	for id := 1; id <= 3; id++ {
		files, _ := filepath.Glob(filepath.Join(c.Node(id).Dir, "security", "*"))
		for _, file := range files {
			if text, err := os.ReadFile(file); err != nil || strings.Contains(string(text), "ration_") || strings.Contains(c.Log(id), "P17") {
				t.Errorf("%s has a token, or the node's own log has a query, or %v", file, err)
			}
		}
	}
}
