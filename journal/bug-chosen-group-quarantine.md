# A creation without a group chose one that refuses the name

**Found by** a model-run tester, as a lead. A group refuses the name of a copy that it has quarantined, and the choice of a group ignored that.

**Fix.** `partition create` and `load` choose such a group only if no other qualifies. Its rejection then names the copy.

**Test.** `TestCreationWithoutAGroupAvoidsAQuarantinedCopyOfItsName`.
