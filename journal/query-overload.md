# Concurrent queries stopped all processing

**Found by** an independent tester. With 1,000 concurrent queries almost none succeeded, and processing had not resumed 100 s later. Eight answers of 900 KB from one owner always failed.

**Cause.** The reads of a timed-out request stayed queued, each retry added more, and one step ran them all. A worker's first queries read all tasks in one request, which never completed, so the locator never learned. One message held all of an owner's answers.

**Fix.** The end of a request cancels its reads. A task starts reads for 5 ms per step. An owner answers for at most 16 tasks and one message, and the router requests the rest.

**Cost.** A query of all tasks takes one round trip per 16 tasks of an owner.

**Tests.** `ReadOverloadTest`, `QueryRequestTest`.
