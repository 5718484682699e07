# A repeated write needed the control group

**Found by** a model-run tester. With the control group down, a repeated write with the position of a range in another group failed after 20 s, although both data groups served.

**Cause.** The [redirect of write IDs](bug-write-id-in-two-ranges.md) knew only the lowest range and those of its own group, and listed the ranges at the control group for any other issuer.

**Fix.** The node also tries the ranges that it has cached for forwarding, and the range's upper neighbor. An outdated name is harmless, because only its owner answers for it.
A node that has never learned of the issuing range still needs the control group.

**Tests.** `scenario.TestIssuerOfAWriteIDIsFoundWithoutTheControlGroup`, and `TestCachedIssuerOfAWriteIDHasBeenMerged` for an outdated name.
