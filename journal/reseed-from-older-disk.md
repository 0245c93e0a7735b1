# Reseed accepted a disk behind the consumer group

An independent model tester lost the changelog and the control topic at feature level 1, and reseeded from a killed worker's disk: 950 results for 660 payments.

**Cause.** The disk's position had bit 62 set, as one of an unknown topic ID, and was compared with the group's offset in that form.

**Fix.** The comparison uses the plain offset. A disk without a position in an input also counts as behind.

**Test.** `Level1RecoveryTest`.
