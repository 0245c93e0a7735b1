# Commands failed while one broker was paused

**Found by** an independent tester. With one of three brokers paused, `attest status` failed with "cannot connect" in four of six runs.

**Cause.** Each command first checks the connection for 15 s. Kafka's admin client asks one broker, and waits 30 s for its answer.

**Fix.** The check starts another client each second, and keeps the first that gets an answer. A shorter request timeout would also have limited that client's slow requests, such as the creation of topics.

**Test.** `CommandResilienceIT#connectsDespiteASilentBootstrapServer`.
