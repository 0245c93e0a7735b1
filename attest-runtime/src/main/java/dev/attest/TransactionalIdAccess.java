package dev.attest;

import dev.attest.config.AttestConfig;
import dev.attest.config.ConfigurationException;
import dev.attest.control.FirstStartOptions;
import dev.attest.log.Log;
import dev.attest.log.Topics;
import dev.attest.program.Program;

/**
 * A task whose results name no input halts at each transaction in an output that it cannot attribute after an election. So a
 * worker that could attribute none of another application is refused before it joins.
 */
final class TransactionalIdAccess {
    private TransactionalIdAccess() {}

    /** Blocks for one request, unless the job needs no such access. */
    static void requireAccess(Log log, Program program, AttestConfig config, FirstStartOptions firstStart) {
        Topics topics = program.getTopics();
        if (firstStart.findExclusiveFormat(program.hasHeldInput()) == null
                && !topics.managed().containsAll(topics.outputs())
                && !config.mayHideTransactionalIds()
                && !RunningWorker.join(log.mayDescribeAllTransactionalIds())) {
            throw new ConfigurationException(
                    "The ACL Describe on all transactional IDs is missing. It tells the results of"
                            + " commits that Kafka has lost from another application's records. Grant it, or set "
                            + AttestConfig.TRANSACTIONAL_IDS_HIDDEN
                            + "=true if no other transactional producer writes to the outputs");
        }
    }
}
