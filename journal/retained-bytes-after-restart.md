# A restart reset the count that triggers a changelog rewrite

**Found by** a model tester. During a replay of old input with one untimed payment, the worker restarted after each 20 MB. The changelog of 0.2 MB of state grew to 135 MiB and was never truncated.

**Cause.** A new process has no reading of the brokers' clock yet. That counted as time 0, so as no replay, and the first commit removed the saved count.

**Fix.** Without a reading, a saved count shows that the replay continues.

**Test.** `ChangelogGrowthTest`.
