# Preflight passed workers that were refused

**Found by** a model tester, with a transaction timeout above the brokers' maximum. The other cases were a documented limit.

**How it showed.** `attest preflight` passed a second application on the same topics, a shorter `--window` and an added `--input-format`. It refused `--state-directory`, although the manual says to pass the workers' options.

**Cause.** It ran only the checks that precede the creation of topics. The others were interleaved with a worker's writes to the control topic.

| Option | Why not |
| --- | --- |
| A second list of checks | It would drift from the worker's |
| A whole worker on a log that keeps its writes in memory | One forgotten method, such as a fence, would disturb a running application |
| **The worker's check classes, without the steps that write** | Chosen. Absent internal topics are described as a worker would create them |

**Fix.** `AdmissionPreview` drives those classes, and the command mixes in the worker's options. The transaction timeout is tried with an unused transactional ID, which needs no ACL on the cluster.

**Test.** `PreflightIT`.

**Limits.** The checks of the application stop at their first refusal, as a worker does. The state directory, the ports and write access to the snapshot store are not checked.
