# Checks ration.R against the cluster in RATION_URL, which must hold visits for
# the first week of December 2026, and a project "flu" on those days. SILENT_URL must take connections and never reply.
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

paid <- ask(rho = 1e-5, project = "flu")
stopifnot(jsonlite::fromJSON(attr(paid, "raw"))$receipt$request$project == "flu")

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
