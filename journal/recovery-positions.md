# Input positions in a recovery

**Problem.** `move-input` skipped 300 retained payments after the input had lost its end and grown again. On a mirrored cluster, `repin`, `reseed` and `resume` left 200 of 15,000 results missing. Both treated an offset as a plain number, although it has a meaning only within one topic ID and one history of leader epochs.

## Offsets of another topic

| Option | Outcome |
| --- | --- |
| Move to the start at once, as `repin` did | On a mirror it repeats results. It also makes every old disk look ahead of the log, so `reseed` brought the old offset back |
| Topic IDs in commits alone | Used from format version 2, and workers check them. Version 1 has no field |
| **Mark the offset with a high bit** | Chosen. Every release halts on it as out of range, marking twice changes nothing, and disks stay comparable. `resume` resolves the mark, or refuses if the topic can hold processed records |

A version 1 disk names only its changelog's ID, and `repin` deletes the identity record that linked it to the inputs. The halt's reason now carries the former IDs, since it is the one free field that version 1 reads. Without them no position is trusted.

## Other findings of a review

- One unreadable record made the log count as empty, so any disk could overwrite it. Text from another producer was taken for a newer format, which publishes no halt.
- A disk caught up only if the log still had its own commit. Descendants are now followed by hash.
- With no commit left, nothing showed that a disk was behind. The consumer group's offsets are a lower bound, good enough to refuse.
- `set-aside` moved the last copy of a truncated changelog.
- The truncation of a managed input kept offsets from before a move backwards.
- Retention took a higher sequence number for a descendant. A test confirmed that it deleted the only copy of lost commits. If the log start has passed the copy, the hashes are gone and only the sequence numbers remain.

## In the simulation

The actions block, so their wait is injected and runs the simulation's events. The model ignores the positions that the operator commits: it keeps its own first unprocessed offset, so a skip or a repeat shows as a wrong result.

The first 78 runs had 16 failures. Six were the foreign text. The others had one cause that the review had missed: a command read below the last stable offset, and so overlooked the previous command's commit, whose marker was late or whose process had crashed. `resume` then cleared a halt without resolving the position. A command now reads its commit back, and fences any remaining claim before it plans.

A later seed moved an input position backwards after a reseed, and the first guess blamed the checker. The product was wrong: a lost tail ended inside a commit of several parts, and the reader skipped the record that failed, which began the next commit. A disk without that commit then counted as the newest, so its input was processed again. With such tails forced, 9 of 60 seeds fail if the reader resumes after that record, and none if it resumes at it.

Seed 21300337 lost a commit in a reseed. The changelog had lost its tail, and the running owner wrote commit 194 at a lower offset than its parent, which the disks had. The commit's schema was in the lost tail, so `move-input`, run out of order, could not decode it and appended a commit with sequence number 184. `reseed` searched below the disk's offset only if the log's last sequence number exceeded the disk's, so it missed commit 194 and deleted it. It now always searches from the log start, at the cost of reading the task's retained changelog twice.

A reseed from an older disk that lacks that schema also skipped the commit as unreadable, and deleted it. Only the consumer group's offsets could prevent this, and they lag. Now `reseed` skips such a disk unless it has `--repeat-results`, and `move-input` refuses a log that ends in a commit without its schema. The reader records that commit's offset, because it throws no exception if the schema's offset is outside the log. The search also resumes at that offset: it used to resume at the commit's last part, from which even a disk with the schema cannot decode it.

Open: `repin` and `resume` append a commit after a recreated input without this check, which matters only if the changelog has lost its tail as well.
