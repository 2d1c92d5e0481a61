# 1606. A draft let one token take over another's producer

**Fixed.** An independent tester who recorded clients under faults found it. After the replacement the first token got `forbidden` for good.

**Cause.** A draft's producers join its table's, and nothing compared their authors.

**Fix.** A producer that is new to a draft must be one that its author could use in the table. A second tester went the other way, with a fence in the table, so the same holds there.

**Cost.** Two administrators' tokens that fill drafts in turn need different producers, as they do for the table. A tester showed that a draft which is never used keeps its producers' names from other tokens until it is dropped, also after `forget-producers` on its table.

**Tests.** `test_a_draft_does_not_take_a_producer_from_its_token` in `producers/test_producers_across_a_replacement.py`.
