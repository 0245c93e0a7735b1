package dev.attest.task;

import dev.attest.protocol.Follower;
import dev.attest.protocol.Verifier;

/**
 * The state of a copy. Each phase holds only what is valid in it, so leaving {@link Running} destroys the permission to
 * run. Nothing on disk depends on the phase.
 */
sealed interface Phase {
    PhaseName getName();

    default boolean holdsClaim() {
        return this instanceof Acquiring || this instanceof Running || this instanceof Suspended;
    }

    /** Returns whether {@code next} may follow this phase. */
    default boolean permitsTransition(Phase next) {
        PhaseName to = next.getName();
        return switch (getName()) {
            case CLOSED -> to == PhaseName.RESTORING || to == PhaseName.HALTED;
            case RESTORING, STANDBY -> to != PhaseName.RUNNING && to != PhaseName.SUSPENDED;
            case ACQUIRING -> to == PhaseName.RUNNING || to == PhaseName.SUSPENDED;
            case RUNNING -> to == PhaseName.SUSPENDED;
            case SUSPENDED -> to == PhaseName.CLOSED || to == PhaseName.HALTED;
            case HALTED -> to == PhaseName.CLOSED;
        };
    }

    /** A phase that reads the changelog without a claim. */
    sealed interface Following extends Phase {
        Follower follower();
    }

    record Restoring(Follower follower) implements Following {
        @Override
        public PhaseName getName() {
            return PhaseName.RESTORING;
        }
    }

    record Standby(Follower follower, boolean isWarmUpPending) implements Following {
        @Override
        public PhaseName getName() {
            return PhaseName.STANDBY;
        }
    }

    record Acquiring(Verifier verifier, InputPrefetch input) implements Phase {
        @Override
        public PhaseName getName() {
            return PhaseName.ACQUIRING;
        }
    }

    record Running(ActiveTask task) implements Phase {
        @Override
        public PhaseName getName() {
            return PhaseName.RUNNING;
        }
    }

    record Suspended(Suspension suspension) implements Phase {
        @Override
        public PhaseName getName() {
            return PhaseName.SUSPENDED;
        }
    }

    record Halted(Halt halt) implements Phase {
        @Override
        public PhaseName getName() {
            return PhaseName.HALTED;
        }
    }

    record Closed(Retention retention) implements Phase {
        @Override
        public PhaseName getName() {
            return PhaseName.CLOSED;
        }
    }
}
