# A trial of the manual

Can somebody who has never seen Ration run an exchange from the manual alone? The trial took 30 minutes at 90a97e2, with
only the README, `docs/`, the changelog and the command's help. All nodes were processes on one machine.

## The main path

Two hospitals sent a year of visits, fills and lab results: 538,000 rows, drawn from 60,000 invented patients. One saved
them as Excel does, with titles, Windows-1252 or UTF-16, American dates, dollar signs, and drug codes without their
leading zeros. The other sent pipes with a footer, gzip and Parquet, with padded IDs and ICD codes without the point.

Under ε = 6, a count of patients across the three tables gave 1,959 ± 100 from psql and 2,033 ± 30 from the command.
DuckDB counted 2,055. A vault on MinIO was then attached, every node killed and its data deleted. After
`ration up --restore`, psql got 1,959 again, free.

| Where the reader was stopped or misled | What changed |
|---|---|
| `dataset draft` took `PATIENT_CLASS` for the patient, beside `EMPI`. | It knows `EMPI` and `MPI`. Beside another unknown name it can still guess so. |
| At `HEMOLYZED` in a column of numbers, the load advised a new dataset, though an update can add `missing`. | It advises the update. |
| At `E119` for `E11.9`, the load advised adding a code, which would split one diagnosis in two. | It also names `map`. That still takes an entry for each code. |
| `erase` refused a CSV file under the header in `unit.source`. The search for the header ignored that name. | Fixed. |
| Without `vault.yaml`, `restore` and `vault drill` said only "no vault is attached". | They name the file, and where to get it. |
| A dry run showed 0.00% for limits that dropped 4 rows. Its table also ignores stored rows, so every cell could be 0.00%. | It shows `<0.01%` and mentions stored rows. If the load drops rows, a sentence replaces a table of zeros. |
| The manual did not say that senders must share their headers, that a pipe is `/dev/stdin`, or that `source expect` is for one table. | It does. |

## Enrolment across a new year

Four payers had 4,000 members each. One was late, one left and one joined. A job that started in the new year was
refused until each payer had loaded it, and the refusal gave the command to run. It names one payer at a time.

- **The manual's queries counted about 0 of a payer's 4,000 members.** Its schema stores an empty end as NULL, and
  analyses 12 to 15 tested `BETWEEN start_date AND end_date`. The synthetic schema has no nullable end, so nothing had
  shown this. The examples now use `COALESCE`. Storing an empty end as `max` would mend such queries, but would as
  silently break `end_date IS NULL`, so it was not tried. An analyst's own query can still make the mistake.
- The manual said to load a departed payer's last file again, which keeps its open spans open for ever. It now says to
  end them first. That load is needed in every later year, even if all the spans have ended.
- A file in which every end is empty loads once, and then needs `--allow-bad-values`. The stop stays, since an export
  that had lost the column would otherwise reopen every span. The manual names the flag.

## A lost list of erased patients

With no vault, every `.segment` file of a dataset of three tables was deleted from all seven nodes. Loads were refused,
a restoring load asked for `erase --restore`, and that worked. Later loads left the erased patients out.

**But none of the 368 days came back.** Several tables allow only `--restore some`, which counts every lost day against
every patient, and so dropped all 65,843 rows. The next new day lost all of its rows too. The manual had put the cost at
"a new load", and the load advised a new dataset, which would be a second cap. Both are corrected, and the loss is a
known issue. A fix needs a restore that takes all tables' files at once. [It came later](restoring-several-tables.md).

Also open: the status called the days lost until a table that never had rows was loaded on them. While the files were
lost, an update blamed "too few data nodes" after 20 seconds, though all were up.

## Updates with nodes down

With no vault, on seven nodes, three feeds loaded for 40 seconds while the schema and the expected sources each changed
12 times and three nodes were killed. All 736 loads succeeded, and all 12 sources were listed afterwards. The jobs of
that run named an ambiguous table by mistake, so they tested nothing. With five nodes down, both kinds of change were
refused after 22 seconds, and both still worked on an empty dataset.

## New days and an outage of the vault

A day that was loaded just before MinIO was paused answered jobs within the allowance, also after the shard's leader was
killed. A larger job waited, said why, and ran afterwards. A load during the outage failed after 77 seconds, and worked
later. After every disk was lost in an outage, the restore wrote off 0.00053 on the new day, which had spent 0.0004.
