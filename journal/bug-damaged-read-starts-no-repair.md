# A read that met damage started no repair

**Found by** a model-run test of the library.

**Symptom.** One key and all scans stayed unavailable, and the node kept leading.

**Cause.** `ErrDamaged` from a read only woke the copy, which then asked `Store.IsDamaged`.

**Fix.** The copy records that error itself, from a read, an export or a scan, and reports no state from then on.

**Tests.** `TestReadThatFindsDamageStartsRepair`.

**Cost.** None.
