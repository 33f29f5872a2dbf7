# A load that restored a lost day was told to restore it first

Found by a trial of the clients. Under `days_per_year`, the refusal came if the load's range also had a day that was never loaded.

**Cause.** For such a range the block store looked at no blocks, and so said that none was lost.

**Fix.** It looks at the days that are loaded. `TestEveryNodeLearnsOfALostDayWithoutAScan` shows it.
