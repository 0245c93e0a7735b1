# A stop of all workers skips the final audit

**Found by** a model tester. All workers got SIGTERM, a broker restarted, and the output expired. 4 of 12 tasks then halted on an intact log.

**Causes.**

- A stopping worker leaves the audit to a task's successor, which is stopping too and never runs it.
- An acquisition begins an empty transaction, whose marker reaches the task's output within a second. If that follows the final checkpoint, the expiry of this one offset halts the task. The simulation showed that marker. On a real broker, stops one after the other also halted 3 of 12 tasks once, with the attempt below and presumably for this reason.

**Attempt, undone.** A stopping worker audited each task that it released, also to a successor. The checkpoint was written, and the task still halted at the successor's marker. It is also unsafe: the successor's first transaction can have results below the checkpoint's high watermarks and its commit record after the checkpoint. A search for that lost commit would then begin too late.

**Fix.** Only a task's present owner may append such a checkpoint. So a stopping worker finishes each acquisition that it has begun, for at most 2 s. When a task leaves it, it commits its empty transactions, and only then audits.

That first version still halted 2 of 12 tasks on a real broker. From the code: a successor gave its claim up before it had read it back, or when the placement ended while it waited for the release. It now keeps the claim until another worker's follows. The second version halted 3 of 12: a closing worker did not wake the task for that release. The simulation showed neither. The third passed the tester's script once, with four stops.

**Tests.** `ResultAttributionTest#stopOfAllWorkersAuditsEveryResult` and `#stopUnderLoadAuditsEveryOffset`.

A last round that began while another worker was placed ends once that one's claim is read. The round of a closing worker continues: ending it too halted a task in the second test. [A check before each checkpoint](checkpoint-of-a-former-owner.md) excludes the unsafe order.

**Cost.** A stop takes up to one acquisition and one empty commit longer.

**Limit.** A successor whose acquisition takes longer than those 2 s leaves the results unaudited, as a crash does. At a load average of 30 to 60 on 8 cores, the tester's script halted 3 of 12 tasks on 7628771e, and 1 and 2 on later builds. That was not traced to this limit.

**Wrong guess.** That a test needs only two stops in quick succession. A simulated successor finishes its acquisition within milliseconds, so the test holds it back.
