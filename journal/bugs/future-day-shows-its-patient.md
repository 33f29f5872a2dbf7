# A day after today showed that it has a patient

**Mended for a schema that states `days_ahead`, as a draft does.** Any other is read as before.

**Found by** a tester of privacy.

**How it showed.** Two files differed in one patient, who had the only rows after today. The same command created those days from one, and stopped at the other. A free quote told them apart.

**Cause.** The guard against a mistyped `--to` asked for a row on each new day after today.

**Fix.** The schema says how far ahead a load may reach, and the guard then reads no row. [The argument](../holding-one-patient.md#a-day-after-today) has the options.

**Cost.** A table that was drafted from past days refuses future ones until its schema is updated. The refusal names the setting.

**Tests.** `TestWithDaysAheadNoRowDecidesWhetherAFutureDayExists`, `TestADraftAllowsNoDayAheadUnlessSeveralPatientsHaveOne` and `test/known/mended/future-day-of-a-drafted-schema-shows-its-patient.py`.
