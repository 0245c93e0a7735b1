package dev.attest.recovery;

/**
 * What the operator has stated about the results. Without it, an action refuses unless each retained input keeps one right result.
 *
 * @param mayRepeat {@code --repeat-results}: an input can get a second result, or the state can lack an input that has one
 * @param maySkip {@code --skip-results}: a retained input can stay without a result
 * @param isMatchConfirmed {@code --results-match}: where the action cannot tell, the results end at the task's position
 */
public record ResultPolicy(boolean mayRepeat, boolean maySkip, boolean isMatchConfirmed) {
    public static final ResultPolicy EXACT = new ResultPolicy(false, false, false);
}
