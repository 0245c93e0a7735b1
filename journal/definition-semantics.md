# The definition records what the state means

## Problem

The workers agreed on the names and kinds of stores. A model tester found five versions that kept every name and gave the bytes another meaning, and each was accepted: a [combiner](combining-switch.md), [other sessions](changed-session-gap.md), [a table that is read differently](table-read-differently.md), [another Serde](changed-serde.md) and [ordered stages](ordering-canary.md).

## Decision

A definition has `Semantics`, and `SemanticsCheck` compares them when a worker joins, before it runs tasks, and before the coordinator adopts a majority's definition. A store has two texts:

- The **layout** says how a DSL step arranges its entries. No declaration overrides it.
- The **format** is the operation and the Serdes' classes. Only the application knows whether two formats are equivalent, so it can say so. The declaration quotes the former format, and therefore does not disable later checks. It counts in both directions, so that the version can be rolled back.

| Option | Why not |
| --- | --- |
| Put the meaning into the stored names | Every existing store would need a migration, and sets and timers have none |
| Settings | They cannot change after their start, and a running application cannot gain one |
| Record at level 4, in a field that 0.4.0 skips | A worker of 0.4.0 could then change the job and not the record, and the next upgrade would be refused |
| **An optional field, agreed at level 5** | Chosen. Member records always have it, and a definition without it refuses nobody |

## Cost

When the level reaches 5, the coordinator appends one definition, and every task is released and claimed once more, as for a longer window. A version that is deployed together with this release, or while the level is held, is not compared. The texts are stored, so a later release must derive the same ones, and the payments job cannot rename the Serde of a store without accepting its former format.

## What it cannot see

A Serde's configuration, a change inside its class, and one lambda in place of another: their generated names differ between builds. The two sides of a join could be swapped, until [their origins](swapped-join-sides.md) were recorded.

## Wrong guess

Comparing definitions with `equals` makes every upgraded worker differ from the agreement at level 4. `Definition.matches` compares only what both have recorded.

## Random versions

`JobVersionSimulationTest` deploys four random changes of a DSL job under load and faults: windows with a roll-up, a merger, grace periods, sessions, a global join and a maximum delay. Its generator follows the advice of each refusal. 100 seeds, and so 400 deployments, were exact. With this check, the [order at the switch](ordering-switch.md) and the [deferral of windows](shorter-grace-period.md) removed together, 7 of 40 seeds failed. One early failure was the test's own: it sent current timestamps to workers whose clocks were 60 days behind.

That test checked only the windows of the last version, and rolled nothing back. It is now [a campaign](version-campaign.md).
