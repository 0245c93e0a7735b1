# SIGTERM during the start-up gave exit code 143

**Found by** an independent model tester, who compared `attest payments` with the manual's exit code 0.

**Cause.** The shutdown hook was added after the checks of Kafka, which can take a minute.

**Fix.** The hook is added first. A worker that has not started has no tasks, so the process exits at once. A failed start keeps its exit code.

**Limit.** A signal that arrives before the JVM has parsed the arguments still gives 143.

**Test.** `StartupSignalIT`.
