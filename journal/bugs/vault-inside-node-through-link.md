# A vault inside a node's folder was accepted through a symbolic link

**Found by** a tester of the vault.

**How it showed.** It was attached for good, and would have been lost with the node.

**Cause.** The paths were compared as text.

**Fix.** Their links are followed first.

**Test.** `TestAttachingRefusesAStoreThatIsNoVault`.
