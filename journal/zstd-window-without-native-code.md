# zstd input of level 20 to 22 halted a task without a temporary directory

A model tester combined an unwritable `java.io.tmpdir` with an input of level 22. A batch of 200 payments halted its task with "Window size too large".

**Cause.** Without the native library, a Java decoder reads zstd. It refuses a declared window above 8 MiB, and a streaming compressor declares up to 128 MiB at these levels before it knows the content's size.

**Fix.** `BatchStream` lowers the declaration in a copy of the frame's header. A reference never reaches further back than the content, so that is exact up to 8 MiB. Beyond, the decoder fails on a reference outside its buffer, and the halt names `java.io.tmpdir` as the remedy. A larger window on the heap was rejected, because any producer could then make each task allocate 128 MiB.

**Test.** `RestrictedProcessTest#zstdLevelWithALargeWindowNeedsNoTemporaryDirectory`.
