# Late requests deleted later loads, or reached a new dataset of the same name

Scripts: `late-deletion-wipes-later-loads`, `late-retirement-hits-new-dataset`, `late-change-hits-new-dataset`, `late-creation-undoes-deletion`, `late-shared-table-change-undoes-later-one`.

**Found by** testers who delayed requests in a proxy.

**How it showed.** A deletion that had failed arrived after a load, and deleted it. A retirement, an unlock, a policy or an update meant for a deleted dataset changed its successor. A creation brought a deleted dataset back. A copy of a change to shared tables undid a later one.

**Cause.** A request named its dataset by name alone. A deletion compared its version only with the dataset's creation. The route of shared tables ignored `change` and `seen`.

**Fix.** The catalog refuses any proposal whose dataset's name was freed after the version that it has seen (`checkSameDataset`). A deletion is refused if the dataset was loaded or changed since its version. That is checked again on the closed dataset, after which the catalog refuses the deletion for any load. A retirement needs `existed_at`, as a deletion does. The route of shared tables takes an order.

**Cost.** A program that retires days over HTTP must add `existed_at`. The catalog's rule starts once every node is upgraded, since all replicas must decide alike.

**Test.** `TestALateChangeNeverReachesPastADeletion`, `TestALateWithdrawalSparesWhatCameAfterIt`, `TestALateChangeOfSharedTablesUndoesNothing`.
