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

# Returns a new ID that the cluster accepts for one request only, even during a
# partition. The package openssl comes with httr2.
ration_bound_id <- function(body) {
  request <- jsonlite::parse_json(body)
  text <- enc2utf8(paste0(request[["from"]], "\n", request[["to"]], "\n", request[["sql"]]))
  paste0(ration_new_id(), "-binds-", paste(unclass(openssl::sha256(charToRaw(text)))[1:8], collapse = ""))
}

# Runs a job and returns a data frame, with NAME_low and NAME_high (a 95%
# interval) after each noisy column. Give the cost as one of rho, epsilon and
# error, among the other fields of the job, such as project. Without from and to,
# the range comes from the query's WHERE. The same id and job give the same answer, charged once.
ration_query <- function(sql, ..., id = NULL, urls = Sys.getenv("RATION_URL"),
                         token = Sys.getenv("RATION_TOKEN"), ca_file = Sys.getenv("RATION_CA"),
                         retry_seconds = 30) {
  urls <- trimws(unlist(strsplit(urls, ",")))
  token <- trimws(token)
  if (length(urls) == 0 || token == "") stop("set RATION_URL and RATION_TOKEN", call. = FALSE)
  if (!all(grepl("^(https://|http://(localhost|127\\.0\\.0\\.1|\\[::1\\])(:[0-9]+)?/?$)", urls))) {
    stop("use https for a node on another machine, or the token travels unencrypted", call. = FALSE)
  }
  body <- jsonlite::toJSON(list(sql = ration_utf8(sql), ...), auto_unbox = TRUE, digits = NA)
  if (nzchar(ca_file) && !file.exists(ca_file)) stop("RATION_CA names ", ca_file, ", which is not there", call. = FALSE)
  named <- !is.null(id)
  if (!named) id <- ration_bound_id(body)
  job <- list2env(list(named = named, id = id, body = body, token = token, ca_file = ca_file, sent = 0))
  job$may_change_views <- grepl("\\b(create|drop)\\b", sql, ignore.case = TRUE, useBytes = TRUE)
  told <- FALSE
  repeat {
    reply <- withCallingHandlers(ration_submit(urls, job, if (told) 10 else 0, retry_seconds),
                                 interrupt = function(signal) message(ration_fate(job)))
    if (reply$state == "answered") {
      for (note in reply$notes) message("Note: ", note)
      return(ration_frame(reply))
    }
    if (reply$state != "waiting") stop(reply$state, ": ", reply$reason$message, call. = FALSE)
    if (!told) message("Job ", id, " is waiting: ", reply$reason$message)
    told <- TRUE
  }
}

# In the C locale, as under cron, R would send each byte of an accent as text such as <c3>.
ration_utf8 <- function(text) {
  text <- as.character(text)
  if (length(text) != 1) stop("give the query as one string", call. = FALSE)
  if (Encoding(text) != "latin1" && is.na(iconv(text, "", "UTF-8"))) Encoding(text) <- "UTF-8"
  text <- enc2utf8(text)
  if (!validUTF8(text)) stop("the query is neither UTF-8 nor in the locale's encoding; convert it with iconv()", call. = FALSE)
  text
}

# Has the URL of the last node that gave a definite reply, which is asked first.
ration_memory <- new.env()

# Tries each node in turn until one gives a definite reply. Sending a job again
# is safe, because its ID stays the same.
ration_submit <- function(urls, job, wait_seconds, retry_seconds) {
  give_up <- NULL
  stated <- NULL # a node's own reason says more than a connection error
  urls <- c(intersect(ration_memory$url, urls), setdiff(urls, ration_memory$url))
  untried <- length(urls)
  repeat {
    reasons <- list()
    for (url in urls) {
      # A silent node may be paused, so it is soon left for one that is still untried.
      untried <- untried - 1
      reply <- ration_attempt(url, job, wait_seconds, if (untried > 0) wait_seconds + 2 else Inf)
      if (reply$state != "unavailable") ration_memory$url <- url
      if (reply$state == "request_refused") return(ration_judge(url, job, reply$reason))
      if (reply$state != "unavailable") return(reply)
      reasons[[reply$reason$code]] <- reply$reason$message
      if (!reply$reason$code %in% c("unreachable", "silent", "untrusted")) stated <- reply$reason$message
    }
    # One node with a bad certificate is passed over, as long as another replies or may yet.
    if (is.null(stated) && is.null(reasons[["silent"]]) && !is.null(reasons[["untrusted"]])) ration_fail(job, reasons[["untrusted"]])
    if (!is.null(reasons[["finishing"]])) {
      give_up <- NULL # the cluster is well, and the answer is paid for
    } else {
      if (is.null(give_up)) give_up <- Sys.time() + retry_seconds
      if (Sys.time() >= give_up) ration_fail(job, c(stated, reasons[["silent"]], reply$reason$message)[[1]])
    }
    Sys.sleep(0.5)
  }
}

# A node that refuses one request, say for an expired token, knows nothing of
# the job's other copies. So that is its outcome only if there is no other. An
# earlier call may have sent a named job, and a node can refuse a request without looking.
ration_judge <- function(url, job, reason) {
  may_pay <- function() {
    found <- ration_attempt(url, job, 0, Inf, "GET")
    !(found$state %in% c("refused", "cancelled", "expired") || isTRUE(found$reason$code %in% c("unknown_job", "bad_id")))
  }
  if (job$sent <= 1 && reason$before_job && !(job$named && may_pay())) return(list(state = "refused", reason = reason))
  ration_fail(job, paste0(reason$message, "\nThat is no verdict on the job, whose outcome is unknown."))
}

ration_fail <- function(job, problem) stop(problem, "\n", ration_fate(job), call. = FALSE)

ration_fate <- function(job) {
  if (job$sent == 0) return("The job was never sent by this call.")
  paste0("The job may have been charged: run it again with id = \"", job$id, "\".")
}

# Asks one node once. Whatever goes wrong, the result has a state and a reason.
# The reply's body must start within start_seconds.
ration_attempt <- function(url, job, wait_seconds, start_seconds, method = "PUT") {
  asked <- proc.time()[["elapsed"]]
  sent_before <- job$sent
  in_time <- TRUE
  keep_waiting <- function(down, up) in_time <<- any(down > 0) || proc.time()[["elapsed"]] - asked < start_seconds
  # When keep_waiting ends a request, curl reports an interrupt, as if the user had pressed Ctrl-C.
  fail_if_late <- function(signal) if (!in_time) stop("no reply within ", start_seconds, " seconds")
  # curl reports each header that it writes, and a proxy's starts with CONNECT.
  header_out <- 2
  note_sent <- function(type, data) if (type == header_out && startsWith(rawToChar(data), "PUT ")) job$sent <- job$sent + 1
  request <- httr2::request(url) |>
    httr2::req_auth_bearer_token(job$token) |>
    # A reply may take any time, as long as it keeps coming.
    httr2::req_options(low_speed_limit = 1, low_speed_time = wait_seconds + 10, noprogress = FALSE, xferinfofunction = keep_waiting) |>
    httr2::req_options(connecttimeout = 3, followlocation = FALSE, verbose = TRUE, debugfunction = note_sent) |>
    httr2::req_error(is_error = function(response) FALSE)
  if (grepl("^https?://(localhost|127\\.[0-9.]+|\\[::1\\])([:/]|$)", url)) {
    request <- httr2::req_options(request, noproxy = "*")
  }
  if (nzchar(job$ca_file)) request <- httr2::req_options(request, cainfo = path.expand(job$ca_file))
  # With any verbosity, httr2 would replace note_sent.
  send <- function(request) withCallingHandlers(httr2::req_perform(request, verbosity = 0), interrupt = fail_if_late)
  perform <- function() {
    # Every copy of a change names the catalog's version from before the first, so a late one undoes no later change.
    if (method == "PUT" && isTRUE(job$may_change_views) && is.null(job$seen)) {
      response <- send(httr2::req_url_path_append(request, "v1", "catalog"))
      if (httr2::resp_status(response) != 200) return(response)
      job$seen <- sprintf("%.0f", httr2::resp_body_json(response)[["version"]][[1]])
    }
    request <- request |>
      httr2::req_url_path_append("v1", "jobs", utils::URLencode(job$id, reserved = TRUE)) |>
      httr2::req_url_query(wait = wait_seconds, seen = if (method == "PUT") job$seen) |>
      httr2::req_method(method)
    send(if (method == "PUT") httr2::req_body_raw(request, as.character(job$body), "application/json") else request)
  }
  tryCatch(ration_read(perform(), job$id), error = function(failure) {
    # Only the message is the same in every version of httr2 and curl.
    problem <- paste0(url, ": ", conditionMessage(failure))
    if (!grepl("certificate", problem, ignore.case = TRUE)) {
      # A node that took the job, or held the connection, may only be slow.
      silent <- job$sent > sent_before || proc.time()[["elapsed"]] - asked >= 2
      return(ration_failure("unavailable", if (silent) "silent" else "unreachable", problem))
    }
    if (grepl("expired|not yet valid", problem)) {
      return(ration_failure("unavailable", "untrusted", problem, "\nCheck this machine's clock. If that is right, ",
                            "an operator must run \"ration cluster renew\"."))
    }
    ration_failure("unavailable", "untrusted", problem, "\nSet RATION_CA to the authority that signed the nodes' ",
                   "certificates, and name the nodes as those do.")
  })
}

# A gateway may send any status and any body, and none of its own is final. Nor is another job's.
ration_read <- function(response, id) {
  status <- httr2::resp_status(response)
  reply <- tryCatch(httr2::resp_body_json(response), error = function(failure) NULL)
  has_state <- is.list(reply) && is.character(reply[["state"]]) && (is.null(reply[["id"]]) || identical(reply[["id"]], as.character(id)))
  is_job <- has_state && !is.null(reply[["id"]]) && reply$state %in% c("answered", "waiting", "cancelled", "expired", "abandoned")
  if (is_job && status < 300) return(c(reply, raw = httr2::resp_body_string(response, "UTF-8")))
  if (status < 300 || !has_state || !is.list(reply[["reason"]]) || !is.character(reply[["reason"]][["code"]])) {
    return(ration_failure("unavailable", "not_ration", "the server replied ", status, ", and not as a Ration node does"))
  }
  if (status == 429 || status >= 500) return(ration_failure("unavailable", reply$reason$code, reply$reason$message))
  # The ledger's verdict names the job, or says that another request has its ID.
  if (!is.null(reply[["id"]]) || reply$reason$code == "id_reused") return(reply)
  list(state = "request_refused", reason = c(reply$reason, before_job = reply$state == "refused"))
}

ration_failure <- function(state, code, ...) list(state = state, reason = list(code = code, message = paste0(...)))

ration_frame <- function(reply) {
  fill <- function(value, missing) if (is.null(value)) missing else value
  columns <- list()
  add <- function(name, values) columns <<- c(columns, stats::setNames(list(fill(unlist(values), logical())), name))
  for (i in seq_along(reply$columns)) {
    name <- reply$columns[[i]]
    add(name, lapply(reply$rows, function(row) fill(row[[i]], NA)))
    intervals <- lapply(reply$intervals, `[[`, i)
    if (any(lengths(intervals) > 0) || (i - 1) %in% unlist(reply$noisy)) {
      open <- if (is.character(unlist(c(lapply(reply$rows, `[[`, i), intervals)))) NA else Inf
      add(paste0(name, "_low"), lapply(intervals, function(ends) fill(ends[[1]], -open)))
      add(paste0(name, "_high"), lapply(intervals, function(ends) fill(ends[[2]], open)))
    }
  }
  if (length(reply$partial) > 0) add("partial_period", (seq_along(reply$rows) - 1) %in% unlist(reply$partial))
  for (note in grep("^Rows that may be empty, counted from 1: ", unlist(reply$notes), value = TRUE)) {
    runs <- strsplit(strsplit(gsub(".*: |[.]$", "", note), ", ")[[1]], "-")
    marked <- unlist(lapply(runs, function(run) as.integer(run[1]):as.integer(run[length(run)])))
    add("may_be_empty", seq_along(reply$rows) %in% marked)
  }
  structure(data.frame(columns, check.names = FALSE),
            id = reply$id, charged = reply$charged, unit = reply$unit, notes = unlist(reply$notes), raw = reply$raw)
}
