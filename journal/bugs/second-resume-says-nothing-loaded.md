# A repeated `--resume` said that nothing was loaded while an earlier one could still commit

Found by a trial of loads. The first try was refused, a resume's commit was late, and a second resume failed in its upload. The steward ran the plain command, and 101 rows became 201.

**Cause.** Once the first try was refused, the command took every later failure as definite. Nothing had refused that try's earlier resumes.

**Fix.** Under `--resume` every failure leaves the outcome unknown, and advises an ID of the same load. `TestAFailedResumeDeniesNoEarlierResume` shows it.

**Cost.** A resume that a guard stops says so, but never says for certain that nothing was loaded.
