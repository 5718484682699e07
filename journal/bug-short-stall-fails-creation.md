# A short stall gave a creation an unknown outcome

Found by a model-run test of the store.

**Symptom.** On a busy machine, `partition create` twice ended with "outcome unknown: ... the connection has stalled", after 0.8
and 3.6 s.

**Cause.** The client left a stalled connection for every kind of call. A creation or a drop is not sent again, so leaving only
lost its answer.

**Fix.** Such a call leaves its connection or relay only after 10 s of silence. A change of leader still ends it after 0.8 s.

**Test.** `TestCreationOutlastsAShortStallOfItsConnection`.

**Cost.** On a dead connection, the unknown outcome comes after 10 s.
