# A first start that repeats results

**Finder:** a model tester, with default settings.

**Symptom.** One worker started without `--application-id`, became a second application, and wrote all 100 results again. A
start after the loss of all internal topics did the same once the state flag had expired.

**Decision.** Before an application's first identity record, a worker publishes its member record, lists the topics, and reads
the control topic of each other application. It is refused if one has an input and an output in common with it, and then removes
its record. Of two concurrent first starts, at least one finds the other; both can be refused. Tables and the dead-letter topic do
not count. `attest payments` also samples its output for a committed result whose input record has the same key and payment ID.
A cleared state flag shows a `reset`, which asks for the repetition.

| Rejected | Why |
| --- | --- |
| Publish the definition record | It is final, so a refused application could not correct its output |
| A new record type | The member record already has the topics, and 0.3.0 reads it |
| A registry topic, or a group named after the output | Each needs a new ACL |
| Check at every start | An existing application could meet a new refusal |
| Exempt each `HELD` input | `--start-from-group` holds its input too, but runs no cut-over. Only `--await-cutover` is exempt |
| Refuse any output that has records | Outputs are shared, and taken over from other systems |
| Read the whole output | It can have terabytes. Samples at 32, 1,024, ... offsets from the end and at the start need about 7 reads for a billion records |

**Cost.** One append, one topic listing and one read of each other control topic, only at the first start. An unavailable control
topic of another application delays that start, unless `topics.shared.with` names it.

**Tests.** `FirstStartAdmissionTest`, `FirstStartIT`, and `SecuredBrokerIT` for a control topic without the ACL Read.

## Still open

The output is not searched for a job whose results do not name their input records, nor with `--start-from-group`, where it has
the old system's results. Such a start repeats results if the other application is invisible to its Kafka user, or if its own
topics, group and state flag are all gone. The samples can miss a few results among many records of other producers.
