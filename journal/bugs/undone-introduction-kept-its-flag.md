# An introduction that was undone later cut a customer's own pairs

**Found** by a model testing the core, from a mismatch with its own model. Ada's login had once been introduced to a visitor's
email. When another login used her phone, repair cut the pairs among her confirmed email, phone and cookie.

**Cause.** The login stays marked as introduced, which the rule for doubts needs. `Trial` took any later email of hers for
the introduced one.

**Fix.** In the fifth edition a profile rests on an introduction only while the login's match is in it.

**Cost.** A search of the members, if an introduced login has several emails and its match is not the oldest.

**Test.** `weak-pairs.txt`, "An introduction that was undone leaves her later pairs alone".
