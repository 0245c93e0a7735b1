# `attest get` missed a merchant, or printed a part of its total

Found by an independent model tester.

**Symptom.** Without a locale, `get café` reported no accepted payment. For a merchant in two partitions, `get --search` printed 100 of 123 and exited with 0.

**Cause.** The JVM decoded the argument as ASCII. The search ended at its first match, and without `--search` the command assumed murmur2.

**Fix.** The launcher replaces the default locale by `C.UTF-8`, and every command refuses an argument that could not be decoded. `get` reads one partition only if the candidate set proves where the merchant is. Otherwise it reads all, and refuses separate totals like the query port.

**Tests.** `LauncherTest`, `MainTest` and `QueryIT`.

**Cost.** With `--partitioner any`, or below feature level 3, `get` replays every task unless it has `--partition`. A merchant ID that contains U+FFFD can be read only through the query port.
