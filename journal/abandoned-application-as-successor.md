# An abandoned application counted as a successor

An independent tester of the recovery commands abandoned a takeover, recreated the output and started another application. After the loss of its control topic, `repin` advised a restore of the abandoned one.

**Cause.** `Successors.isLaterWriter` compared outputs by name.

**Fix.** An application that has written only to a deleted output is no later writer than one whose commits have the output's current topic ID.

**Test.** `RestoreSuccessionIT#abandonedApplicationWithADeletedOutputIsNoSuccessor`.
