# The target in 0.7.0

## The questions for separate machines

Processes on one machine share a cache and a clock, have no slow host and pay little for a packet. So these need the target's 200 machines, with 40 shards, 5 billion rows, the real cap and a vault.

1. What do 0.6.0 and this release give on the same machines: at 50 cohort jobs a second, at the peak and at twice the peak?
2. Why are the same few nodes last in every cluster? Is it their roles in the ledger, or their buckets?
3. What does each change of this release gain there by itself?
4. What do a zone's cut and a power cut cost, and does the audit pass after them?
5. Do small jobs collapse at 6,000 a second while the cap still has room?

Ten nodes first rehearse the steps: spreading the vault over several servers, and putting back the same loaded state for each build.
