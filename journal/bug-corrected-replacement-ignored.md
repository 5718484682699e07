# A corrected `node replace` was ignored

Found by a model-run test of the operator's tools. After `node replace 4` by mistake, `node replace 5` with the same new node exited 0. The group removed the healthy node 4, and kept the dead node 5.

**Cause.** The catalog took any `ExpectMember` with a member's ID and address for a repetition.

**Fix.** It refuses one that names another node to remove, and says how to withdraw the first.

**Test.** `TestAnnouncementOfAnotherReplacementIsNoRepetition`. **Cost.** None.
