# Connections with the peer marker locked out clients

Found by a model-run test of the store.

**Symptom.** 300 connections a second that sent only the peer marker made every `status` over a link of 20 ms fail its handshake.

**Cause.** At the descriptor limit any unmarked pending connection was closed before any marked one, and the marker precedes
authentication.

**Fix.** The oldest connection of the more numerous kind is closed, so each kind keeps half of the pending descriptors. A minimum
age for unmarked connections was rejected: many new unmarked ones would then evict the handshakes of peers.

**Test.** `TestPendingConnectionsEvictOnlyTheirOwnKind`.

**Cost.** None. A caller that opens half of the limit within one handshake can still evict connections of its own kind; only a
firewall can stop that.
