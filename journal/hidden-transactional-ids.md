# A producer that the ACLs hide counted as another application's

**Found by** a review of the [audit](audit.md#what-no-evidence-decides), and shown in the simulation. Kafka lost a library job's session everywhere but in the output, and its results repeated without a halt.

**Cause.** Without Describe on all transactional IDs, a forgotten producer looks like another application's, and the search took it for one.

**Fix.** If results name no input, such a producer counts as the task's own, so the task halts. That would also halt a healthy job whose output another transactional producer writes. So a worker without the grant is refused before it joins, and `transactional.ids.hidden` overrides that. A command takes such a search for no proof.

| Option | Outcome |
| --- | --- |
| Only halt | Not built. A healthy job would meet a new halt at a broker's restart |
| Refuse only if the output has a foreign producer | Not built. The job's own former producer IDs look foreign too, and another writer can start later |

**Cost.** One request at each start. A library job with the least documented ACLs needs a grant or the setting before its upgrade.

**Tests.** `ResultAttributionTest#lostSessionRepeatsNoResultIfTheAclsHideTransactionalIds`, and `SecuredBrokerIT#libraryJobIsRefusedWhileTheAclsHideOtherTransactionalIds` on a real broker.
