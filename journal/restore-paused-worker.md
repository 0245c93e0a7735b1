# A paused worker wrote results after its application was restored

An independent model tester paused a worker during a restore, and got 300 results for 200 payments.

**Cause.** Workers join no consumer group, so the group fence does not stop them.

**Fix.** `cutover` halts the exported application's tasks and then fences its sessions. This needs that application's ACLs. A restore into another output without `--start-from-group` leaves it running. The group's offsets trail the commits, so the handover now follows the last result in the output, if the input has that result's record.

**Test.** `RestoreGuardIT`.
