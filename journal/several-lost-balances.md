# A lost opening balance still counted twice

A model tester found two gaps in [the fix](import-repeated-after-failover.md) for a result that is mirrored without its payment.

| Finding | Cause | Fix | Test |
| --- | --- | --- | --- |
| Two lost balances, repeated in their order, gave 6,007 instead of 3,007 | Only a row with the result's payment count was doubted. The earlier one replaced an unknown amount, and ended the doubt | If a result has changed the count, every row is refused until the one with that count states `in_total: true`. An earlier one with that statement is ignored | `MirroredContentTest.earlierOfTwoLostBalancesDoesNotCount` |
| After an export and a restore, the repeated balance gave 9,007 instead of 5,007 | The export stated the recorded opening balance as known | It exports a doubted one as unknown, for which an import is refused until a row has `in_total: true` | `MirroredTotalsTest.exportOmitsAnOpeningBalanceThatIsInDoubt` |

**Cost.** In the restored application, such a merchant's first balance must be the one that its total includes. **Remainder.** Of two lost balances with one payment count, both in the total, the operator must import only the last, as the refusal says.
