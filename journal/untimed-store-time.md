# Another input expired the entries of an untimed input

Found by an independent model tester: with another input 2 h ahead, a query missed a live entry and a set accepted a pair twice.

**Causes.** A read advanced the store's own time to the reader's, and a query read as of stream time. Until its first untimed write, a set's expiry floor followed stream time, so that write landed below the floor, where no lookup finds it. A failed record advanced the store's time too.

**Fix.** Only a successful write advances it. A call reads as of its own time, and a query as of the store's. An empty set's floor stays, and a pair is never stored below the floor. Raising the pair to the floor alone would have made its lifetime depend on commit timing.

**Test.** `StoreTimeTest`.
