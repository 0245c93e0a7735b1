# A recovery undid a confirmed erasure

**Found by** a model tester on real brokers.

**How it showed.** After the loss of the control topic, `attest recover` continued from a disk that preceded an erasure, although the snapshot store had the tombstone. A rewind after a repin undid every erasure that it crossed. No plan printed that.

**Cause.** Only `restore` copied tombstones to the control topic, and an owner published only its recent ones.

**Fix.** A reseed and a repin copy those of the store, or print a loss if they cannot read it. An owner publishes each tombstone of its state that the control topic lacks. A rewind takes them from the last state if no owner has run since.

**Still open.** Without a store, an erasure after the newest surviving state is recorded nowhere. The command prints a line that says so. It is no loss of the plan, because it would apply to every job that was killed before such a recovery, whether or not it has ever erased anything.

**Tests.** `StateContextTest`, with a known bug for the open case.

**Cost.** An acquisition reads the tombstones of its task once. A rewind after a lost control topic rebuilds two states instead of one.
