# A delayed plain change undid a later one

**Found by** a tester who delayed requests in a proxy.

**How it showed.** A script set a limit to 1 and got no reply, and then set it to 0. The first request arrived after that, and the analyst spent 1. Neither had `change` and `seen`.

**Cause.** The catalog protected only settings that a guarded change had set.

**Fix.** A plain change may set a setting only for the first time. Giving a user one more token may be repeated, until a token is revoked or replaced. Shared tables are a setting too, and the console guards its changes to them.

**Limit.** Four routes take no guard, and act on what they find when they arrive: reclaiming days, abandoning stranded jobs, rebuilding the vault and restarting a shard. A copy of one of the last three that is late enough to meet a second loss would give that up too.

**Cost.** A program that changes one setting twice over HTTP must send the two parameters. The rule starts once every node is upgraded.

**Test.** `TestAPlainChangeOverwritesNothing`. `TestEveryRouteThatChangesSomethingIsGuardedOrSaysWhyNot` reads the table of routes, but replays none.
