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

## Jobs without a result format, and takeovers

The first version searched only the output of a payments job that starts at the oldest payment.

| Case | Option | Outcome |
| --- | --- | --- |
| Results do not name their input | A header on the results | Changes what users' readers get, costs bytes, and old results lack it |
| | Compare keys and timestamps with the input | A job can change both, and busy topics match by chance |
| | Ask the coordinators for the producer's name | It expires together with the state flag, so it is missing exactly when it is needed |
| | **Refuse after any committed transaction, if an input has records** | Chosen. A job that shares its output with another transactional producer declares that once |
| `--start-from-group` | **Count only committed results at or after the group's offsets** | Chosen. An exactly-once predecessor has none, and the plain records of an at-least-once one are ignored. While the old group has members, its offsets move, and nothing counts |

## Results whose input is gone

**Finder:** a model reviewer, who asked why the simulation excused every start as a new application after damage to an input.

**Symptom.** The search needed a result's input record, skipped results before the start position, and exempted empty inputs. After
the loss of all other evidence, a job whose input had expired or was recreated started as new: totals restarted at 0 and old IDs
were accepted, without a halt. We had guarded against repeated results, and overlooked that lost state also makes new ones wrong.

**Decision.** Any sampled result refuses the start. Without a format, any committed transaction does, also if the inputs are empty.
The comparison with the input only makes the message more exact.

| Rejected | Why |
| --- | --- |
| Refuse only if the named offset is outside the input's range | A recreated input that has been refilled has another record there |
| Ignore results before `--start-from` | The option stays in a deployment, and `end` is after every result |

**Cost.** A new application whose output has the results of a deleted application, or of another system, needs `attest reset` or
`topics.shared.with` once. One test admitted a result of another input that no application explained. That is the state after a
refill, so the test now has the other application.

## What remains

Each case needs the loss of the changelog, the control topic, the consumer group, the state flag and the first worker's disk, or a
wrong ID whose Kafka user cannot read the right application's control topic.

| History A: a start must be refused | History B: it must run | Why nothing separates them |
| --- | --- | --- |
| The application ran, and its output was recreated, or retains only later records of others | It is new, and so is its output, or only others have written that | Every topic is byte for byte the same. Any recorded evidence is among the lost state. Refusing each input that has records would refuse almost every first start, and the override would become routine |
| A job with a `HELD` input took over from another system, and added results | It is about to take over, and the output has only the old system's transactions | Both systems write the same format, which attest cannot parse, and the start offsets are known only to the job's own code, after the start. Every healthy handover has this evidence, so a refusal would always be overridden |
| A few results lie between the samples, among many records of other producers | The output has only those producers' records | Only a read of the whole output does, which can be terabytes before the first result. Any transactional record refuses a job without a format, so this needs plain records there |

**Model review.** Agreed. The last pair is decidable, but not cheaply. On a real broker, three concurrent first starts, and a second
ID after the loss of the first one's control topic or of all its topics, were refused.

## An output that has expired

The first of those pairs used to include an output whose records have all expired. That is the likeliest case: the results, the group's offsets and the state flag of a stopped application all expire after 7 days by default. A new application seldom has such an output, so an empty partition with deleted records now refuses the start, except before a handover. `attest reset` permits it (`FirstStartAdmissionTest.outputWhoseRecordsHaveAllExpiredCausesARefusalUntilAReset`). So does a partition that retains only markers and aborted records. Generated damage found that case once its exclusion was narrowed: the marker of a lost session followed the deletion, and results repeated (`#markerAfterExpiredResultsCausesARefusal`).

## Two exemptions that were wrong

A result without its input record did not count beside another application, or under `--start-from-group`. We listed both as an
assumption, because a result names neither its application nor its input topic. A model reviewer disagreed with the first.

| Exemption | Why it was wrong | Now |
| --- | --- | --- |
| Another application writes the output | A refusal is a safe default. Few applications share an output, and they need the override once | Refused. The message names that application |
| `--start-from-group` | The evidence differs: an exactly-once predecessor has no committed result at or after its group's offsets, and each of this application's results is one | Such a result counts without its input record |

So every output is searched in the same way. The message advises `attest reset` before `topics.shared.with`, because a reset
counts only until the application starts, whereas a setting can stay in a deployment.

**Tests.** `FirstStartAdmissionTest`, `LostTopicsTest`, and the mutations `first-start-*`.
