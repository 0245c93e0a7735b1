package dev.attest.program;

import java.util.List;

/**
 * A store that a stage is declared to use.
 *
 * @param store the name in the definition
 * @param sources the inputs other than stages that are declared to write {@code stage}
 */
public record StagedStore(String store, String stage, List<String> sources) {}
