# Measuring format version 2

The question: what did the peer network, successors, two transactional IDs and the new safety checks gain and cost against cf5b364? [Performance](../docs/performance.md) and [cluster tests](../docs/cluster-tests.md) have the methods.

## A small cluster

Ten one-core workers, three 4-core brokers, 128 partitions, 25,000 events/s, empty state. One run each, all results correct.

| Commit | R, ms | p50, p99, ms | Kill, ms | Pause, ms |
| --- | --- | --- | --- | --- |
| cf5b364 | 13 | 100, 165 | 1,199; 1,134 | 1,101 |
| 0a1adea: acknowledged fence, new placement | 18 | 135, 269 | 1,323 | 1,317 |
| da41867: closed peer connections | 14 | 106, 173 | 420; 342; 269 | |
| fac9f14: the same product code | 20 | 128, 223 | 412; 297 | 1,455 |

Closed connections alone removed about 0.8 s from a kill. R moved between 14 and 20 ms for the same code, and the waits with it, so single runs cannot show the fence's cost; [durable-fence.md](durable-fence.md) times it alone.

## The full shape

All results were correct in each row. The first four rows share one set of machines, and the last two another.

| Commit | Producers | R, ms | p50, p99, ms | Kill, ms | Pause, ms | Worker cores |
| --- | --- | --- | --- | --- | --- | --- |
| 90641e9: successors | 8 | 47 | 387, 853 | 1,405; 1,802; 1,610 | 1,390; 2,379 | 0.158 |
| cf5b364 | 8 | 51 | 367, 749 | 3,192; 1,899 | 2,666 | 0.116 |
| 6bfc374: two IDs | 8 | 58 | 353, 787 | 1,035; 1,830 | 1,755 | 0.174 |
| 6bfc374 | 4 | 55 | 335, 639 | 1,424; 1,473 | 1,488 | 0.179 |
| b1032dc | 4 | 42 | 291, 661 | 1,500; 1,194; 799; 1,185; 745; 704; 1,036; 937; 776; 706 | 1,934; 1,041; 1,132; 1,078; 1,181; 1,200; 1,183; 1,293; 1,535; 987 | 0.157 |
| cf5b364 | 4 | 33 | 245, 551 | 2,415; 1,687; 1,558; 1,532; 1,749 | 2,076; 1,749; 1,940; 1,749; 1,798 | 0.122 |

- **Two IDs did not shorten the wait.** In units of R the p50 fell from 7.2-7.4 to 6.1-6.9, but R was higher in both pairs. More commits probably load the brokers by as much as they save. In the second pair the new code also ran first, on brokers that were less warm. A longer commit interval was not tried.
- **Where the wait goes** at 6bfc374 with four producers, as medians in ms: half a commit period 95, fetch and encoding 23, produce 82, end of the transaction 47, markers 90.
- **The brokers.** In 1,048 samples of one broker with eight producers, fetch handling had 54%, of which the completion of delayed produce requests was about half; replica fetchers had 17%, produce handling 8% and metadata requests 4%. Wrong guess: that halving the producers would lower R much. It went from 58 to 55 ms.
- **A kill is now near the noise.** In the same seconds, partitions of other workers waited up to 0.8 to 1.4 s.
- **Not traced:** 15 s after a zone's restart, one worker reported that no broker had answered it, lost its session, and held returning tasks for up to 6.8 s.
- **The peer's runs failed.** The first load began about a minute after its launch, before it processed anything, and its backlog outlasted the run. The second had waits of 20 to 70 s throughout, and five of six checkers had not finished when the machines were released. Neither is a fair figure. Next time, wait for a stable group and an empty backlog first.

## One machine

| Measure | New | cf5b364 | Kafka Streams |
| --- | --- | --- | --- |
| Backlog, events/s (b1032dc) | 468,579; 359,316; 373,864 | 535,671; 541,176; 507,665 | 42,047; 36,370; 38,239 |
| Kill, s (d1aeafa) | 0.141; 0.148; 0.131; 0.138; 0.136 | 0.973; 1.07; 1.16 | 6.67; 7.32; 6.75 |
| Pause, s | 0.475; 0.472; 0.460; 0.430; 0.395 | 0.963; 1.07; 0.955 | 7.12; 6.76; 7.05 |
| Destroyed disk, s | 0.135; 0.135; 0.138; 0.152; 0.146 | 0.936; 0.941; 1.05 | 6.48 |
| Until its copies were rebuilt and settled, s | 13.3; 13.8; 14.8; 18.3; 14.3 | 10.0; 12.9; 14.2 | |

The backlog lost 30%. Several of the new checks had been timed alone on a loaded machine and found small or within the noise; their sum was timed too late. d3fd379 came after these runs and saves about 2%. [off-heap.md](off-heap.md) has the profile. A bisection on an idle machine is the next step.

## A halt that looked like a defect

`LibraryIT` began to fail with "Offset 5962 of events-0 is not in the log". The first suspects were the new input prefetch and the joining of fetches. The broker's files showed that it had deleted the segment: the test's timestamps are years old, and the retries of failed records now kept the test running past the first retention check, 30 s after the broker's start. The halt was right, and the test's topics now keep their records. It also shows a cost of those retries: after each move of a task, the first record of each kind of failure holds it for 5 s again.
