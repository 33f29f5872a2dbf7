package clients

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"ration/internal/lab/synth"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

// runExample runs a program in dir, with ration on PATH and pointed at the cluster, and returns its output.
func runExample(t *testing.T, cluster *clustertest.Cluster, dir, program string, args ...string) string {
	source, err := filepath.Abs("../../python/src")
	clustertest.Must(t, err)
	command := exec.CommandContext(t.Context(), program, args...)
	command.Dir = dir
	command.Env = append(cluster.Command().Env, "PYTHONPATH="+source,
		"PATH="+filepath.Dir(clustertest.Binary(t))+string(os.PathListSeparator)+os.Getenv("PATH"))
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	t.Logf("%s", output)
	return string(output)
}

// codeIn returns a page's code blocks in one language, joined.
func codeIn(t *testing.T, page, language string) string {
	text, err := os.ReadFile(filepath.Join("../..", page))
	clustertest.Must(t, err)
	var code strings.Builder
	for _, block := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllSubmatch(text, -1) {
		code.Write(block[1])
	}
	if code.Len() == 0 {
		t.Fatalf("%s has no %s", page, language)
	}
	return code.String()
}

// runShell runs a page's sh blocks as one script, which stops at the first failure.
func runShell(t *testing.T, cluster *clustertest.Cluster, page string) string {
	return runExample(t, cluster, t.TempDir(), "bash", "-euxo", "pipefail", "-c", codeIn(t, page, "sh"))
}

// The loading page creates the dataset that the others start with.
const loadingPage = "docs/loading.md"

// The steward's worked path starts from an empty cluster too.
const firstDatasetPage = "docs/first-dataset.md"

const omopPage = "docs/omop.md"

// The page on ATLAS goes on from the README's dataset.
const atlasPage = "docs/atlas.md"

var shellPages = []string{"docs/analyst.md", "docs/api.md", "docs/auditor.md", "docs/operator.md", "docs/scheduler.md", "docs/schemas.md", "docs/steward.md"}

func TestEveryPageWithExamplesIsRun(t *testing.T) {
	paths, _ := filepath.Glob("../../docs/*.md")
	for _, path := range paths {
		text, err := os.ReadFile(path)
		clustertest.Must(t, err)
		if page := "docs/" + filepath.Base(path); strings.Contains(string(text), "```sh\n") && page != loadingPage && page != firstDatasetPage && page != omopPage && page != atlasPage && !slices.Contains(shellPages, page) {
			t.Errorf("add %s to shellPages, or mark its blocks bash if a test cannot run them", page)
		}
	}
}

func TestAStewardGetsFromFilesToAnAnswer(t *testing.T) {
	output := runShell(t, clustertest.Start(t, clustertest.Options{Nodes: 1}), firstDatasetPage)
	for _, shown := range []string{`a year's patients [1-9]\d+ times within ± 100,`, `load health FOLDER`, `health\.labs as south`, `patients\n\d{4} ± `} {
		if !regexp.MustCompile(shown).MatchString(output) {
			t.Errorf("the output has nothing like %s", shown)
		}
	}
}

func TestAStewardGetsFromAnOMOPFolderToAStudy(t *testing.T) {
	output := runShell(t, clustertest.Start(t, clustertest.Options{Nodes: 1}), omopPage)
	for _, shown := range []string{`Loaded 12 of the 12 tables of omop`, `patients\n *1\d{4} ± `, `3\. included +2[45]\d{3} ± `, `gender_concept_id +8532 +true +0\.5`, `true +540 +[34]\d{3} ± `} {
		if !regexp.MustCompile(shown).MatchString(output) {
			t.Errorf("the output has nothing like %s", shown)
		}
	}
	// Noise moves each ratio by about 0.05, and they are 0.5 apart.
	ratios := regexp.MustCompile(`(?m)^(?:true|had_outcome) .* (\d\.\d+) (?:\[.*\]|± \S+)\n(?:\n|Note|Intervals)`).FindAllStringSubmatch(output, -1)
	if len(ratios) != 2 || ratios[1][1] >= ratios[0][1] {
		t.Errorf("want a crude ratio, and then a lower one that is adjusted, and got %q", ratios)
	}
}

func TestTheReadmesStudyAndADefinitionFromAtlasRun(t *testing.T) {
	dir := t.TempDir()
	clustertest.Must(t, os.CopyFS(filepath.Join(dir, "examples"), os.DirFS("../../examples")))
	output := runExample(t, clustertest.Start(t, clustertest.Options{Nodes: 1}), dir, "bash", "-euo", "pipefail", "-c", codeIn(t, "README.md", "sh")+codeIn(t, atlasPage, "sh"))
	for _, shown := range []string{`had_outcome +[23]\d\.\d .* [01]\.\d+ [\[±]`, `persons\n[56]\d{3} ± `, `Has had disease 4 +7\d{3} ± `} {
		if !regexp.MustCompile(shown).MatchString(output) {
			t.Errorf("the output has nothing like %s", shown)
		}
	}
}

func TestLoadingExamples(t *testing.T) {
	cluster, dir := clustertest.Start(t, clustertest.Options{}), t.TempDir()
	runShell(t, cluster, loadingPage)
	for name, text := range map[string]string{"snomed.txt": "444814009\n10509002\n", "icd.txt": "E11\n", "codes.csv": "code,chapter,is_chronic\nE11,E,true\n"} {
		clustertest.Must(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	for _, declared := range strings.Split("\n"+codeIn(t, "docs/schemas.md", "yaml"), "\nname:")[1:] {
		clustertest.Must(t, os.WriteFile(filepath.Join(dir, "schema.yaml"), []byte("name:"+declared), 0o600))
		cluster.Run("dataset", "create", filepath.Join(dir, "schema.yaml"))
	}
}

func TestExamples(t *testing.T) {
	// The loading page's dataset protects patients, so its days have small caps.
	visits := synth.Schema()
	visits.Unit.Protect, visits.Unit.DaysPerYear, visits.Unit.Burst = "", synth.DaysPerYear, schema.DefaultBurst(synth.DaysPerYear)
	cluster := startClusterWith(t, visits)
	for _, page := range shellPages {
		t.Run(page, func(t *testing.T) {
			skipWithout(t, "curl", "--version")
			runShell(t, cluster, page)
		})
	}
	t.Run("Python", func(t *testing.T) {
		skipWithout(t, "python3", "-c", "import pandas")
		runExample(t, cluster, t.TempDir(), "python3", "-c", codeIn(t, "docs/analyst.md", "python")+codeIn(t, "python/README.md", "python"))
	})
	t.Run("R", func(t *testing.T) {
		skipWithout(t, "Rscript", "-e", "library(httr2); library(jsonlite)")
		runExample(t, cluster, "../..", "Rscript", "-e", codeIn(t, "docs/analyst.md", "r"))
		cluster.Run("project", "create", "measles", "--dataset", "visits", "--from", "2026-12-01", "--to", "2026-12-07", "--rho", "0.0001",
			"--members", "admin", "--approval", "IRB 8", "--ends", "1d")
		// test.R also shows failover, as the first node that it tries is down.
		cluster.Kill(1)
		silent, err := net.Listen("tcp", "127.0.0.1:0")
		clustertest.Must(t, err)
		defer silent.Close()
		runExample(t, cluster, "../../examples/r",
			"env", "RATION_URL="+cluster.Node(1).URL+","+cluster.Node(2).URL, "SILENT_URL=http://"+silent.Addr().String(), "Rscript", "test.R")
	})
}
