# A sequential specification as the oracle of event time

## Problem

Twelve known wrong results behind stages had each been found by hand. The simulation ran four fixed topologies with increasing timestamps, so it could find none of them.

## Decision

A seed draws the graph and the input. The same user code runs on the product and on `Specification`, which has one priority queue and no watermarks. Each call hashes all that it reads and derives its writes from that hash, so one call out of order changes later results.

Floors depend on the schedule. Three kinds of input deal with that:

- Within the maximum delay, a floor may change nothing. This alone never exercises a raised record.
- Batches that arrive while the job is idle have computable floors, which checks rounds exactly.
- Delayed input is the default configuration's case. Each source call writes to an extra stage, whose header shows the time that it got. The committed attribute would be ambiguous, because a floor can rise between two records of one commit.

## Results

A seed takes about 0.7 s of one core, a third of it in `TestDriver`. Of 300 seeds on the final tie rules, 298 matched under faults and in the driver, and 2 halted at an undeclared use. That is far below the goal of 20,000.

No fully declared job showed a wrong result of the product. The runs and the ported tests found:

- With lookups per call, a wrong result can commit before the halt. Waiting for a stage's first call closed the simple case. A use in a later call or another task remains a known issue.
- A refused task alternated between halted and running, so the driver never reported the halt.
- With `advanceTimeWhenIdle`, idle tasks committed without end.
- A send budget below one record's size allowed one record per watermark round.

## Wrong guesses

The specification was wrong more often than the product. It took a table's last written version instead of the one with the highest key, which differs with two inputs. It expected results of a batch that had not arrived. It omitted that an `UNTIMED` stage record's write time is at least its timestamp.
