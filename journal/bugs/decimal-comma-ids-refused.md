# The ID `17,0` is refused as another form than `17`

Found by a trial of answers and loading. pandas writes it with `decimal=","` once a row lacks an ID. The refusal stores nothing, but `--exact-ids`, which it names, makes every such ID a new patient.

**Cause.** The spelling of IDs in a new dataset cuts a zero fraction only after a point. That of 0.2 also cut `,0`.

**Tried.** Cutting `,0` in `undoExport` passed the trial's script. It was not kept: it changes which text is hashed under `id_rules` 2, which is a stored format, and the check for rounded IDs
would not see such numbers, so long ones that a float has rounded would load.

**Since then.** [Fixed in 0.4.0](../one-form-of-id.md).
