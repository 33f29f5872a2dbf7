package study_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"

	"ration/internal/cohort"
	"ration/internal/testing/studytest"
)

var hasR = sync.OnceValue(func() bool { return exec.Command("Rscript", "-e", "library(survival)").Run() == nil })

// inR returns the numbers that a script prints about some columns, which it sees as the frame d.
func inR(t *testing.T, script string, columns ...studytest.Column) (numbers []float64) {
	if !hasR() {
		t.Skip("there is no Rscript with the package survival")
	}
	var table strings.Builder
	for _, c := range columns {
		fmt.Fprint(&table, c.Name, " ")
	}
	for row := range columns[0].Values {
		table.WriteString("\n")
		for _, c := range columns {
			fmt.Fprint(&table, strings.Replace(fmt.Sprint(c.Values[row]), fmt.Sprint(cohort.Null), "NA", 1), " ")
		}
	}
	prelude := `d <- read.table("stdin", header = TRUE); show <- function(...) cat(format(c(...), digits = 12), ""); `
	if strings.Contains(script, "Surv") { // which is slow to load
		prelude = "library(survival); " + prelude
	}
	command := exec.CommandContext(t.Context(), "Rscript", "-e", prelude+script)
	command.Stdin, command.Stderr = strings.NewReader(table.String()+"\n"), t.Output()
	output, err := command.Output()
	if err != nil {
		t.Fatal(err)
	}
	for word := range strings.FieldsSeq(string(output)) {
		number, err := strconv.ParseFloat(word, 64)
		if err != nil {
			t.Fatal(err)
		}
		numbers = append(numbers, number)
	}
	return numbers
}

func exactly(name string, settings map[string][]float64, columns ...studytest.Column) studytest.Result {
	return studytest.Call{Name: name, Columns: columns, Settings: settings}.Run(math.Inf(1), rand.New(rand.NewPCG(0, 0)), nil)
}

func agree(t *testing.T, got, want []float64, within float64) {
	t.Helper()
	if len(got) != len(want) {
		t.Fatalf("got %d numbers, and R %d", len(got), len(want))
	}
	for i := range got {
		if !(math.Abs(got[i]-want[i]) <= within*max(math.Abs(want[i]), 0.01)) {
			t.Errorf("number %d is %v, and R's is %v", i, got[i], want[i])
		}
	}
}

func valuesOf(result studytest.Result, column string, rows ...int) (values []float64) {
	for _, row := range rows {
		values = append(values, result.At(row, column).Value.Float())
	}
	return values
}

func TestTableOneAgreesWithR(t *testing.T) {
	t.Parallel()
	c := studytest.NewCohort(3000, rand.New(rand.NewPCG(3, 3)))
	age, male := c.Covariates[0], c.Covariates[1]
	age.MayBeNull, age.ShowsNull = true, true
	for row := 0; row < len(age.Values); row += 7 {
		age.Values[row] = cohort.Null
	}
	want := inR(t, `a <- split(d, d$arm); each <- function(f) sapply(a, f)
		m <- each(function(g) mean(g$age, na.rm = TRUE)); s <- each(function(g) sd(g$age, na.rm = TRUE)); p <- each(function(g) mean(g$male))
		show(each(nrow), m, each(function(g) mean(is.na(g$age))), p, each(function(g) mean(g$band == 0)), s)
		show(diff(m) / sqrt(mean(s^2)), diff(p) / sqrt(mean(p * (1 - p))), prop.test(sum(a[[1]]$male), nrow(a[[1]]), correct = FALSE)$conf.int)`, c.Arm, age, male, c.Band)
	result := exactly("table_one", nil, c.Arm.As("by"), age.As("covariates"), male.As("covariates"), c.Band.As("covariates"))
	got := append(valuesOf(result, "value", 0, 1, 2, 3, 4, 5, 6, 7, 8, 9), valuesOf(result, "sd", 2, 3)...)
	agree(t, append(append(got, valuesOf(result, "smd", 3, 7)...), result.At(6, "value").Low, result.At(6, "value").High), want, 1e-7)
}

func TestRatesAgreeWithR(t *testing.T) {
	t.Parallel()
	c := studytest.NewCohort(5000, rand.New(rand.NewPCG(4, 4)))
	want := inR(t, `p <- pyears(Surv(pmin(days, 700), event & days <= 700) ~ arm + band, d, scale = 365.25)
		crude <- 1000 * rowSums(p$event) / rowSums(p$pyears); std <- 1000 * (p$event / p$pyears) %*% c(.5, .3, .2)
		show(crude[1], std[1], 1000 * p$event[1, ] / p$pyears[1, ], crude[2], std[2], crude[2] / crude[1], std[2] / std[1])`, c.Arm, c.Band, c.Time, c.Event)
	result := exactly("incidence_rate", map[string][]float64{"weights": {5, 3, 2}, "until": {700}}, c.Arm.As("by"), c.Band.As("strata"), c.Time.As("time"), c.Event.As("event"))
	agree(t, append(valuesOf(result, "rate", 0, 1, 2, 3, 4, 5, 6), valuesOf(result, "rate_ratio", 5, 6)...), want, 1e-7)
}

func TestCurvesAgreeWithR(t *testing.T) {
	t.Parallel()
	c := studytest.NewCohort(5000, rand.New(rand.NewPCG(5, 5)))
	want := inR(t, `f <- summary(survfit(Surv(days, factor(event + 2 * death)) ~ arm, d), times = c(100, 300))
		test <- survdiff(Surv(pmin(days, 300), event & days <= 300) ~ arm, d)
		show(f$n.risk[, 1], f$pstate[, 1], f$pstate[, 2], pchisq(test$chisq, 1, lower.tail = FALSE), f$std.err[4, 2])`, c.Arm, c.Time, c.Event, c.Death)
	result := exactly("kaplan_meier", map[string][]float64{"every": {1}, "until": {300}}, c.Arm.As("by"), c.Time.As("time"), c.Event.As("event"), c.Death.As("competing"))
	var got []float64
	for _, column := range []string{"at_risk", "survival", "risk"} {
		got = append(got, valuesOf(result, column, 99, 299, 399, 599)...)
	}
	last := len(want) - 1
	agree(t, append(got, valuesOf(result, "log_rank_p", 599)...), want[:last], 1e-5)
	risk := result.At(599, "risk")
	agree(t, []float64{(risk.High - risk.Low) / 2 / 1.96}, want[last:], 0.01)
}

func TestPatientsWhoseTimeWasCutAtTheCurvesEndAreAtRiskForAllOfItsLastStep(t *testing.T) {
	t.Parallel()
	c := studytest.NewCohort(20_000, rand.New(rand.NewPCG(5, 6)))
	for p, days := range c.Time.Values {
		if days > 360 {
			c.Time.Values[p], c.Event.Values[p] = 360, 0
		}
	}
	want := inR(t, `show(1 - summary(survfit(Surv(days, event) ~ 1, d), times = c(180, 360))$surv)`, c.Time, c.Event)
	agree(t, valuesOf(exactly("kaplan_meier", map[string][]float64{"every": {180}, "until": {360}}, c.Time.As("time"), c.Event.As("event")), "risk", 0, 1), want, 0.005)
}

func TestRegressionsAgreeWithR(t *testing.T) {
	t.Parallel()
	c := studytest.NewCohort(6000, rand.New(rand.NewPCG(6, 6)))
	age, disease, rare := c.Covariates[0], c.Covariates[5], c.Covariates[30]
	age.MayBeNull = true
	for row := 0; row < len(age.Values); row += 11 {
		age.Values[row] = cohort.Null
	}
	covariates := []studytest.Column{age.As("covariates"), disease.As("covariates"), rare.As("covariates"), c.Band.As("covariates")}
	terms := "age + " + disease.Name + " + " + rare.Name + " + factor(band)"
	for name, model := range map[string]struct {
		inR     string
		columns []studytest.Column
	}{
		"logistic_regression": {"glm(event ~ pressure + " + terms + ", binomial, d)", []studytest.Column{c.Event.As("outcome"), c.Pressure.As("covariates")}},
		"poisson_regression":  {"glm(event ~ " + terms + ", poisson, d, offset = log(days / 365.25))", []studytest.Column{c.Event.As("outcome"), c.Time.As("time")}},
		"linear_regression":   {"lm(pressure ~ arm + " + terms + ", d)", []studytest.Column{c.Pressure.As("outcome"), c.Arm.As("covariates")}},
	} {
		want := inR(t, "f <- "+model.inR+"; b <- summary(f)$cov.unscaled; show(rbind(coef(f), sqrt(diag(b %*% crossprod(model.matrix(f) * resid(f, 'response')) %*% b))))", c.Event, c.Time, c.Pressure, c.Arm, age, disease, rare, c.Band)
		result := exactly(name, nil, append(model.columns, covariates...)...)
		if len(want) != 2*len(result.Rows) || len(result.Notes) != 1 || !strings.Contains(result.Notes[0], "count for less") {
			t.Fatalf("%s has %d terms and the notes %q, and R has %d terms", name, len(result.Rows), result.Notes, len(want)/2)
		}
		for row := range result.Rows {
			got, coefficient, deviation := result.At(row, "coefficient"), want[2*row], want[2*row+1]
			if own := (got.High - got.Low) / 2 / 1.96; !(math.Abs(got.Value.Float()-coefficient) < 0.02*deviation && math.Abs(own/deviation-1) < 0.03) {
				t.Errorf("%s, term %d: got %v with an error of %v, and R %v with %v", name, row, got.Value.Float(), own, coefficient, deviation)
			}
		}
	}
}

func TestAnAdjustedEffectAgreesWithR(t *testing.T) {
	t.Parallel()
	c := studytest.NewCohort(6000, rand.New(rand.NewPCG(7, 7)))
	age, disease := c.Covariates[0], c.Covariates[5]
	want := inR(t, `e <- fitted(glm(arm ~ age + `+disease.Name+`, binomial, d)); w <- pmin(e, 1 - e) / ifelse(d$arm == 1, e, 1 - e)
		for (y in list(d$event, d$death)) { r <- 365250 * tapply(w * y, d$arm, sum) / tapply(w * d$days, d$arm, sum); show(r, r[2] / r[1]) }`, c.Arm, c.Event, c.Death, c.Time, age, disease)
	result := exactly("adjusted_effect", nil, c.Arm.As("treatment"), c.Time.As("time"), c.Event.As("event"), c.Death.As("event"), age.As("covariates"), disease.As("covariates"))
	var got []float64
	for _, row := range result.Rows {
		got = append(got, row[1].Value.Float(), row[2].Value.Float(), row[3].Value.Float())
	}
	agree(t, got, want, 1e-3)
}

func TestATermThatNobodyHasOrThatRepeatsAnotherIsUnknown(t *testing.T) {
	c := studytest.NewCohort(3000, rand.New(rand.NewPCG(8, 8)))
	male, again := c.Covariates[1].As("covariates"), c.Covariates[1].As("covariates")
	again.Name = "again"
	result := exactly("logistic_regression", nil, c.Arm.As("outcome"), c.Covariates[0].As("covariates"), male, again, studytest.Test("nobody", make([]int64, 3000)).As("covariates"))
	for row, isKnown := range []bool{true, true, false, false, false} {
		if got := result.At(row, "coefficient"); got.Value.IsNull() == isKnown {
			t.Errorf("%s is %v", result.Rows[row][0].Value.Text(), got)
		}
	}
}
