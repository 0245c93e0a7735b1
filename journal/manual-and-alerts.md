# Broken pages in the distribution, and wrong alert rules

Model testers found these by reading the built package.

| Bug | Cause | Fix | Test |
| --- | --- | --- | --- |
| `docs/upgrades.md` ended inside its example | A cut removed the block's end. The link check strips only closed blocks, so it passed | The example is complete | `DocumentLinkTest#codeBlocksAreClosed` |
| 51 links in the distribution had no target | Links were checked only in the checkout | The archive has the journal, the models and the examples' source, about 2 MB unpacked | `DocumentLinkTest#distributionHasTheTargetsOfItsLinks` |
| Four documented alerts had no rule | | Rules for both lags, and for removed and late records | `alert-tests.yaml` |
| A waiting region fired `AttestTaskStalled` for good | The rule excluded only `BACKLOG` | It excludes `HANDOVER` too, as `/ready` does | `alert-tests.yaml` |

**Cost.** A cut-over that an operator forgets to finish raises no critical alert.
