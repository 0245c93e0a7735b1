# A replay across a removed input lost its records

**Found by** a model tester on real brokers.

**How it showed.** An input was rolled back, and the output lost its tail. The plan promised to write every result again, rewound an intact state, and left a count of 301 instead of 401. A restore from a snapshot before the rollback gave the same count without a printed loss.

**Cause.** Both assumed that the present job repeats all that the task had done since the earlier commit.

**Fix.** No rewind crosses a record of a removed input, or a definition with a removed stage. The state stays, and the plan prints the missing results. A restore, a reseed or a failover has no later state, so it prints an incomplete state, unless the removed input has no record after the position.

**Tests.** `StateContextTest`, for an input and a stage.
