# A broker's start failed the listing of transactions

Found by an independent model tester. `attest reset` waited for an offline transaction coordinator, and failed with `Unexpected key set` when that broker returned.

**Cause.** kafka-clients 4.4.0 repeats the lookup of a broker that its cached metadata lacks, and `AllBrokersStrategy` refuses that lookup.

**Fix.** `ClusterAdmin.listAllTransactions` repeats the request. It is the only caller of `Admin.listTransactions`.

**Test.** `ClusterAdminTest`.
