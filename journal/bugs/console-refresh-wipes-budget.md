# Refresh replaced the budget with the catalog's error

**Found by** a trial of the console's fixes. Only the catalog had lost its majority.

**Cause.** A failure to read the policy was shown in the budget's place.

**Fix.** It is shown in place of the steward's controls.

**Test.** The trial's script alone. It has no Go test.
