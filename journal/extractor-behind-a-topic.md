# An extractor did not set the time of a topic that the job writes

**Found by** a model tester. All 3,600 records were late.

**Cause.** Such a topic is an ordered stage, whose records run at their sender's time. The extracted times were hours earlier.

**Fix.** `build()` refuses windows and joins behind that extractor, and names the form that works: extract the time in the stream that writes the topic. Treating the topic as a source does not help, because its floors would follow the first source's time whenever it is empty.

**Test.** `StreamsBuilderTest.windowsFollowAnExtractorOfAWrittenTopic`. The tester's script gives no verdict at the refusal. A copy with the named form counted 3,600 of 3,600.

**Cost.** Such a program must change before its upgrade.
