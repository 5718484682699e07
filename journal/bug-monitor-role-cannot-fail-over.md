# The monitor role could not find a new control leader

Found by a model-run test of reports.

## How it showed

`move wait` with a monitor certificate stayed at a paused leader for 18 s, and `status` used no relay.

## Cause

The probe of the control group was `Directory/Lookup`, which that role may not call.

## Fix

A client with that role probes with `Admin/GetPartition`.

## Test

`TestMonitorRoleFindsTheNewControlLeader` in client.

## Cost

None.
