package jobs

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"ration/client"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

func TestALateMountHidesNoAnswerOfATemporaryDisk(t *testing.T) {
	t.Run("used", func(t *testing.T) { mountLate(t, false) })
	t.Run("blank", func(t *testing.T) { mountLate(t, true) })
}

func mountLate(t *testing.T, isBlank bool) {
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 1})
	declared := synth.Schema()
	declared.Unlock = schema.Immediate
	days := cluster.LoadVisits(declared, synth.Spec{From: day.Date(2026, 1, 1), Days: 1, Rows: 100})
	ask := func() []byte {
		request := client.JobRequest{SQL: "SELECT COUNT(*) FROM visits", From: days.First, To: days.Last, Rho: "0.001"}
		var reply client.Reply
		clustertest.Await(t, func() (err error) {
			if reply, err = cluster.Admin.SubmitRaw(t.Context(), "job", request, time.Minute); reply.Status != http.StatusOK {
				return errors.Join(err, errors.New(string(reply.Body)))
			}
			return nil
		})
		return reply.Body
	}
	folder := filepath.Join(cluster.Node(1).Dir, "answers")
	cluster.Stop(1)
	clustertest.Must(t, os.Rename(folder, folder+".late"))
	if isBlank {
		clustertest.Must(t, errors.Join(os.RemoveAll(folder+".late"), os.Mkdir(folder+".late", 0o700)))
	}
	cluster.Restart(1)
	first, logged := ask(), len(cluster.Log(1))

	cluster.Signal(1, syscall.SIGSTOP)
	clustertest.Must(t, errors.Join(os.Rename(folder, folder+".hidden"), os.Rename(folder+".late", folder)))
	cluster.Signal(1, syscall.SIGCONT)
	clustertest.Await(t, func() error {
		if !strings.Contains(cluster.Log(1)[logged:], `"started"`) {
			return errors.New("the node has not started again")
		}
		return nil
	})
	if again := ask(); !bytes.Equal(again, first) {
		t.Errorf("the job gave %s, and now gives %s", first, again)
	}
}
