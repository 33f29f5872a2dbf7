# A removed node could read the vault for a while

**Found by** the testers of the vault's new keys, in two ways. A node that was cut off at a removal wrote under the old key until it next looked at the vault's ring. And a removal during the upgrade from 0.4.0 succeeded, though it replaced no key.
Reading the second showed a third: the new receipt key was then shipped under the old key of the vault, and stayed in force.

**Fix.** A write needs a look at the ring that is under 2 seconds old, and the removal waits that long. During an upgrade it is refused without `--lose secrecy`. Removing the last old node raises the release at once.
A new key for the vault is always followed by a new receipt key. [The argument](../vault-keys.md) has the limits.

**Cost.** A node that writes reads one small file every 2 seconds, and the writes of that moment wait for it. That was not measured. A removal takes 2.2 seconds longer.

**Tests.** `TestANodeThatIsCutOffWritesUnderANewKeyOnceItsLeaseIsOver` and `TestANewKeyForTheVaultIsFollowedByANewReceiptKey`. The known case `node-removed-in-an-upgrade-reads-the-vault` fails unless a plain removal is refused.
