# A merger made windows lose records

A model tester gave a windowed `aggregate` a merger, beside a running count on the same stage. The windows counted 2,472 of 3,372 records, and 200 of 300 after a rollback.

**Cause.** The DSL moved the aggregation before the stage and kept the final store's name. Records that waited in the stage reached no window, and a rollback left the combiner's open windows in a removed store.

**Fix.** Both stores of the combined form have a [layout](definition-semantics.md), so the change is refused in both directions. The way on is a step with another name. `VersionChangeTest` shows the refusal and the way on.

**Cost.** The change was exact if the old stage had no other reader and was emptied. That is refused too.
