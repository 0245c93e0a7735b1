/** A way to own and commit the tasks of a {@link CommitLog}. After any exception the instance must not be used. */
interface Owner {
    /** Fences earlier owners and recovers the last commits. */
    void acquireTasks() throws Exception;

    /** Processes and commits the events before endIndex, and sends their outputs. */
    void commitEvents(int endIndex) throws Exception;
}
