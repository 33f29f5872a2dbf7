# When a change binds

## The problem

Tokens, limits and loads are decided by the catalog, and charges by the shards. Release 0.1 confirmed a change once the catalog had it, and
checked a token only on arrival. So 42 of 100 jobs sent to a cut-off node after a revocation were answered at the heal, a limit of 1 let
an analyst spend 100, and a revoked analyst's waiting job ran later. None of these was built two ways. They were decided by argument, and
are tested on real processes and in the simulation.

## Decisions

**Shards log the catalog's changes, and the command waits for them.** Asking the catalog at each charge would make every job depend on
a group that is not its own. Leases would make the clock part of safety. Waiting costs one more commit for the command and nothing for a job.
A revocation waits for every shard. A reload waits for each shard that can be home to a job on its days, and a first load only for its own.

**A job carries its user's last revocation, not its token.** Every revocation and replacement ends all of a user's earlier tokens, so one number
says whether a token still stands. The shard keeps one number for each user who was ever revoked. It follows that replacing a token cancels the
jobs that the old one left waiting. That may annoy somebody who only rotates it, but a replacement is also what follows a theft.

**Every read commits an empty entry.** A final record is true on any replica, so release 0.1 gave it out at once. But a deposed leader may not
know of a revocation. A read now costs a share of a commit.

**Holds name the settings that they were checked under.** A shard could hold under the old limit, both shards could log the new one, the
command could succeed, and only then the home commit. The home now refuses an attempt whose settings are not its present ones, and tries again.

**Patience runs on the shard's own clock.** A leader whose time of day jumped forward used to expire every waiting job. Comparing clocks among
nodes fails when all of them jump. The shard now adds up the time that its leaders see pass, at most 250 ms for each turn, and logs it at least every
10 s while jobs wait. A job can outlast its patience by an outage and those 10 s, and can never be cut short.

**One ID cannot always name one request.** If the analyst's index is cut off, and two requests share an ID but no shard, each must still run within
five minutes. [The proof](one-id-two-sides.md) says where that ends, and [the fixes](bugs/id-names-two-requests.md) cover the rest. Each request is then charged and listed,
and reads prefer the one that claimed the ID.
