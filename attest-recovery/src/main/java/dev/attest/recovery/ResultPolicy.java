package dev.attest.recovery;

/**
 * What the operator has stated about the results. Without it, an action refuses unless each retained input keeps one right result.
 *
 * @param mayRepeat {@code --repeat-results}: an input can get a second result, or the state can lack an input that has one
 * @param maySkip {@code --skip-results}: a retained input can stay without a result
 * @param isMatchConfirmed {@code --results-match}: where the action cannot tell, the results end at the task's position
 * @param mayExpireLate {@code --late-expiry}: a replayed ID can stay in the window for longer than the lost commits had it
 */
public record ResultPolicy(boolean mayRepeat, boolean maySkip, boolean isMatchConfirmed, boolean mayExpireLate) {
    public static final ResultPolicy EXACT = new ResultPolicy(false, false, false);

    public ResultPolicy(boolean mayRepeat, boolean maySkip, boolean isMatchConfirmed) {
        this(mayRepeat, maySkip, isMatchConfirmed, /* mayExpireLate= */ false);
    }

    /** Returns whether the operator accepts a position that the action cannot compare with the results. */
    boolean hasPositionStatement() {
        return mayRepeat || maySkip || isMatchConfirmed;
    }
}
