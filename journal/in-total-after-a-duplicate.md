# The rule for `in_total` lost an opening balance

**Found by** the [generator of an application's life](life-generator.md), whose operator follows the manual.

**How it showed.** An import was lost with its region. The only mirrored result of a merchant after it was a duplicate. The refusal and the manual said to state `in_total: true` if the import preceded the last mirrored result, and the balance was then never added.

The same happened if the doubt came from an earlier failover, and the later one had replayed the payments that followed the import.

**Cause.** A failover takes a total only from an accepted result whose payment it does not replay, although other results show one too.

**Fix.** Both now name the last accepted result that was mirrored without its payment. The generator's operator uses that rule.

**Test.** None by itself, since only the wording has changed. With the former rule, `simulate --life` failed in about 1 of 2,000 seeds.
