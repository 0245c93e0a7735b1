# A deleted input of a rolled-back version halted the job

An independent model tester rolled an input back and deleted its topic, as the manual permits. Deploying it again halted every task, and `attest recover` demanded the topic.

**Cause.** Commits keep the position of a removed input, and every check treated it as a current one.

**Fix.** An owner drops the offsets of an input that was added again under another topic ID. Recovery leaves removed inputs alone. Commits of feature level 1 have no topic IDs, so a recreation cannot be seen there, as `MissingEvidenceTest` shows.

**Tests.** `DeploymentTest.inputThatWasRolledBackAndRecreatedIsReadFromItsStart` and `recoveryNeedsNoTopicThatWasRolledBackAndDeleted`.
