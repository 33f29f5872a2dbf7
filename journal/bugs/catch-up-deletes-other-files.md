# A catch-up deleted other people's files

**Found by** a tester of the vault (`catch-up-deletes-all-other-files-in-a-store`).

**How it showed.** One of three stores was a folder with other files. After a few seconds' absence, the nodes deleted them all. Replacing a store by the folder above the nodes' own took their data and keys too.

**Cause.** A catch-up listed the whole store, and deleted whatever the other two lacked or it could not decrypt.

**Fix.**

- The vault lists and writes only names of its own forms (`names.go`).
- A store that is only behind has nothing deleted. A file that one store alone has may be the last copy of a confirmed one, and only its owner can tell. The tidying of rows follows each catch-up.
- A lost store loses only files that open under the cluster's key, and never answers. A damaged file is overwritten from a sound copy, and is otherwise left.
- A new store may not hold a node's folder, lie above or below another vault, or have somebody's file named `keys` or `unfilled`.

**Tests.** `TestNoCatchUpTouchesAFileThatTheVaultDidNotWrite`, `TestANewVaultOverlapsNoOther`, `TestANewVaultReplacesNobodysFile`.

**Cost.** A file whose deletion missed a store may be copied back to the others until its owner's next tidying. The search for a vault below a new store ends after 3 seconds, so it can miss one among very many files. That vault's files are safe all the same.
