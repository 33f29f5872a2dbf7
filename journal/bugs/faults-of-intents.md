# Four faults of intents

**Found by** a tester of job IDs, in the hour after [intents](../intents.md) were built.

| How it showed | Cause | Fix | Script in `test/known/mended` |
|---|---|---|---|
| A node that alone had lost the vault gave every self-chosen ID 503 while any other shard was down. Release 0.6.0 answered them. | Only that node could write the intent. | It writes and lists through the nodes of the job's home, as a leader ships through a peer. In a common outage each of those fails at once. | `node-without-the-vault-refuses-own-ids.py`, and with an allowance `node-without-the-vault-lets-an-id-pay-twice.py` |
| With an allowance and a store that took 1.1 s a call, one ID paid twice. | Any failure counted as an outage. | Only the node's own verdict of an outage does. | `slow-vault-lets-an-id-pay-twice.py` |
| A list showed a paid job as `unavailable`. | It preferred the intent of a try that had lost the ID. | An intent is listed only if the index has no job under its ID. | `list-shows-a-refused-try-in-place-of-the-paid-job.py` |

**Cost.** With an allowance, while a shard is down and the vault has just gone silent, a job with a self-chosen ID can wait up to 20 s, and not 2.

## A vault that refused only writes

**Found by** a tester of the core. The fix in the table's second row had caused it.

**How it showed.** Under the allowance `unlocked`, with a full or read-only vault and one shard down, every self-chosen ID got 503. So it did by default, if only the node that took the request could not write.

**Cause.** A node's verdict of an outage rests on reads. With no verdict, it neither tried a peer nor used the allowance.

**Fix.** Every call that fails is tried through the home's nodes. The vault counts as out if they all fail too, unless time ran out first. So a slow vault still excuses nothing. The script is `read-only-vault-refuses-own-ids-under-an-allowance.py`, and the table's first three still say right.

## A vault of four seconds a call

**Found by** a tester of the core.

**How it showed.** Under default settings, with one shard down, a bound ID was answered and a self-chosen one got 503 at every try. Release 0.6.0 answered both.

**Cause.** A node's check of the vault ends after four seconds, so the node took it for an outage and never tried the intent. And the write and the listing together had only 10 s. More time alone did not help, and nor did trying alone.

**Fix.** With no allowance, a vault whose check only timed out is still tried, for 20 s. A vault of ten seconds a call will still fail this way.

**Cost.** While the vault is silent and a shard is down, a few self-chosen IDs at a time get their 503 after up to 20 s, and not at once. In any silent outage they can wait 2 s more for its 202.

**Test.** `slow-vault-refuses-own-ids-while-a-shard-is-down.py`, which the suite runs only with `-large`.

## Four faults of those two fixes

**Found by** a tester of the fixes, within ten minutes.

| How it showed | Cause | Script |
|---|---|---|
| With an allowance, a store failed for 0.3 s, and **one ID paid twice.** | One failure on each node counted as an outage. | `blip-of-the-vault-lets-an-id-pay-twice.py` |
| So it did if one node's way to the vault slowed and then went silent. | Its own try used up the time, and the untried peers counted as failed. | `node-that-slows-and-loses-the-vault-lets-an-id-pay-twice.py` |
| A node whose way was silent gave every self-chosen ID 503 while a shard was down. | It tried that way before its peers. | `node-with-a-silent-vault-refuses-own-ids.py` |
| In a silent outage such jobs each kept a place for 20 s, so retries got 429. | Each tried the vault. | `own-ids-crowd-out-retries-in-a-silent-outage.py` |

**Fix.** A way whose check timed out is tried last, by one call at a time. A call that runs out of time excuses nothing. An outage takes three seconds of failures, of this call or of the node's checks. A first try took any failed check for one, and the first script still paid twice when a check met the blip.

**Cost.** With an allowance, a self-chosen ID waits for up to three seconds as an outage begins. While the vault refuses only writes, it does so each time on a node that leads no group.

## What those fixes left

**Found by** the last tester of the promises.

- A node that had lost its own way took that outage's age for the age of its peers' failures, so a blip still let **one ID pay twice.** While a shard is down, the peers must now fail for a second too, which each self-chosen ID then waits in an outage. The script is `blip-lets-an-id-pay-twice-at-a-node-that-lost-the-vault.py`.
- One try at a time was too few. With calls of 4 s and a shard down, a node answered 16 of 60 self-chosen IDs in five minutes. With eight at a time, all 60 took under 170 s, and retries in a silent outage still get their answers. The script is `slow-vault-runs-own-ids-one-at-a-time.py`.
  So such a node still takes **only about 30 a minute.** A check that lengthens after its own timeouts would tell a slow vault from a silent one, but notices a recovery later, and was not tried.

## A refused try hid a paid job from the list

**Found by** a tester of the promises. The fix in the table's third row had caused it.

A job was paid while its index was down, and then its home went down. Another request under its ID got 503, but left a claim at the index. The list dropped the paid job's intent because of that claim, and the claim because it had no job.
Now an intent is dropped only if some claim has a job, or a home that is silent. The script is `refused-try-hides-a-paid-job-from-the-list.py`. A first try failed the third row's script, probably because the claims that an index returns have no ID to look up.

## A slow vault kept two shards writing

**Found by** a run of the whole CI, in `TestAJobAcrossShardsRunsOverAVaultWhoseWritesTakeTwelveSeconds`.

**How it showed.** A job across shards still waited after five minutes. In twelve more runs it took 104 to over 260 s, where eight runs from before intents all took about 115.

**Cause.** A home tells a shard its IDs again until an acknowledgement is shipped. Over a slow vault none is, so it did that every two seconds, and each time cost a write. With no repeats, eight runs took 98 to 112 s. Turning off vetoes, sweeps or intents' files changed nothing.
Why a further write can keep such a job waiting for minutes **was not traced.** A tester later ran steady traffic over even delays of 4 and 7 s, and jobs took under 45 s. [Uneven delays](uneven-vault-starves-wide-jobs.md) did starve them.

**Fix.** A home repeats nothing until its own vault has been prompt for two minutes. A shard also says if its vault is only slow, and the home then waits three.
That second rule alone left runs of up to 292 s among 16. So did a pause that grew with every try.

**Tests.** `TestAHomeRepeatsNoIDsUntilItsOwnVaultHasBeenPromptForAWhile` and `TestAShardWithASlowVaultIsSeldomToldItsIDsAgain`. Each fails without its rule.

**Cost.** After an outage or a slow spell, intents and updates of lookups can take two or three minutes to settle. A shard that is restored in that time hears again of the outage's IDs that much later.
