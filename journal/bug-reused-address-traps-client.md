# A client lost a group after another group reused its leader's address

Found by a model-run test of the client.

## How it showed

After two `node replace` commands, every call of a running client or a forwarding node failed with "this group does not own partition".

## Cause

Another group's `REASON_NOT_LEADER` changed the partition's route. The lookup restored the route, but the group still preferred the former address.

## Fix

Another group's refusal, and a redirect that is not followed, only demote that address. A group stops preferring an address that is not among its
nodes.

## Test

`TestCallLeavesAnAddressThatAnotherGroupReuses` in client.

## Cost

None.
