package audit

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"ration/internal/privacy"
)

// tinySortLimits make a few records take several batches, and several rounds of merging.
var tinySortLimits = sortLimits{batchBytes: 150, mergeWidth: 2}

func TestASorterAgreesWithSortingInMemory(t *testing.T) {
	folder := t.TempDir()
	t.Setenv("TMPDIR", folder)
	random := rand.New(rand.NewPCG(1, 1))
	for _, count := range []int{0, 1, 2, 3, 10, 1000} {
		s := sorter{limits: tinySortLimits}
		var want, got [][]byte
		for range count {
			record := make([]byte, random.IntN(1<<random.IntN(9)))
			for i := range record {
				record[i] = byte(random.IntN(3))
			}
			want = append(want, record)
			s.add(record)
		}
		for record := range s.drain {
			got = append(got, bytes.Clone(record))
			if left, err := os.ReadDir(folder); err != nil || len(left) > 0 {
				t.Fatalf("a killed process would leave %v, %v", left, err)
			}
		}
		slices.SortFunc(want, bytes.Compare)
		if s.err != nil || !slices.EqualFunc(got, want, bytes.Equal) {
			t.Errorf("of %d records, got %d or another order, and %v", count, len(got), s.err)
		}
	}
}

func TestASorterWhoseFileFailsSaysSo(t *testing.T) {
	s := sorter{limits: tinySortLimits}
	for i := range 100 {
		if i == 50 {
			s.awaitWrite()
			must(t, s.file.Close())
		}
		s.add(make([]byte, 40))
	}
	for range s.drain {
		t.Fatal("it yields some of its records")
	}
	if s.err == nil {
		t.Error("it reports no error")
	}
}

func TestAnUnusableTemporaryFolderIsNoVerdict(t *testing.T) {
	export := usualBooks(t).export()
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "absent"))
	report, err := Verify(strings.NewReader(export), Options{sortLimits: tinySortLimits})
	if report != nil || err == nil || !strings.Contains(err.Error(), "set TMPDIR") {
		t.Errorf("got %+v, %v", report, err)
	}
}

// pythonWithLittleRoom runs the second verifier with almost no memory for sorting, and a limit on a file's bytes.
const pythonWithLittleRoom = `
import resource, sys
sys.path.insert(0, "../../verifier")
import verify
verify.SORT_KIBIBYTES = 1
resource.setrlimit(resource.RLIMIT_FSIZE, (int(sys.argv.pop()),) * 2)
sys.exit(verify.main())`

func TestPythonSortsOnDiskOrSaysThatItCannot(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip(err)
	}
	b, path := newBooks(t, epsilonCap(t)), filepath.Join(t.TempDir(), "export")
	for job := range 2000 {
		b.charge(fmt.Sprint(job), b.release(loaded, privacy.Ask{Rho: "0.000001"}))
	}
	must(t, os.WriteFile(path, []byte(b.export()), 0o600))
	for fileBytes, want := range map[string]string{"0": "set TMPDIR", "100000000": "VERIFIED: 2000 jobs"} {
		folder := t.TempDir()
		command := exec.Command("python3", "-B", "-c", pythonWithLittleRoom, path, fmt.Sprintf("--key=%x", publicOf(key)), fileBytes)
		command.Env = append(os.Environ(), "TMPDIR="+folder)
		output, err := command.CombinedOutput()
		if !strings.Contains(string(output), want) || (err == nil) != (fileBytes != "0") {
			t.Errorf("with files of %s bytes, got %v: %s", fileBytes, err, output)
		}
		if left, err := os.ReadDir(folder); err != nil || len(left) > 0 {
			t.Errorf("it left %v, %v", left, err)
		}
	}
}
