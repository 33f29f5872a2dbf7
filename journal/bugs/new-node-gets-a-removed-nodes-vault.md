# A new node got the vault's settings from a removed one

**Found by** reading. `ration cluster add` copied `vault.yaml` from the first folder under `config/`. A node on another machine leaves no mark there when it is removed, so that file could have an old URL or old keys.

**Fix.** The file comes from the folder of a node that the cluster lists as a member.

**Test.** `TestANewNodeGetsTheVaultOfAMember`.
