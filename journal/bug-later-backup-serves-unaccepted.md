# After one accepted restore, a later backup served without another

**Found by** a model-run test of the operator's tools.

**Symptom.** A group was restored from one backup and took writes. It was then restored from a later backup, for which two disks had been replaced, and served the abandoned values.

**Cause.** A replica ID that the control group's record lacked passed as newly joined if its index was higher. The abandoned history was the longer one.

**Fix.** Such a replica must also have reached every term in the record.

**Test.** `TestStartIsCheckedAgainstControlRecord`. **Cost.** None.
