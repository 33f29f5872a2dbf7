# Two more spellings split a patient

Found by a trial of the fixes to loading. A SHA-256 without its leading zeros, and `患者17` after `17`, were second patients.

**Cause.** Long IDs never counted as padded, and letters without case counted as nothing.

**Fix.** Both are part of an ID's form, so the load stops. `TestIDsOfTwoFormsStopALoadOrTheNext` shows it.
