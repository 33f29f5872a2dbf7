# Under dpf-n, a job's own arrival was left out (partly open)

**Found by** the retester of the ledger and the clients. With N = 10 on a fresh day the offer was ρ = 0.000038, and 0.09 ran at once. At a full queue, a job that was quoted as running now got 429 on every retry.

**Cause.** Only the quote's own check counted what the arrival unlocks.

**Fix.** An offer counts it too (`TestAnOfferCountsWhatItsOwnArrivalUnlocks`).

**Still open,** and no fix was tried. Such a job has to wait for the pass after its arrival, and a full queue lets none wait. The quote does not know of the queue. Nothing is charged.
`test/known/cases/full-queue-belies-quote.py` shows it, and is expected to fail.
