# Reads visits with DBI and dbplyr, over ODBC. The PG variables name the node and the analyst.
library(dplyr, warn.conflicts = FALSE)

connection <- DBI::dbConnect(odbc::odbc(),
  driver = Sys.glob("/usr/lib/*/odbc/psqlodbcw.so"),
  server = Sys.getenv("PGHOST"), port = Sys.getenv("PGPORT"), database = "ration",
  uid = Sys.getenv("PGUSER"), pwd = Sys.getenv("PGPASSWORD")
)
stopifnot(
  identical(DBI::dbListTables(connection), "visits"),
  isTRUE(DBI::dbExistsTable(connection, "visits")),
  isFALSE(DBI::dbExistsTable(connection, "labs")),
  "age" %in% DBI::dbListFields(connection, "visits")
)
DBI::dbExecute(connection, "SET ration.rho = 0.001")
week <- tbl(connection, "visits") |> filter(between(visit_date, "2024-01-01", "2024-01-07"))
for (pipeline in list(
  week |> count(sex),
  week |> count(age, sort = TRUE),
  week |> summarise(cost = mean(cost, na.rm = TRUE)),
  week |> group_by(sex) |> summarise(patients = n_distinct(patient_id)),
  week |> filter(sex %in% c("F", "M"), age > 65) |> count(visit_date),
  week |> count(sex) |> filter(n > 1000),
  week |> mutate(band = if_else(age < 18, "child", "adult")) |> count(band),
  week |> mutate(decade = floor(age / 10), old = decade > 6) |> filter(old) |> count(decade),
  week |> count(sex) |> mutate(share = n / sum(n, na.rm = TRUE)),
  week |> count(visit_date) |> dbplyr::window_order(visit_date) |> mutate(total = cumsum(n), change = n - lag(n)),
  week |> count(sex, age) |> group_by(sex) |> slice_max(n, n = 3, with_ties = FALSE) |> ungroup(),
  week |> distinct(patient_id, sex) |> count(sex)
)) {
  printed <- as.data.frame(head(pipeline, 21))
  stopifnot(nrow(printed) > 0, all.equal(printed, head(as.data.frame(pipeline), 21))) # a second charge would draw other noise
}
