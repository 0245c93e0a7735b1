# 2,048 tasks on two workers overflowed the stack, and a small heap

**Found by** a rerun of [an earlier death from a full heap](large-state.md): two workers with 400 MB each, 2,048 tasks, and a backlog of 3 million payments.

**The stack.** One worker ended with a `StackOverflowError` in `ProducerWriter`. Each acquired task queued a call that prepares its first commit. The first call served all tasks, so the others completed at once, and each started the next one recursively. In a smaller reproduction the error was swallowed by a future, and the next commit never returned.

**Fix.** At most one such call is queued. The writer's other calls occur once for each commit or timer. `LogContract#commitsOfThousandsOfTasksCanBeExpectedAtOnce` times out without it. It costs nothing.

**The heap is open.** With 400 MB, the first run also had an `OutOfMemoryError`. In a run with the fix, the workers fenced each other 29 times in ten minutes, on a busy machine. With the default of 1,200 MB, every result was right after 274 s, including the kill of one worker. A refusal needs an estimate of a task's memory outside the stores' budget, and none was attempted. `ManyTasksIT` has the default heap, and 200 MB as the known bug.

**Wrong guess.** That the lower default budget of the stores had ended this failure.
