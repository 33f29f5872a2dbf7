# An erasure waited hours for a killed load

**Found by** a trial of the store. Release 0.4.0 has it.

**How it showed.** `ration load` was killed after its first upload. A later erasure stayed incomplete for 6 to 8 hours, and each restart began that wait again.

**Cause.** A node keeps the parcels of a load that may yet commit for a lease of six hours. A shorter lease would not be safe, since a commit can wait long after its copies were counted.

**Fix.** After an erasure or a retirement, each node watches the unfinished loads that it has parcels of, and the catalog's leader those in the vault. So does a node that starts, or that finds such a parcel when it is asked for the status. A watched load is ended in three steps:

1. Every node says that it has served no request of the load for 30 seconds, and that it can regain nothing from a rollback.
2. The catalog refuses the load by its ID, which is all that a parcel's name tells. Every later commit of it gets that refusal.
3. The node catches up with the catalog, and deletes the parcels unless the load was committed before.

Only the last two matter for safety: a commit comes before the refusal, and is seen, or after it, and fails. No clock is involved. The first spares a running load.

| Set aside | Why |
|---|---|
| An erasure ends every load that began before it | Nightly erasures would keep a long backfill from ever ending. |
| Delete parcels whose copies were never counted | A restart forgets which were. |

**Cost.** A loader that pauses for 30 seconds after an erasure uploads again, which the command does by itself. The lease still applies while a node is away, when the erasure waits anyway, and until every node is upgraded.

**Tests.** `TestAnErasureEndsAKilledLoadAndSparesARunningOne` and `TestALoadThatIsRefusedByItsIDAloneIsNeverCommitted`.
