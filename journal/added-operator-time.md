# Added tables and streams started at the task's time

A model tester added a global table whose rows were a day old, and 300 of 300 records of a task with a backlog found none. Another added an independent stream with an hour of history, and all 3,600 records were late.

**Cause.** The first version with ordered stages started every caller and store at the task's stream time, also the new ones. The rows were therefore sent with the time of the task that read them. In a job that was ordered before, the forwarder got the same time from the operator of the merged sources.

**Fix.** A task tells from the agreement which inputs and stores are new, and they start like those added to an ordered job: at the time of their operator's other callers, if any. A forwarded table is an operator of its own. `VersionChangeTest` has the three cases.

An added `MERGED` stream still shares the time of the other merged sources. That is the meaning of the mode, and the reference now says so.
