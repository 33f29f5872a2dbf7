# The check of 0.7.0 from outside

A tester who wrote none of the code recorded clients' requests under faults, and checked the record against the promises. It adds what [the last check](outside-check-of-0.6.0.md) left out.
**It ran at 2a3c9f8f, before [vetoes](vetoes.md), [intents](intents.md) and the later fixes, so it must be run again.**

## Running it

As root, with `minio` and a Python with psycopg2 on `PATH`:

    bench/record/run            # three rounds, one after another: about 40 minutes on four cores
    bench/record/run unlocked   # only the rounds that you name

It builds the checkout, unless `RATION_BIN` names a program. It takes 350 ports from `PORT`, 7 GB of memory and 2 GB of disk. It exits with 1 if a rule broke, or if the checker missed a doctored record.
Clocks are moved in each node's own copy of the kernel's `clock_gettime`, on x86-64 Linux. Elsewhere, give `deep.py` the option `--without clocks`.

| Round, on 12 nodes and 12 shards | Besides random faults |
|---|---|
| `none` | Nodes are replaced. A shard, and then the vault, is away for 40 s. |
| `unlocked` | With that allowance, the vault is away for 320 s. |
| `fraction` | With an allowance of 0.002, nodes are replaced, and the vault is twice away for 40 s. |

The faults are kills, pauses, partitions, power cuts that drop unsynced writes, jumps of the date, and outages of the vault. Each round ends with both verifiers, the loss of every disk, a restore, and both verifiers again.

**It stops no clock of promises 2 and 5,** as `bench/outside` does. So `late_hold` also reports [the known cases](../README.md#jobs-that-wait), and names the faults beside each.

## What it found

| Checked, in four rounds | Count |
|---|---|
| Answers, of which regressions | 5,329; 833 |
| Identical retries | 12,892 |
| Held loads; changes of access | 56; 78 |
| Jobs that waited over five minutes for budget | 49 |
| Nodes replaced; power cuts of all nodes | 8; 5 |
| Kinds of doctored record, all caught | 23 |

- [One wrong clock ended a project.](bugs/wrong-clock-ends-a-project.md)
- One job's holds lasted 44 s while its home had no majority, which vetoes have since mended.
- The longest wait of a job that fitted was 101 s.
- A round of `bench/outside` with 4,032 jobs broke two rules that were too strict. A fit pays up to 9 × 10⁻¹² less than it asked, and an empty node refuses a sign-in before a restore. The tester judged both harmless, and the rules now allow them.

## What it does not check

- **No record of replies can show** privacy, timing, encryption or speed at scale.
- **A round is too short for** fairness over hourly steps, and for the scrubs.
- **It has no traffic for** sign-on, expiring tokens, files, OMOP, the limits on a patient, a new year's spans, retiring, buying shared tables, the clients or overload.
- **It has no fault for** clusters with no vault, upgrades, spares, or full and slow disks. Its restores with an allowance follow a calm end, so they forget no answered job.
