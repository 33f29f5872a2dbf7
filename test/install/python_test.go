package install

import (
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
)

// pythonStudy asks about the cohort of docs/omop.md, under a view of its own, and pays for each step.
const pythonStudy = `
import os, ration

assert ration.__file__.startswith(os.environ["PYTHONPATH"]), ration.__file__
client = ration.Client()
client.run("CREATE OR REPLACE VIEW members AS SELECT * FROM new_users")

def ask(rho, sql):
    job = client.run(sql, start="2024-01-01", end="2026-12-31", rho=rho, reuse=False)
    assert job.charged > 0, job.raw
    return job.frame()

follow_up = "time => days, event => had_outcome, until => 540"
size = ask(0.001, "SELECT COUNT(*) AS n FROM members").n[0]
table = ask(0.004, "SELECT * FROM table_one(members, by => treated, covariates => (age, disease_4))")
rates = ask(0.01, f"SELECT * FROM incidence_rate(members, {follow_up}, by => treated)")
curves = ask(0.01, f"SELECT * FROM kaplan_meier(members, {follow_up}, by => treated, every => 90)")
effect = ask(0.03, f"SELECT * FROM adjusted_effect(members, treatment => treated, {follow_up}, covariates => (age, disease_4))")

assert 24000 < size < 26000, size
assert abs(table.value[table.characteristic == "patients"].sum() - size) < 2000, table
assert (rates.rate_low < rates.rate).all() and (rates.rate < rates.rate_high).all(), rates
assert abs(curves.at_risk[curves.day == 90].sum() - size) < 2000, curves
assert 0.5 < effect.rate_ratio[0] < 2, effect
`

// testPythonPackage installs the client from a wheel and from a git URL. Each repeats the study that the site has run.
func testPythonPackage(t *testing.T, s site, clone string) {
	python, err := exec.LookPath("python3")
	if err != nil || exec.Command(python, "-c", "import pandas, pip, setuptools").Run() != nil {
		t.Skip("no Python with pandas, pip and setuptools")
	}
	// Nothing is fetched: the build's tools and pandas are those already installed.
	pip := func(t *testing.T, command string, args ...string) {
		offline := []string{"-m", "pip", command, "--no-index", "--no-deps", "--no-build-isolation", "--no-cache-dir"}
		run(t, exec.Command(python, append(offline, args...)...))
	}
	wheels := t.TempDir()
	pip(t, "wheel", "--wheel-dir", wheels, filepath.Join(clone, "python"))
	built, _ := filepath.Glob(filepath.Join(wheels, "*.whl")) // the pattern is well formed
	if len(built) != 1 {
		t.Fatalf("built %q", built)
	}
	for name, source := range map[string]string{"Wheel": built[0], "GitURL": "git+file://" + clone + "#subdirectory=python"} {
		t.Run(name, func(t *testing.T) {
			installed := t.TempDir()
			pip(t, "install", "--target", installed, source)
			read(t, installed, "ration/py.typed")
			study := s.command(python, "-c", pythonStudy)
			study.Env = append(slices.Clip(study.Env), "PYTHONPATH="+installed)
			run(t, study)
		})
	}
}
