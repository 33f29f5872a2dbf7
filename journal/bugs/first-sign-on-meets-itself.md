# A first sign-on was refused because its user existed

**Found by** `TestAPersonIsOneUserWhoseGroupsFollowTheirNewestToken`, once, on a busy machine with elections.

**How it showed.** A person whose subject is no valid name got "there is already a user named…, or with their identity".

**Cause.** Two tries can add one person at once. The loser looked for the person only before it tried its next name, and such a person has only one.

**Fix.** It looks after the last name too. That costs nothing.

**Test.** The same test, which now signs such a person on through all nodes at once.
