# Leads about three stores

**Found by** testers of the vault, who had read the code or seen them once.

| Lead | Outcome | Test |
|---|---|---|
| `ration init` labels a folder before its storage is mounted, so the bare mount point is later refilled. | The labels then named `/` as the store's mount. The catalog's leader now corrects that when it finds the store on a deeper one. | `TestTheLabelsFollowAStoreOntoStorageOfItsOwn` |
| Three MinIO stores were emptied under load, records reappeared, and `rebuild --lost` refused. | MinIO lets a swap create a file. A store with records, but neither label nor ring, now counts as emptied, and the rebuild deletes those records. | `TestARebuildPassesOverRecordsThatReappearedInEmptiedStores` |
| A scrub rewrites one name, so stores can disagree on its progress. | Not changed. By reading, an older copy only has files read again, and the next step overwrites it. | |
| A late write to a rolled-back store can reuse a cell's mark. | Not changed. By reading, it hides a rollback of exactly one write. The model covers a rollback that nobody sees, and finds a restore from all three stores safe. | `TestRegister` |

## Two limits that stay

**A restore from two stores** can't see that one was rolled back while the other was down, since the bytes are those of an earlier loss of the site. Each leader renews its record every minute, though, and the record has its time.
So `ration restore --lost-at TIME` refuses a record that is over two minutes older. That leaves a backup from the last two minutes, an operator who gives no time, and an emptied MinIO that old machines still reach. `TestARestoreWaitsForAStoreThatMayAloneHaveTheLatestCharges` has the refusal.

**Decay shows only when a file is read.** [No status can do better](../checking-the-vault.md#why-the-status-cant-show-all-damage), and `TestKnownDecayShowsOnlyWhenAFileIsRead` shows that every other call gives what it gave before.
