# A late request from R undid a confirmed view

**Found by** a tester of the clients, with a proxy that held R's `CREATE OR REPLACE VIEW` back until another definition had been saved.

**Cause.** The other clients send `seen`, and R's did not.

**Fix.** Before it first sends a statement that has the word `CREATE` or `DROP`, it reads the catalog's version, and every copy names that.

**Test.** `test/known/mended/late-view-from-r-undoes-a-later-one.py`.
