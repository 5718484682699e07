# Sequence numbers are reserved, not derived from the term

**Problem.** An admin request's [sequence number](bugs/control.md#delayed-admin-commands) was `term << 32` plus a counter. A later change made a start without
a leader raise the term to the Unix time in milliseconds, about 2^41. The shift then overflowed, and wrapped every 49.7 days. After a wrap, each leader
continued from the highest stored number, and issued its predecessor's unstored numbers again. A model-run test with two reboots on either side of a wrap
let a delayed drop delete the partition that was created after it.

**Invariant** (control/sequence_counter.go). A number is used only once a durable reservation covers it, and a session starts above the stored reservation.
One write reserves 512 numbers. With full control disks no number is issued, which costs nothing: every request that takes one writes too.

| Option | Verdict |
| --- | --- |
| A shift of 20 bits | It fits until the year 2527, but clusters hold numbers anywhere up to 2^64 - 2^32, also in the data groups' catalogs. |
| Start again at 0 in a new epoch | It needs a change to `Catalog.Apply`, so it protects no cluster before `finalize-upgrade`. |
| Refuse every number of an earlier leader | A request that is repeated across an election would get an unknown outcome. |
| A reservation alone | A restore of the control group forgets it, which the term had covered. |
| A reservation, and 1,024 skipped numbers for each term since | Chosen. After a restore the term is the clock, so the skip passes all forgotten reservations. |

**The previous release.** The reservation is stored like the number of an object, which that release reads and continues above. Its own leaders write
`loaded-term`, and present ones no longer do. That record therefore shows that unstored numbers exist, and where. The next session skips 2^31 numbers, and its first
reservation deletes the record. While a leader of that release runs, it keeps its fault.

**Numbers near 2^64.** A session skips at most 1/1,024 of the remaining numbers. From the worst start, 2^32 below the limit, over 10^8 remain after 3,650
reboots. In that state a skip covers 4,095 forgotten reservations, but not a forgotten reboot. The cap applies to a skip of one day only within 2^47 of the limit,
which one earlier reboot in 130,000 reached. At the limit, the leader refuses instead of wrapping.

**Other uses of a term as a small number.** `BulkmoverFrequentElections` subtracted terms, and so fired after each such start; the dashboard's chart of the term became flat.
The benchmark's election count subtracted terms too. All three now count such a step as one change. Nothing else shifts or narrows a term, and
a metric's float64 holds it exactly.
