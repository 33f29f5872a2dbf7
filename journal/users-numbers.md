# A user's number has a tag of their name

## The problem

The ledger knows a user by number, and that was their place among the users. With no vault, a rollback can make the catalog forget bob and give his place to eve, who [then bore his spend](bugs/lost-users-number.md).

Three things must hold at once:

1. Two histories give two people different numbers.
2. They give one person the same number, or bob's retry pays twice when he is added again.
3. Exports keep their format, in which users count from 1 and the chains hash those numbers.

## The design

From release 7, a new user's number has their place in 16 bits, and below it 14 bits of a hash of their name, or of their identity at the provider. Bit 30 marks that form.
Accounts, limits, jobs and reuse go by the whole number. **A chain hashes only the place, and an export shows only the place.** The shard of a user's index also follows from the place.

A number whose place has another tag belongs to a lost user. The catalog answers for it with a stand-in who has no role or token.
When it heals a fork, it adds each lost user whose place is free under their old number.

The first version stopped there, and its test found a new fault. Eve could now use an ID that bob had used, and both verifiers then failed an honest ledger for a job that was charged twice.
So an export marks a lost user's charges with `lost_user`. The verifiers keep those apart from the successor's, accept the mark only after a reported fork, and list them as not seen.
The mark can hide no spend: a marked charge still counts against every cap, and matches no receipt. No export of a cluster that never forked has it.

## Why nothing else changes

- No cap rests on an analyst's number. It only divides a day's spend among accounts.
- The tag is set only once every node has release 7, so no replica hashes the whole number into a chain. The one exception is a lost user who is added again, whose own history had that release.
- Earlier users, the first one, and any beyond the 65,534th keep their plain place.

## What is left

- Two names share a tag once in 16,384 times. The checksum in each job still keeps the jobs apart.
- A backup from before the upgrade gives out plain places. A lost user who is added again there, before the fork is found, pays again for a retry.
- A lost project's number is the version that made it, and can still go to another project.

A number now takes five bytes in a message or a job's record, where it took one or two.

| Option | Why not |
|---|---|
| A hash only while a node is away | [Tried](bugs/lost-users-number.md). It breaks the second rule. |
| Random numbers | They break the second and the third. |
| A hash of the name alone | Every export would have a new format, which no verifier written for 0.6.0 reads. |
| A shard moves the lost charges to another account | It acts only once the fork is found, and must move holds and waiting jobs too. |
