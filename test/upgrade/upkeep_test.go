package upgrade

import (
	"bytes"
	"fmt"
	"testing"

	"ration/internal/testing/clustertest"
)

func TestAStoredDatasetMergesIDsAndEndsItsPaidTotalsAsBefore(t *testing.T) {
	forEachClinicBefore060(t, func(t *testing.T, path string) {
		c := startUpgradedClinic(t, path)
		asks := func(sql, want string) {
			t.Helper()
			job, err := c.Admin.Query(t.Context(), clinicJob(sql, exactRho, true))
			if clustertest.Must(t, err); fmt.Sprint(job.Rows, job.Reused) != want {
				t.Errorf("%s gives %s, and not %s", sql, job.Raw, want)
			}
		}
		const patients = "SELECT COUNT(DISTINCT id) FROM visits"
		asks(patients, "[[5]] false")
		c.load("labs", "north", "id,day,high,secret\nP02,2024-01-02,false,false\n")
		asks(patients, "[[5]] true")
		output, err := c.Command("patient", "merge", "clinic", "--pairs", c.file("from,into\nP01,P02\nP09,P05\n")).CombinedOutput()
		if err != nil || !bytes.Contains(output, []byte("--after-erasure keep")) {
			t.Errorf("the merge got %v: %s", err, output)
		}
		asks(patients, "[[3]] false")
		asks(countByCode, "[[A 2] [B 2] [C 0]] false")
		checkAudit(c.Cluster, "clinic")
	})
}
