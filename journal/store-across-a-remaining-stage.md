# A store that moved across a remaining stage lost or repeated records

**Found by** a model tester. A running count moved from behind a stage to before it, while another step kept the stage. After a rolling restart it had counted 10,132 of 10,220 records, and 5,522 of 5,490 in the other direction.

**Cause.** No topic changed, so both versions ran together and nothing drained the stage. Its waiting records missed the count, or reached it twice.

**Fix.** The definition records each store's routes: the stages that each source's records pass on the way to it. A version that replaces a route, so that a stage of both versions enters or leaves it, is refused. A further or a removed branch is not. The way on is exact: with another name, the former stage is drained and the new one starts empty.

**Rejected.** Comparing only the store's direct users would miss a move to a stage of its own, and a stage further upstream.

**Test.** `RewiredStepsTest#storeCanCrossOnlyAStageThatGetsAnotherName`: three moves, each with the way on.

**The same mistake elsewhere.** A stateless step that moves across such a stage loses or repeats its output in the same way, so outputs have routes too (`#outputCannotCrossAStageThatStays`). The first version of that check refused renamed windows that start to combine, which is another refusal's way on. It now skips a version that replaces a store.

**Limit.** Routes come from `uses`, which the DSL declares.
