package study_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"ration/internal/cohort"
	"ration/internal/query/study"
	"ration/internal/testing/studytest"
)

// A question is a statistic of a world, with the truths of some of its cells. Those come from the world itself, and from no code of the package.
type question struct {
	world
	columns []worldColumn
	truths  []truth
	// inR shows, for each truth but those of a test, an estimate and half the width of its interval. Both are 0 if the data don't determine it.
	inR string
}

type worldColumn struct {
	studytest.Column
	of func(person) int64
}

func (q question) call(statistic string, people []person) studytest.Call {
	call := studytest.Call{Name: statistic, Is060: *useOld}
	for _, c := range q.columns {
		c.Values = make([]int64, len(people))
		for i, p := range people {
			c.Values[i] = c.of(p)
		}
		call.Columns = append(call.Columns, c.Column)
	}
	return call
}

func drugAs(argument string) worldColumn {
	return worldColumn{testAs(argument, "drug"), func(p person) int64 { return p.drug }}
}

func eventAs(argument string) worldColumn {
	return worldColumn{testAs(argument, "event"), func(p person) int64 { return p.event }}
}

func (w world) time() worldColumn {
	return worldColumn{numberAs("time", "days", -1, w.DeclaredDays), func(p person) int64 { return p.days }}
}

func (w world) amountAs(argument string) worldColumn {
	return worldColumn{numberAs(argument, "amount", 0, w.DeclaredAmount), func(p person) int64 { return p.amount }}
}

func (w world) covariates() []worldColumn {
	age, sites := ageColumn, []string{}
	age.MayBeNull = w.Missing > 0
	for site := range w.DeclaredSites {
		sites = append(sites, string(rune('a'+site)))
	}
	return []worldColumn{
		{age, func(p person) int64 { return p.age }}, {sickColumn, func(p person) int64 { return p.sick }},
		{studytest.Text("site", sites, nil).As("covariates"), func(p person) int64 { return p.site }},
	}
}

func (w world) formula() string {
	if w.Sites == 1 {
		return "age + sick"
	}
	return "age + sick + factor(site)"
}

// sumBy adds up something in each arm, for the patients who are followed.
func sumBy(people []person, of func(person) float64) (sums [2]float64) {
	for _, p := range people {
		if p.days >= 0 {
			sums[p.drug] += of(p)
		}
	}
	return sums
}

func ratesOf(people []person, weight func(person) float64) [2]float64 {
	events := sumBy(people, func(p person) float64 { return weight(p) * float64(p.event) })
	days := sumBy(people, func(p person) float64 { return weight(p) * float64(p.days) })
	return [2]float64{365_250 * events[0] / days[0], 365_250 * events[1] / days[1]}
}

// questions take a world, and a way to draw its population. R's errors are the sandwich's.
var questions = map[string]func(w world, population func(world) []person) question{
	"logistic_regression": func(w world, _ func(world) []person) question {
		w.AlreadyHadIt = 0
		return w.regression(logit(w.Risk), 1, "glm(outcome ~ %s, binomial, d)", worldColumn{outcomeColumn, func(p person) int64 { return p.outcome }})
	},
	"linear_regression": func(w world, _ func(world) []person) question {
		w.AlreadyHadIt = 0
		return w.regression(usualAmount, amountByEffect, "glm(amount ~ %s, gaussian, d)", w.amountAs("outcome"))
	},
	"poisson_regression": func(w world, population func(world) []person) question {
		outcome := eventAs("outcome")
		if w.Hazard, w.BySick = "constant", min(w.BySick, -2.5*w.ByAge-max(0, w.ByDrug)-math.Log(w.dailyHazard())); w.CountsEvents {
			w.BySick, w.ByDrug = min(w.BySick, 2), min(w.ByDrug, 0.7)
			most := slices.MaxFunc(population(w), func(a, b person) int { return int(a.count - b.count) }).count
			outcome = worldColumn{numberAs("outcome", "event", 0, min(1000, 2*most)), func(p person) int64 { return p.count }}
		}
		return w.regression(math.Log(365.25*w.dailyHazard()), 1, "glm(event ~ %s, quasipoisson, subset(d, days > 0), offset = log(days / 365.25))", outcome, w.time())
	},
	"incidence_rate": func(w world, population func(world) []person) question {
		const bands = 8
		w.CountsEvents = false
		band := worldColumn{studytest.Text("band", []string{"2", "3", "4", "5", "6", "7", "8", "9"}, nil).As("strata"), func(p person) int64 { return p.trueAge/10 - 2 }}
		people := population(w)
		crude := ratesOf(people, func(person) float64 { return 1 })
		var days [bands][2]float64
		for _, p := range people {
			days[band.of(p)][p.drug] += float64(max(p.days, 0))
		}
		standard := ratesOf(people, func(p person) float64 { own := days[band.of(p)]; return (own[0] + own[1]) / max(1, own[p.drug]) })
		return question{w, []worldColumn{drugAs("by"), w.time(), eventAs("event"), band}, []truth{
			{0, "rate", crude[0], 0}, {bands + 2, "rate", crude[1], 0}, {bands + 2, "rate_ratio", crude[1] / crude[0], 0},
			{1, "rate", standard[0], 0}, {bands + 3, "rate", standard[1], 0}, {bands + 3, "rate_ratio", standard[1] / standard[0], 0},
		}, `d <- subset(d, days >= 0); rates(1, 1); own <- ave(d$days, d$band, d$drug, FUN = sum)
			rates(ave(d$days, d$band, FUN = sum) / pmax(own, 1), all(tapply(d$days, list(d$band, d$drug), sum, default = 0) > 0), d$band)`}
	},
	"adjusted_effect": func(w world, population func(world) []person) question {
		w.CountsEvents = false
		rates := ratesOf(population(w), func(p person) float64 {
			return is(p.age != cohort.Null) * min(p.propensity, 1-p.propensity) / math.Abs(float64(1-p.drug)-p.propensity)
		})
		return question{w, append(w.covariates(), drugAs("treatment"), w.time(), eventAs("event")),
			[]truth{{0, "untreated_rate", rates[0], 0}, {0, "treated_rate", rates[1], 0}, {0, "rate_ratio", rates[1] / rates[0], 0}},
			`d <- subset(d, days >= 0 & !is.na(age)); e <- fitted(glm(drug ~ ` + w.formula() + `, binomial, d)); rates(pmin(e, 1 - e) / abs(1 - d$drug - e), 1)`}
	},
	"kaplan_meier": func(w world, population func(world) []person) question {
		w.CountsEvents, w.Confounding = false, 0
		q, people := question{world: w, columns: []worldColumn{drugAs("by"), w.time(), eventAs("event")}}, population(w)
		blank := q.call("kaplan_meier", people[:1]).Run(1, rand.New(rand.NewPCG(0, 0)), nil)
		steps, patients := len(blank.Rows)/2, sumBy(people, func(person) float64 { return 1 })
		q.inR = `d <- subset(d, days >= 0); f <- lapply(0:1, function(arm) survfit(Surv(days, event) ~ 1, d[d$drug == arm, ], conf.type = "logit"))
			at <- function(arm, day) { s <- summary(f[[1 + arm]], times = day, extend = TRUE)
				if (s$n.risk >= 10 && s$surv < 1 && s$surv > 0) show(1 - s$surv, (s$upper - s$lower) / 2) else show(0, 0) }`
		within := slices.IndexFunc(blank.Rows, func(row []study.Cell) bool { return row[1].Value.Int() >= w.Horizon })
		for _, step := range slices.Compact([]int{0, within / 2, max(within-1, 0), within}) {
			day := blank.At(step, "day").Value.Int()
			failed := sumBy(people, func(p person) float64 { return is(p.failsOn <= day) })
			for arm := range 2 {
				q.truths = append(q.truths, truth{arm*steps + step, "risk", failed[arm] / patients[arm], 0})
				q.inR += fmt.Sprintf("; at(%d, %d)", arm, day)
			}
		}
		if w.ByDrug == 0 {
			q.truths = append(q.truths, truth{row: 2*steps - 1, column: "log_rank_p"})
		}
		return q
	},
	"table_one": func(w world, population func(world) []person) question {
		w.AlreadyHadIt = 0
		q := question{world: w, columns: []worldColumn{drugAs("by"), w.amountAs("covariates"), w.covariates()[1]}}
		people := population(w)
		patients := sumBy(people, func(person) float64 { return 1 })
		for i, c := range q.columns[1:] {
			sums, squares := sumBy(people, func(p person) float64 { return float64(c.of(p)) }), sumBy(people, func(p person) float64 { return math.Pow(float64(c.of(p)), 2) })
			var means, variances [2]float64
			for arm := range 2 {
				means[arm] = sums[arm] / patients[arm]
				variances[arm] = squares[arm]/patients[arm] - means[arm]*means[arm]
				q.truths = append(q.truths, truth{2 + 2*i + arm, "value", means[arm], 0})
			}
			if q.truths = append(q.truths, truth{3 + 2*i, "smd", (means[1] - means[0]) / math.Sqrt((variances[0]+variances[1])/2), 0}); i == 0 {
				q.truths = append(q.truths, truth{2, "sd", math.Sqrt(variances[0]), 0}, truth{3, "sd", math.Sqrt(variances[1]), 0})
			}
		}
		q.inR = `for (name in c("amount", "sick")) { a <- split(d[[name]], d$drug); m <- sapply(a, mean); v <- sapply(a, var); s <- sqrt(mean(v)); smd <- diff(m) / s
			for (i in 1:2) show(m[i], 1.96 * sqrt(v[i] / length(a[[i]])))
			own <- function(i) var((2 * i - 3) * a[[i]] / s - smd * (a[[i]] - m[i])^2 / (4 * s^2)) / length(a[[i]]); show(smd, 1.96 * sqrt(own(1) + own(2)))
			if (name == "amount") for (i in 1:2) show(sqrt(v[i]), 0.98 * sqrt(var((a[[i]] - m[i])^2) / length(a[[i]]) / v[i])) }`
		return q
	},
}

func (w world) regression(usual, scale float64, fit string, columns ...worldColumn) question {
	return question{w, slices.Concat(columns, []worldColumn{drugAs("covariates")}, w.covariates()), []truth{
		coefficient(0, usual-scale*w.ByAge*60/13, 0), coefficient(1, scale*w.ByDrug, 0), coefficient(2, scale*w.ByAge/13, 0), coefficient(3, scale*w.BySick, 0),
	}, "f <- suppressWarnings(" + fmt.Sprintf(fit, "drug + "+w.formula()) + `); x <- model.matrix(f); bread <- summary(f)$cov.unscaled
		se <- sqrt(diag(bread %*% crossprod(x * (f$y - fitted(f))) %*% bread)); for (j in 1:4) if (bread[j, j] < 4) show(coef(f)[j], 1.96 * se[j]) else show(0, 0)`}
}

// ratesInR shows two arms' weighted rates and their ratio. The weights are fixed, and the residuals are from each band's own rate.
const ratesInR = `rates <- function(w, isKnown, band = rep(0, nrow(d))) {
	by <- function(x) tapply(x, d$drug, sum); events <- by(w * d$event); rate <- 365250 * events / by(w * d$days)
	own <- ave(w * d$event, d$drug, band, FUN = sum) / pmax(ave(w * d$days, d$drug, band, FUN = sum), 1e-9)
	v <- by((w * (d$event - own * d$days))^2) / events^2; rate <- c(rate, rate[2] / rate[1]); v <- c(v, sum(v))
	for (i in 1:3) if (isKnown && is.finite(v[i])) show(rate[i], rate[i] * sinh(1.96 * sqrt(v[i]))) else show(0, 0) }
	`
