# Copying state from a peer

**Problem.** A [rebuild through Kafka](rebuild.md) reaches about 2 million IDs/s on one core, and its formats allow 12
million at best. The target for a new copy is 10 million, from the start of the process. Runs are immutable, so a peer can
send them as they are. The [manual](../attest-runtime/design/state-transfer.md) describes the result.

## Two designs

The first passed its simulated tests and was then largely replaced.

| Question | First | Now | Why |
| --- | --- | --- | --- |
| Where the files go | Into a wiped directory | Beside the copy's own; one rename of the manifest replaces the state | The wipe needed an exception in `IntactDiskIsNotRebuilt`, lost the rebuild at each failed attempt, and could neither resume nor serve a copy that is behind |
| What proves the files | SHA-256 of each chunk on both sides, then the audit | The audit alone | A wrong filter has a right hash, so every entry is checked against the commit's digests anyway. Without hashes, files of an earlier attempt or of the copy itself need no transfer |
| The anchor | An attribute of the owner's next commit, after the last chunk | A record outside any transaction, at the pin | It leaves the commit path alone, a standby can write it, and a transfer survives a handover |
| Waiting for an offer | Rebuild meanwhile | An empty copy waits up to 2 s | The rebuild would share one core with the first TLS handshake, and be discarded |
| Transfer or replay | By the share of missing offsets | By bytes, extrapolated from 1 s of replay | An import has few, large commits, so half a minute of small ones would have counted as a third of the state |

**Why there is an anchor at all.** The state digest does not cover the sweep state or the marks that locate the rebuild
start, and wrong ones would truncate records that are needed. The anchor shows that a process that may write the changelog
states them. It cannot show that they are right; a promoted standby commits the same fields unchecked. Resetting the marks
to the logged rebuild start would need no trust, but stops truncation for a whole window after every transfer.

## Roofline

All figures are from a shared machine at a load average of 20 to 190 on 32 virtual cores, where the same loop varied by a
factor of 1.5. An ID has 23.4 bytes, and the target allows 100 ns.

| Part, on the target | ns per ID, first profile | Later | Floor |
| --- | --- | --- | --- |
| Audit | 65 | 27 alone | about 10: one XXH3, one digest term, eight filter bits |
| TLS and the socket | 53 | 32 alone | about 15: GHASH takes 7, AES 2, the rest is copies |
| Writing and syncing | 12 | 12 | a local `cp` and `sync` takes 21 of wall time |
| Loading filters | 4 | 4 | |
| Start, compilers, warm-up of the first standby | 10 s in all | 7 s in all | |

| Change | Gain by itself |
| --- | --- |
| One audit pass with one filter block in memory, instead of three passes | not measured alone |
| A bucket's position computed from its index. Stamps are in random order, so the binary search mispredicted | audit 55 to 35 ns |
| The filter line kept as words, and the digest term computed once | audit 36 to 27 ns |
| Early compilation of the three callers of the cipher's intrinsics, instead of the whole provider | first 200 MB: 2.9 to 1.3 CPU seconds |
| 2 connections instead of 8 | first 200 MB: 1.3 to 0.9 CPU seconds |
| No handover to a worker that receives files; chunks of 480 instead of 256 KiB | measured only together with others |
| *Rejected:* decoding a block into arrays, with one tight loop for each check | under 5% |
| *Rejected:* a buffer below TLS, to save two system calls per record | none |
| *Not built:* 16-byte encryptions until the intrinsic is in use | first 200 MB: 2.7 to 1.3 CPU seconds with default JVM options; little with the launcher's |

**Intrinsics.** AES and GHASH use the processor's instructions only in callers that C2 has compiled: 8 KiB take 130 µs
before and 4 µs after. With default options that needs about 11,000 calls, which are 180 MB of TLS records.

## Results

`attest bench copy` at 2,500 events/s, with 100,000 merchants unless noted. Seconds from the start of the process.

| IDs | Transfer | Changelog only | 0.1.0 | Kafka Streams | Local `cp` |
| --- | --- | --- | --- | --- | --- |
| 5 million | 7.1, 7.5 | 13.5, 17.3 | 7.5, 7.7 | 34, 34 | 0.3 |
| 100 million, first version of this design | 23, 36, 39 | | | | |
| 100 million | 18.9, 18.9, 19.4 | | | | 2.1 |
| 30 million, of 5 million uniform merchants | 20.5 | | 41.0 | | 1.8 |

| p99 meanwhile, as a multiple | Each run |
| --- | --- |
| Source; 100 million IDs | 1.02, 1.02, 1.09 |
| Source; 5 million IDs | 1.09, 1.30 |
| Source; 5 million merchants | 4.64 |
| Source and target run tasks | 0.78, 0.90, 1.29, 2.31; with a `Thread.yield` per 256 KiB of the audit (rejected) 0.80, 1.00, 1.61 |

The baseline varied from 110 to 200 ms with the machine's load, so these ratios are rough.

**On 40 one-core workers with 5 GB each,** a destroyed disk of 5.8 GB was back in 125 to 165 s. But workers that took over
tasks and received copies at once let input wait for up to 85 s, and sources for 1 s: the kernel divides a core evenly
among threads, and a transfer has five. A copy that lacked disk space also fell back to a rebuild that needed as much. So
new copies now yield to late tasks, and wait for space. A complete pause was rejected, because a stopping owner would time
out during a long backlog. All figures here precede that change.

## The warm-up after the copies

In the results above, a copy stayed `RESTORING` until the [warm-up](handover.md) had ended. CPU time per thread, sampled
each second, showed two costs. The dry runs and their compilation shared the core with the transfers. And the coordinator
places only 512 MiB of restoring copies on a worker, so in one run no byte arrived for 4 s while complete copies waited.

A copy now reports `STANDBY` at once, with a heartbeat tag that delays only planned handovers, and the warm-up follows.

| 40.5 million IDs, 0.96 GB; medians of 5 | Before | After |
| --- | --- | --- |
| Until all copies have caught up, s | 12.1 (11.3 to 13.3) | 10.2 (8.8 to 11.0) |
| CPU time of the new worker, s | 11.9 (11.0 to 12.7) | 10.0 (8.5 to 10.2) |

Both builds ran at the same time on separate cores, at a load average of about 50. An earlier pair of series, one after
the other at 100 to 180, gave 18.9 and 9.6 s; most of that difference was the machine. The warm-up's work is moved, not
removed: a task is protected sooner, but the worker still warms up before it gets one.

| Option | Why not, or why |
| --- | --- |
| Defer the warm-up until no copy restores | One long rebuild, or a copy that waits for disk space, would block all handovers. Only transfers defer it without a limit, since they block optional handovers anyway |
| A stopping owner ignores the warm-up | A rolling restart that follows `attest status` would move tasks to an interpreted processing path. The owner waits, unless transfers defer the warm-up |
| `STANDBY` in heartbeats of version 1 too | They have no tag, so the coordinator would move tasks at once. They keep `RESTORING` |

**The target is still missed on this machine:** 4.0 million IDs/s with 40.5 million IDs. The core is busy for over 90% of
the time, so no wait is left to remove. A profile of the first 10 s, with no part that a small change would remove:

| Part | Share of CPU time |
| --- | --- |
| C1 and C2 | 24% |
| TLS and the socket | 19%, of which 2 points allocate the arrays of responses. Reusing them is untried |
| Audit | 19% |
| Control loop and Kafka clients | 10% |
| Start and provisioning | 9% |
| Task thread | 8% |
| Writing and syncing | 6% |
| Other background jobs, such as filters and merges | 3% |

## Found by the tests

1,000 seeds with 31,470 crashes passed, in which 1,091 transfers were published and 621 failed.

- When a source died, each queued task waited for a timeout of its own, two at a time. One timeout now fails them all.
- A source's rate limit had no effect on checkpoints of one window of chunks, because the next stream did not inherit the pause.
- A transfer that outlasted the truncation delay was wiped and repeated for ever. It now watches the log start, and a restore publishes one at most.
- A new owner kept the files of its failed transfer.
- The test of a stopping owner passed without the rule that it tests: of 12 tasks, one always finished in time.

## Wrong guesses

- That TLS is the largest part. The audit was, and the compilers took as much as TLS.
- That lower thresholds for the cipher's whole package help. C2 then also compiles the Java code that the intrinsics replace.
- That the settings could be in the transfer's package. That made a package cycle through the configuration.
