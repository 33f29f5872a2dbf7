# A newcomer's reading of 0.6.0

Issues 64 and 65 ask somebody new to run a whole study from the manual alone, and to follow a job through the code. The
reader was a model, not a person. It had read no code and no journal until the study was over, but it knows SQL, OMOP
and differential privacy, so a person will stumble in more places. The times are from one run each, on four cores of a
busy machine.

## The study

The database had 120,000 synthetic patients and 8 million rows over five years, with a seed that no example uses. It was
saved again as a SQL Server export would be: upper-case names, a byte-order mark, CRLF, `NULL`, midnights after dates,
and the vocabulary in Athena's tabs. It loaded with no flag. The cluster had three nodes, a vault and the drafted cap.

The cohort was women of 40 and over who start either drug, with Outcome 4. It was written afresh, with `ROW_NUMBER`, a
`LEFT JOIN` and 0/1 columns, and paid from a project.

| Result | Asked through | Ration | DuckDB, or the planted value |
|---|---|---|---|
| Included | The command | 22,781 ± 50 | 22,784 |
| Mean age in each arm | The command | 58.47 ± 0.92, 64.14 ± 0.79 | 58.43, 64.20 |
| Rates in each arm | psql | 47.2 [43.8, 50.7], 41.4 [38.5, 44.5] | 47.6, 40.4 |
| Survival at 720 days | Python | 0.909 [0.901, 0.917], 0.924 [0.917, 0.931] | 0.910, 0.923 |
| The same | The console | 0.911 [0.902, 0.919] in the first arm | 0.910 |
| Adjusted rate ratio | The command | 0.476 [0.419, 0.540] | 0.5 |
| Poisson rate ratio | R | 0.476 [0.420, 0.538] | 0.5 |
| Log odds of treatment for a year of age | The command | 0.0401 ± 0.0027 | 0.035, given all 38 diseases and not six |
| Attrition of a new ATLAS definition | The command | 7,175, 2,507 and 16,010, each ± 45 | 7,153, 2,491 and 15,994 |

One interval of person-years missed by 2.9 deviations. In ten more draws, all twenty intervals held, so that was chance.

| Step | Time |
|---|---|
| Draft; create; load | 4.5 s; 0.8 s; 23 s |
| Table 1, rates; a regression or the adjusted effect | About 0.1 s; 0.7 to 1 s |
| A night's folder | 3 s |
| Erasing 2,000 patients; until the last copy had gone | 36 s; 19 s more |
| An audit by both verifiers | 1.3 s |
| Three nodes from `ration init`: a lost disk; a lost site | 1.6 s; 3.8 s, with the same answer to a retry |

`pip install ./python` could not be tried, because the machine could not fetch setuptools. The package ran from its source folder.

## What stopped the reader

| What happened | What was done |
|---|---|
| The console's first screen on an OMOP dataset was a red error, since it counted the schema's first table, `person`. | It now counts a table of events. With a patient share, it counts patients over all loaded days, and not a week's rows. |
| Each answer said what part of the project's reserve it took. Those parts came to half when the project refused a job, because wide charges may use only half. A share of a day's cap misleads in the same way. | A price has `wide.limit`, and the command, psql and the console say what part of it a job takes. |
| `dataset create` said ε = 20.8 over three years, and `dataset show` said 23.8 after the load. Both were right: the bound counts windows of 365 days, and 1,096 days touch four. | Both now give the bound for calendar years with their leap days, which is the higher. The step for one day is loose, but a tighter bound needs a new proof. |
| A view that sorted by an ID was saved, and refused only when it was read. So was one that subtracted from an open end. | The messages said what to write. The manual now says that saving checks only names and types. |
| A treatment of 0 and 1 was refused as needing "a test". | The OMOP page says to use Booleans. |
| The commands said 106 days a year where the schema said 104. The report gave 545,859 observation periods for a file of 157,011. | The OMOP page explains both. |
| Nothing led from an ATLAS cohort to a statistic. | That page has an example, which the tests run. |
| `ration init` on loopback put the data under `/var/lib`, and no page said how to rehearse. | The operator's page does. |
| `ration budget` showed more open than free. `audit log --kind refusal` listed nodes' starts. | Both are explained. |
| `dataset create` proposed loading one file where a folder was meant. A refusal told the command's user to write `"daily": true`. An exact answer claimed intervals. | The messages were changed. |

These were left:

- `ration budget` prints about 1,000 lines for five paced years, unless it is given a range.
- Each answer ends with five to seven lines of notes and limits. Most are part of its signed bytes.
- A view that can never be planned is still saved, since it has no range or cost to plan it with.

## The code

The architecture page's names were all right. Its path had four gaps, where the named function is not called by the one
before it: from `submit` to the planner, to the ledger and to the scan, and from `Prepare` to its steps. The page now
names those calls.

The README said that its tests take two minutes after the build. On two cores, from an empty build cache with the modules
already downloaded, the build took 2 min 43 s and the tests 1 min 7 s more. The tests alone took 3 min 40 s from an empty
cache, and 5 min 5 s in a run that shared those cores with other tests. The README now gives these times.

## A second reading of the rewrite

The pages were compared with their text at 9656c0e8. The simulation page was only read as it is now, and the performance and statistics pages were not compared. The privacy argument had kept its meaning. About fifty limits and conditions had been dropped
elsewhere, and were put back. These had changed in meaning:

| Page | The rewrite said | What holds |
|---|---|---|
| SQL | Every `RANGE` frame with a distance is refused. | Only one over a noisy result is. |
| SQL | Planning is limited to 15 ms. | It is limited in steps, so a refusal doesn't depend on the machine. |
| Files | `--rows` prevents a cut inside the last field. | It finds only missing rows. |
| No vault | A vault removes all of these risks. | An allowance or an older snapshot keeps some. |
| Recovery | Add `--on-own-disk` if the vault is on a node's disk. | That may be a bare mount point, so add it only if the vault always was there. |
| Loading | A table with no file stays as it is. | It also gets no new days, so its queries are refused on those. |
| Asking questions | Submit a refused job again. | It needs a new ID. |
| The API | Every error is JSON. | Two kinds are plain text. |

Measured figures were dated with `git log -S`. Those from earlier releases now name theirs. An idle node's memory was
measured again, and has grown from 49 to 60 MB.
