# Queries a Ration cluster from R. Needs the packages httr2 and jsonlite.
#
#   source("ration.R")
#   ration_query("SELECT sex, COUNT(*) FROM visits GROUP BY sex",
#                from = "2026-12-01", to = "2026-12-07", error = 50)

# Returns a job ID that no other job has. It doesn't use R's random numbers,
# which repeat after set.seed().
ration_new_id <- function() {
  paste0(format(Sys.time(), "%Y%m%d-%H%M%OS6-", tz = "UTC"), basename(tempfile("r")))
}

# Runs a job and returns a data frame, with NAME_low and NAME_high (a 95%
# interval) after each noisy column. Give the cost as one of rho, epsilon and
# error, among the other fields of the job. Without from and to, the range comes
# from the query's WHERE. The same id and job give the same answer, charged once.
ration_query <- function(sql, ..., id = ration_new_id(), urls = Sys.getenv("RATION_URL"),
                         token = Sys.getenv("RATION_TOKEN"), retry_seconds = 30) {
  urls <- trimws(unlist(strsplit(urls, ",")))
  if (length(urls) == 0 || token == "") stop("set RATION_URL and RATION_TOKEN", call. = FALSE)
  if (!all(grepl("^(https://|http://(localhost|127\\.0\\.0\\.1|\\[::1\\])(:[0-9]+)?/?$)", urls))) {
    stop("use https for a node on another machine, or the token travels unencrypted", call. = FALSE)
  }
  body <- jsonlite::toJSON(list(sql = sql, ...), auto_unbox = TRUE, digits = NA)
  told <- FALSE
  repeat {
    reply <- ration_submit(urls, token, id, body, if (told) 10 else 0, retry_seconds)
    if (reply$state == "answered") return(ration_frame(reply))
    if (reply$state != "waiting") stop(reply$state, ": ", reply$reason$message, call. = FALSE)
    if (!told) message("Job ", id, " is waiting: ", reply$reason$message)
    told <- TRUE
  }
}

# Tries each node in turn until one gives a definite reply. Sending a job again
# is safe, because its ID stays the same.
ration_submit <- function(urls, token, id, body, wait_seconds, retry_seconds) {
  give_up <- Sys.time() + retry_seconds
  repeat {
    for (url in urls) {
      request <- httr2::request(url) |>
        httr2::req_url_path_append("v1", "jobs", utils::URLencode(id, reserved = TRUE)) |>
        httr2::req_url_query(wait = wait_seconds) |>
        httr2::req_auth_bearer_token(token) |>
        httr2::req_body_raw(as.character(body), "application/json") |>
        httr2::req_method("PUT") |>
        httr2::req_timeout(wait_seconds + 10) |>
        httr2::req_error(is_error = function(response) FALSE)
      if (nzchar(Sys.getenv("RATION_CA"))) request <- httr2::req_options(request, cainfo = Sys.getenv("RATION_CA"))
      reply <- tryCatch(
        httr2::resp_body_json(httr2::req_perform(request)),
        error = function(failure) list(state = "unavailable", reason = list(message = conditionMessage(failure)))
      )
      if (reply$state != "unavailable") return(reply)
    }
    if (Sys.time() >= give_up) {
      stop(reply$reason$message, "\nThe job may have been charged: run it again with id = \"", id, "\".", call. = FALSE)
    }
    Sys.sleep(0.5)
  }
}

ration_frame <- function(reply) {
  fill <- function(value, missing) if (is.null(value)) missing else value
  columns <- list()
  add <- function(name, values) columns <<- c(columns, stats::setNames(list(fill(unlist(values), logical())), name))
  for (i in seq_along(reply$columns)) {
    name <- reply$columns[[i]]
    add(name, lapply(reply$rows, function(row) fill(row[[i]], NA)))
    intervals <- lapply(reply$intervals, `[[`, i)
    if (any(lengths(intervals) > 0)) {
      add(paste0(name, "_low"), lapply(intervals, function(ends) fill(ends[[1]], -Inf)))
      add(paste0(name, "_high"), lapply(intervals, function(ends) fill(ends[[2]], Inf)))
    }
  }
  if (length(reply$partial) > 0) add("partial_period", (seq_along(reply$rows) - 1) %in% unlist(reply$partial))
  structure(data.frame(columns, check.names = FALSE),
            id = reply$id, charged = reply$charged, unit = reply$unit, notes = unlist(reply$notes))
}
