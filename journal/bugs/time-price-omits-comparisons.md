# The price for time left out a scan's gates

**Found by** a trial of the core. With a dozen comparisons of two columns, a patient-day took 1.5 µs where the price assumed 0.4.

**Cause.** The price had a constant 10 ns for a row's gates, but each set bit of a factor is an adder. The estimate behind `query_too_slow` was as far out.

**Fix.** Both now count the instructions of the program that the planner compiles. It compiles as for the plainest processor, so that every node gives one price.
A first try estimated the gates from the scan. It was so far above the truth for lists and dates that it refused ordinary queries.

**Test.** `TestThePriceOfTimeCoversEveryGate`. The case now assumes 10 µs, and a patient-day took 2.2.

**Cost.** Scans of over 1,000 instructions have a higher least cost.
