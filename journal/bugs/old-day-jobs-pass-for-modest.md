# One analyst's free jobs on old days closed every younger day to larger jobs

**Found by** a trial of the ledger.

**How it showed.** Of 20 analysts, one asked each day for 0.02 on days 100 to 399 days old, with no patience. Nearly all her jobs expired, free. Yet on the newest week another analyst's first job, of 0.08, still waited after 39 days.

**Cause.** The forecast guesses whether a job was modest from what its analyst has asked of blocks up to the age of their own tenure. For jobs on older days that is nothing, so each counted as modest
demand, which every younger block set aside. A newcomer's means also span days before they came, and ages past 1,100 days counted nowhere.

**Fix.** The guess takes the larger of that and a second figure, which is scaled up to the analyst's own tenure. For a job that leaves out the newest week, it is all that they have asked around the job's ages.
The trial then found that small jobs on ages 6 to 399 still held the job up for 12 days. So within the newest week, the tenure now counts from the job's youngest day.
The trial of the fixes then held it up for 4 days from age 7. So older jobs too are now judged by at least a week of their analyst's asking.

**Test.** `TestAFloodDoesNotPassForModestDemand`, with seven kinds of flood. In all three of the trials' scripts the job now runs at once.

**Cost.** None seen. At seed 201, all modest jobs of the 22 traces still run and no block is exhausted. `peers` leaves 0.1 points more unanswered, `pilot` 11.2 fewer, and six others up to 0.7 fewer. The forecast's format is the same.

| Tried | Floods that still closed the week | `returns`: modest jobs of a year or more |
|---|---|---|
| Only the older ages, not scaled to the tenure | A newcomer's | 100% |
| The same, scaled | A newcomer's that includes the newest week | 100% |
| Scaling those too | None | 98.3%, and a block exhausted |
| ... and allowing them two shares (taken) | None | 100% |
| ... or four | One of a newcomer's | 100% |

The floods were of 5, 50 and 500 jobs a day on nine ranges, in a dataset used for 1, 20, 100 or 400 days.
