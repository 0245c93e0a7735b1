package dev.attest.execution;

import dev.attest.program.EventTimeState;
import java.util.List;

/** A caller whose calls are those of an input's processor. */
abstract class InputCaller extends Caller {
    private final InputRunner<?, ?> runner;
    private final MergeGroup gates;

    InputCaller(InputRunner<?, ?> runner, int index, List<InputRunner<?, ?>> inputs, NodeClock clock) {
        super(EventTimeState.nameTopic(runner.getTopic()), index, clock);
        this.runner = runner;
        gates = new MergeGroup(List.of(runner), inputs);
    }

    /** Follows the call of the head. */
    abstract void completeCall();

    /** Makes the head the first record of the runner's queue, and returns whether no priority input or replay precedes it. */
    boolean admitHead() {
        return gates.selectInput() != null;
    }

    final boolean isReplayActive() {
        return gates.isReplayActive();
    }

    final InputRunner<?, ?> getRunner() {
        return runner;
    }

    final String getTopic() {
        return runner.getTopic();
    }
}
