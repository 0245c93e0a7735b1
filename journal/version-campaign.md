# A campaign of job versions

**Problem.** The [test of random versions](definition-semantics.md#random-versions) ran three seeds, checked only the last version's windows, and had no canary and no rollback. A model tester then found four accepted changes with wrong results, none of which it could generate.

**Design.** `simulate --versions` makes five changes for each seed, under load and the seed's faults: a deployment, a canary that is taken back, or a rollback. A version switches up to four features: windows with a roll-up, a merger, a grace period, the roll-up behind a topic, sessions and their gap, a global join, an inner or left stream join with windows, a deduplication before or behind a second stage, an extractor, and a maximum delay. The generator follows the advice of each refusal, and fails if there is none. Every step is compared with its model, in each key's order, from the end of the deployment that adds it until the start of the one that removes it.

**What it does not check.** Records are in order, so it finds no result that needs disorder, such as that of [the join's changed kind](switch-of-delays.md). Producers use one partition for an account, and no hash. A version that removes a stage is deployed without faults. Refusals come from the workers' own comparison of definitions, but no refused worker starts.

**Cost.** About 3 s of CPU time for each pair, nearly all of it the simulated workers' loops.

**Results.** 1,500 pairs passed without the joins and roll-up topics, and 2,000 with them. Both runs preceded the last changes of the delays and of the oracle. A model reviewer found that its oracle ignored results with an unknown key, and lookups during the deployments of their step, which the former test had checked; it now checks both.

With that oracle, 9 of 757 seeds failed, in which [a global join found no row](row-time-of-an-added-table.md). The product was wrong. Grace periods now reach 45 s again, as in the former test.

The next 3,000 seeds found [one wrong result](unfinished-switch-of-delays.md), and 11 timeouts or refusals. The five of those that were traced were mistakes of the generator: a graceful stop that a fault had requested was still in progress. Its worker returned as a second canary, or it overlapped with the stop that had to empty a stage, although the reference asks for one at a time. The generator now waits for such stops.

After these fixes, [20,500 new pairs passed](testers-of-the-release.md#campaigns).
