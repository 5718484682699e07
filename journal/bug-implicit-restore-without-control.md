# A short control outage waived a restored group's check

Found by a model-run test of admin requests. `group accept-restore` fell back to the data nodes after any failure of the control group. The group then served a partition that had moved away, and lost the writes to it.

**Cause.** The command took an outage for a permanent loss, and a node took any request without a sequence number for that fallback.

**Fix.** The waiver needs `--without-control-group`, and a field of its own in the request.

**Test.** `TestRebootedGroupIsAcceptedWithoutControlGroup`. **Cost.** One flag. The reproduction of the reboot without a control group was repeated with it.
