# A task halted for a marker that was not lost

**Found by** a simulation campaign (seed 300001297), as `has lost the marker` on an intact log.

**Cause.** Another producer's transaction was open in the changelog, and the owner truncated past it. The last stable offset then equals the log start, and the [check](lost-marker.md) took the completed transaction there for the open one.

**Fix.** The check reads on from that batch, and halts only if its producer has no later marker.

**Test.** `TornTransactionTest#openTransactionBelowTheLogStartIsNoLostMarker`.

**Cost.** One read of the changelog's tail before such a halt.
