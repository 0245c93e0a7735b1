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

A seed takes about 0.5 s of one core, a third of it in `TestDriver`. Its profile is flat: no method has 3%.

The first 300 seeds and the ported tests found:

- With lookups per call, a wrong result can commit before the halt. That led to [declared uses](declared-uses.md), and no job may halt any more.
- A refused task alternated between halted and running, so the driver never reported the halt.
- With `advanceTimeWhenIdle`, idle tasks committed without end.
- A send budget below one record's size allowed one record per watermark round.

Longer campaigns found:

- **A cycle with two feedback delays never became idle** (4 of 2,700 seeds). Its pending time left out the delay between a source and the stage. The probe then proved nothing new, and the promises crept towards the true bound by one pass in each round. The pending time is now a shortest path over the delays.
- **A discarded outlier advanced idle partitions** (4 of 150 seeds), because one floor covered all fetched records. No seed had shown it until sources discarded some records: every call had read stream time, so the trial call never succeeded.
- **A torn repair of a torn transaction** caused a false halt at a later acquisition (1 of about 550 seeds).

## Mutations

Seeds 1 to 10 catch each of the 20 mutations that name no test. `watermark-after-commit` survived `WatermarkExchangeTest`, which had caught it before the simulation ran the real commit sequence. Random jobs catch it at seed 1, so they are its test now.

## The orders model

The port to logical time had accepted any committed timestamp as a stream time. It is exact again without predicting floors: a record has its partition's time, or one between the floors of two commits that an earlier record has. A sale has the time of its sender, and a query that of the operator's last call.

## Wrong guesses

The specification was wrong more often than the product. It took a table's last written version instead of the one with the highest key, which differs with two inputs. It expected results of a batch that had not arrived. It omitted that an `UNTIMED` stage record's write time is at least its timestamp.

Two stalls in the first 5,000 seeds were the harness's. It corrected the clocks of the workers that ran when the faults ended, but a worker that started later could be 60 days behind. Idle time and a jump of time wait for such a clock by design.
