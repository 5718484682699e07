# A refused creation applied later, and the partition had two owners

Found by a model-run test of the control group. A group at its partition limit refused a creation while an earlier attempt of the same
command was delayed. The operator created the partition in another group, a slot became free, and the first attempt applied.

**Cause.** `runIntent` took any rejection as final. The catalog's rejection changes nothing, and `GroupCaller` leaves attempts in flight.
A rejected drop had the same fault.

**Fix.** After a rejection the control leader fences the creation's ID in the group, and proposes the creation once more. That succeeds only
if an attempt applied before the fence, so the second answer is final either way. A drop is repeated until it applies. Turning the
rejected creation into a drop was not chosen, because lookups would list a partition that never existed.

**Test.** `TestRejectedCreationNeverApplies`. **Cost.** Two more log entries for a refused creation.
