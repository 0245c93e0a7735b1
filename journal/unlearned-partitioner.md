# Retries were accepted again before a task had learned its partitioner

Found by an independent model tester.

**Symptom.** With default settings and no fault, a librdkafka producer retried payments of a Java producer. All of 50 early retries were accepted again, and 904 of 1,000 much later.

**Cause.** Each task learned a partitioner from its own first keys, and checked nothing until it had enough. One early stray key refuted every hash, which ended that task's check for good.

**Fix.** The application has one candidate set on the control topic. A key gets state only where every candidate puts it, and one candidate always remains, so no key is in two tasks. A task removes the candidates that disagree, and reads the topic until the set shows the outcome.

- Each update has a key of its own. With a key per task, a retried append and compaction could reverse the order of two conflicting removals.
- State that is older than the set enters it as a *seed*, which may empty it. The application then keeps running with the former check per task. A key that all present candidates put in its task needs no seed, because later ones only shrink the set.
- An older release writes no seed, so nobody waits for one while such a worker counts, and level 3 needs new seeds. The level alone cannot decide whether to wait: after a lost control topic, workers can start below level 3.
- A new application writes one seed for all tasks. Otherwise its first payments would wait for the last task to start.
- A worker that names a contradicted hash is refused at its start. After a lost control topic the seeds come later, so the tasks check the name too.

**Tests.** `CandidateSetTest`, `PartitioningTest`, and `TaskCheckerTest` for `attest check`, which shared the mistake.

**Wrong guess.** The simulation was expected to pass unchanged, but its merchants followed no hash. They now follow one of the three.

**Cost.** At most two rounds of appends in an application's life, and a seed per task after an upgrade. While a task cannot run to write its seed, the other tasks wait at a merchant on which the candidates disagree. A custom partitioner needs `--partitioner any`, and so does an import that contradicts the accepted merchants.

**A new name after a lost control topic.** A model reviewer suspected, and a test confirmed, that a newly named hash on a state that fits no candidate rejected valid payments: it looked like an application that always ran so. A task now commits its partitioner while that is `any` or no candidate fits, and halts before a rejection under another hash (`CandidateSetTest#newNameOnAStateThatFitsNoCandidateRejectsNothingAfterALostControlTopic`). That costs about 30 bytes in those applications' commits. A task whose last commit is from 0.4.0 has no such record, so there the name is still only reported, and valid payments are rejected (`PartitionerChangeTest`, a known bug).
