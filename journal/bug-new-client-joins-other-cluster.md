# A new client joined the cluster of its first endpoint

Found by a model-labelled review of [call targets](call-targets.md).

## How it showed

Without TLS or a cluster ID, a client whose first endpoint had been reused by another cluster wrote to that cluster, although its other endpoints were
right.

## Cause

The client adopted the first cluster ID that it heard.

## Fix

Before it adopts an ID, the client asks its first 8 endpoints for theirs. If two differ, the call fails with `ErrInvalid` and names both. A majority
vote was rejected, because most of the addresses may be the reused ones.

No fix is possible if every endpoint that answers belongs to the other cluster. The client's inputs, its endpoints and their answers, are then exactly
those of a user who means that cluster, and whom it must serve. Only more input tells the two apart: `WithClusterID`, `--cluster-id` or a certificate.

So the client now requires that input: without TLS, it adopts an ID only from a connection whose remote address is loopback, and `cluster init`
writes the ID into `env.sh`. Checking the endpoint's text instead was rejected, because a name can resolve to loopback. The refusal names the cluster
that answered, so that the user can check it.

## Test

`TestNewClientRefusesEndpointsOfTwoClusters` in client.

## Cost

A new client without TLS or a cluster ID opens up to 8 more connections, and waits 0.5 s if one of those endpoints is silent. One reused endpoint
stops such clients until it is corrected.
