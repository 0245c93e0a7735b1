package dev.attest.faults.chaos;

import dev.attest.faults.process.PreviousRelease;

/** Runs {@link RollingUpgradeIT} from 0.2.0. */
class Level2RollingUpgradeIT extends RollingUpgradeIT {
    @Override
    PreviousRelease getRelease() {
        return PreviousRelease.VERSION_0_2_0;
    }

    @Override
    String getRefusalPattern() {
        return "(feature level 4 is unknown|identity is not registered yet)";
    }
}
