# Depth 1 passed the timers and windows that feed it

**Found by** an independent model tester. A stage's window closed before the records of five earlier timers arrived.

**Cause.** A barrier waits for the handlers up to its cycle's time, but the cycle processed the merged sources beyond that time. With only `UNTIMED` sources it waited for no handler of depth 0, although those fire too.

**Fix.** Every barrier waits for the lower handlers, and notes the time of the next one. A source record at or after that time waits for the next cycle, whose time is the latest of the fetched records. A stage keeps a task's order of emission, so an `UNTIMED` record that sends a handler's time to a timed stage is discarded, and repeated after that handler.

**Rejected.** A separate order for the records of handlers would break the order of emission. Firing timers before every `UNTIMED` record would let an input that feeds nothing advance time.

**Test.** `StageSourceDepthTest`.

**Cost.** Every job with a stage and handlers publishes its handlers' times. While a lower handler is due within a merged source's backlog, each fetch of that source takes a barrier. An `UNTIMED` record that passes a timer of depth 0 costs a second call and a new processor. Throughput has not been measured.
