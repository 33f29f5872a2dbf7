# A restore's plan did not say that it folds slices

**Found by** reading, while the default allowance was changed.

**Cause.** With an allowance, or from a vault of 0.4.0, a restore makes a day's largest counter its base. No total rises, so the plan listed nothing, though other slices lose their room.

**Fix.** The plan and the drill name each dataset that has counters to fold. They use the restore's own test for that.

**Test.** `TestAPlanSaysWhetherItFoldsSlices`.
