# Every call names its target

## The problem

A call between groups carried the cluster ID and nothing else, and a client's call carried nothing. An address stood for a node.
Three directed tests on commit 4000748 showed what one reused address does:

| Reused address | Result |
| --- | --- |
| A destination follower's, now a node of group 3. Two `node replace` commands are enough to cause it. | The mover adopted the members in the report with the highest catalog index, which was group 3's. The move to group 2 "completed" in group 3, and the source's copy was deleted. |
| A dead leader's, for 5 s | The control group followed the other group's redirect, and kept that leader. Two groups owned one partition; a client missed 100 of 100 acknowledged writes. |
| A removed group's three, now another cluster's | Half of 10,000 acknowledged records went to the other cluster. |

Some callers did check the answer (`status.Id != g.id`, `answer.NodeId != node.Id`). That is the wrong place: a command has been
applied by then, and the redirect of the wrong group has been followed.

## Peer calls

| Option | Verdict |
| --- | --- |
| A group field in each request, checked by each handler | Not built. Each new method can forget it, and Raft streams and files need their own. |
| A handshake once per connection | Not built. gRPC redials behind a `ClientConn`, so it would have to live in the transport credentials, in plaintext and TLS. |
| Headers on every call, checked before the request is read | Chosen. One check, `transport.Config.CheckTarget`, covers every present and future method. The headers repeat, so HPACK can index them. |

The types enforce it. The pool opens connections only to a `clusterpb.PeerAddress`, whose one constructor takes the group, the node
and the address, and the connection adds those to each call. Changing `string` to that type let the compiler find every caller. The
checks of answers were deleted.

The refusal has its own reason, `REASON_WRONG_NODE`. `REASON_INVALID` would have been a new fault: the mover aborts on it, and the
control group takes it for a catalog's rejection. `REASON_UNAVAILABLE` would be safe, but `group add` with the wrong nodes would wait
for its timeout instead of naming the mistake. A route now lists node IDs, since a redirect could otherwise not be followed.

## Client calls

A client names only the cluster. A node of another group of the same cluster checks ownership as always, so it can only redirect
or give the right answer. The same holds for the public calls that a node forwards, which use the Go client.

Existing programs pass only endpoints, so the client has to learn the ID.

| Option | Verdict |
| --- | --- |
| A required option | Breaks existing programs. It exists as an optional one, `WithClusterID`. |
| Read it from the first response | Concurrent first calls would name nothing, and could take effect in two clusters. |
| Name the empty ID until one is known. The node refuses that, and the refusal carries its ID. | Chosen. No call has an effect without naming a cluster. It costs one round trip per client. |

What remains: without TLS and without `WithClusterID`, a new client whose first endpoint belongs to another cluster is that
cluster's client. It has no other knowledge of what its user means.

## Stale routes

A route was looked up again only once a single call had failed for 1 s. Clients with shorter deadlines, or without retries, made no
successful call in 20 s after their group was retired. Now any failure that a stale route can cause starts a lookup, which belongs to
the client and is limited to one per second and partition. Five such clients recovered in 10 to 32 ms, and in 0.83 to 0.85 s where the
limit applied.

Epochs left one more case: a partition is dropped, created again elsewhere with a lower epoch, and its former group is stopped.
Nobody is left to disown the cached route. Always believing the directory is wrong too: if a source is lost just after its commit,
the directory stays one move behind, and a client with the right route would give it up. So the client asks the listed group, and
switches only if that group serves the partition or redirects. Both cases are tests.

## A node on a new address

The group dials the address in its catalog, so such a node receives nothing. Updating the catalog from the node's own flag was
rejected, because a second process started from a copied disk would then take over the member. Exiting was rejected because the
recorded name can still lead to the node. It logs both addresses and the remedy.
