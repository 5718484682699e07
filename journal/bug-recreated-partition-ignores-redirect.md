# A client ignored the redirect of a partition that was created again

Found by a model-run test of the control group.

## How it showed

After a drop, a creation in the same group and a move, a client could not reach the partition while the control group was down.

## Cause

A creation starts at epoch 1 again, so the redirect's epoch was not above the cached one. Only the directory could correct that.

## Fix

A lookup that gets no answer from the directory also searches from the cached group, and follows its redirects whatever their epoch. The group that
serves the probe becomes the route.

## Test

`TestRedirectOfRecreatedPartitionIsFollowedWithoutControlGroup` in client.

## Cost

Such a redirect takes up to about 1.3 s.
