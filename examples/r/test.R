# Checks ration.R against the cluster in RATION_URL, which must hold visits for
# the first week of December 2026, and a project "measles" on those days. SILENT_URL must take connections and never reply.
# `go test ./test/clients` runs it.
source("ration.R")

sql <- "SELECT sex, COUNT(*) AS n FROM visits GROUP BY sex"
ask <- function(...) ration_query(sql, from = as.Date("2026-12-01"), to = "2026-12-07", reuse = FALSE, ...)

answer <- ask(error = 50)
print(answer)
stopifnot(
  identical(names(answer), c("sex", "n", "n_low", "n_high")),
  identical(answer$sex, c("F", "M", "X")),
  all(answer$n_low <= answer$n, answer$n < answer$n_high, answer$n_high - answer$n <= 50),
  identical(ask(error = 50, id = attr(answer, "id")), answer),
  jsonlite::fromJSON(attr(answer, "raw"))$receipt$job == attr(answer, "id"),
  attr(ask(rho = 1.2345e-5), "charged") == 1.2345e-5
)

paid <- ask(rho = 1e-5, project = "measles")
stopifnot(jsonlite::fromJSON(attr(paid, "raw"))$receipt$request$project == "measles")

# A view is saved as a query is sent, and each statistic is a data frame.
invisible(ration_query("CREATE OR REPLACE VIEW people AS SELECT DISTINCT ON (patient_id) patient_id, age, sex, readmitted, age >= 65 AS old,
                        DATE '2026-12-08' - visit_date AS days FROM visits ORDER BY patient_id, visit_date, age, sex, readmitted"))
statistic <- function(call) ration_query(paste("SELECT * FROM", call), from = "2026-12-01", to = "2026-12-07", rho = 2e-4)
follow_up <- "time => days, event => readmitted"
table_one <- statistic("table_one(people, by => old, covariates => (age, sex))")
curves <- statistic(paste("kaplan_meier(people, by => old, every => 7,", follow_up, ")"))
rates <- statistic(paste("incidence_rate(people, by => old,", follow_up, ")"))
effect <- statistic(paste("adjusted_effect(people, treatment => old, covariates => sex,", follow_up, ")"))
model <- statistic("logistic_regression(people, outcome => readmitted, covariates => (age, sex))")
stopifnot(
  identical(table_one$characteristic[1:4], c("patients", "patients", "age", "age")),
  identical(table_one$old[1:2], c(FALSE, TRUE)), is.na(table_one$level[1]), is.na(table_one$smd[1]),
  identical(names(curves), c("old", "day", paste0(rep(c("at_risk", "survival", "risk"), each = 3), c("", "_low", "_high")), "log_rank_p")),
  nrow(rates) == 2, is.na(rates$rate_ratio[1]), rates$rate_ratio_high[1] == Inf,
  identical(effect$outcome, "readmitted"), effect$rate_ratio_low <= effect$rate_ratio_high,
  identical(model$term[1:3], c("intercept", "age", "sex")), identical(model$level[3], "M"), all(model$odds_ratio_low <= model$odds_ratio_high)
)

set.seed(1)
first <- ration_new_id()
set.seed(1)
stopifnot(ration_new_id() != first)

refusal <- tryCatch(ration_query("SELECT * FROM visits", from = "2026-12-01", to = "2026-12-07", rho = 0.001),
                    error = conditionMessage)
stopifnot(startsWith(refusal, "refused: "))

# A node that takes a request and says nothing, as a paused one does, is left long before curl would give up.
attempt <- ration_attempt
said <- character()
ration_attempt <- function(...) {
  reply <- attempt(...)
  said <<- c(said, reply$reason$message)
  reply
}
ration_memory$url <- NULL
answer <- ask(error = 50, urls = c(Sys.getenv("SILENT_URL"), Sys.getenv("RATION_URL")))
stopifnot(nrow(answer) == 3, grepl("no reply within 2 seconds", said[1]))
ration_attempt <- attempt
