# One row dated 2062 opened every day's budget early

Found by a trial of leads in the core. A day's age is counted from the newest loaded day, and a load can't be taken back.

**Cause.** A day after today only needed a row.

**Fix.** A node refuses a load that begins over 31 days after both today and the newest day, or a first load that begins over 300 days ahead. Each day after today still needs rows, so a
range can't reach further by accident. `TestADayInTheFutureNeedsRowsAndCannotBeFarOff` shows it. It replaces a test that expected the year 2990 to load.
