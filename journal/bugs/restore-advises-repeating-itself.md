# A restore's timeout did not say that the restore goes on

**Found by** a tester.

**How it showed.** When `--wait` ran out, the only advice for running nodes was to repeat the command.

**Cause.** The message knew only of nodes that had stopped. But the order stays in the vault, and its node carries it out with no help from the command. A repeat orders a new epoch, so a long restore would start over each time.

**Fix.** The message and the manual say that the restore goes on, how to wait for it, and when to repeat it. The command can't tell a slow node from a stopped one by the vault's record.

**Test.** `TestAWaitThatEndsSaysThatTheRestoreGoesOn`.
