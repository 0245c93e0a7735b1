# A worker that started in a Kafka outage looked dead and misconfigured

Found by an independent model tester: `/live` never answered, and the worker exited with 2.

**Cause.** The endpoints were served only after the first checks on Kafka, and every failure of those checks was a configuration error.

**Fix.** They are served first, and a timeout is a `LogException`, with exit code 1.

**Test.** `MonitoredWorkerTest`.
