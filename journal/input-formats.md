# Input formats

**Problem.** Five common serializers' payments were all rejected, with no metric or warning. Accepting them changes results, so the choice must be the same on every worker, in every replay and in `attest check`.

## When a format applies

| Option | Verdict |
| --- | --- |
| Detect every format always | Changes the contract, and a replay after the upgrade would accept what was rejected |
| A local option | Two workers would give different results for one record |
| Agreed, and applied from the next commit | A restore from an earlier snapshot cannot know that commit once the changelog is lost |
| Fixed at the first start | Safe, but producers of a running application could never change |
| From a record timestamp | A record with a far-future timestamp can be processed before the change and replayed after it |
| **From a stream time that the operator names** | Chosen. A result is then a function of the input and the option alone, on any cluster |

The library mechanism is a *setting* with a start time. Safety rests on the task: each commit has its settings, and an execution refuses any difference that starts at or before its stream time. The check at a worker's start uses its own clock, and only spares the halt.

The first version let a conflicting worker join if a task was halted, as the way back from wrongly agreed settings. The test of a lost control topic showed that a refusal writes no halt record, so the right workers were locked out for good. The agreed settings now bind only while a worker that has them is registered.

## Parsing

The parser does not know the option. It reads each layer as a plain payment first, and otherwise returns the content with the formats that it needs. So another format can only turn rejections into payments, a rejection can name the missing format, and the recovery tools match results with payments without the option. Plain payments take the old path. A prefix keeps the fast scanner; the other formats use Jackson, two to four times for each value, and were not timed.

`100.0` has a format of its own, because a producer that writes it may mean major units. Protobuf omits a zero amount by default. That stays rejected, since any object with an ID and a currency would otherwise be a payment.

## Counters

Counting in the processor's fields would count retries, dry runs and aborted transactions. A counter therefore joins the record's transaction like a write, and the worker publishes it after the commit. It is not stored, so a crash between the two loses one commit's increments.

## Independent test

A model tester sent 38,180 payments in all five formats, with 31 kinds of odd amounts, truncations and nested decoys, while the input grew twice and workers were killed five times. Its own oracle found no wrong result.
