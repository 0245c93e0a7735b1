# Stray records and slow heartbeats

**A text record in the control topic** halted every task. Skipping every unreadable record could hide a claim of a newer release, and a recovery action would keep the outage. So a record is skipped only if its key is unknown and its first byte is no version from 1 to 7.

**A deleted heartbeat topic** halted every task until a worker started. It holds no durable state, so a running worker creates it again, if no other topic is missing.

**A longer `heartbeat.interval.ms`** made a worker look dead. Learning the interval from gaps would also delay the failover of a worker that pauses, so at feature level 2 the heartbeat states it.

**Status** decides no failover, so it does learn from gaps: it waits three times the second longest, for at most 20 s. This was expected to cover producer quotas, and does so only in part. At 50,000 bytes/s, the first transaction delayed the heartbeats for about 17 s with no earlier gap, and 2 of 6 calls still showed `NO_LIVE_OWNER`.
