# An HTTP 400 named an exception object

Found by an independent model tester. The response to a badly encoded key read `CharacterCodingException@...`.

**Cause.** The server returned the message of Jetty's decoder.

**Fix.** Each decoding error gives `the query is not percent-encoded UTF-8`.

**Test.** `HttpEndpointsTest.parameterThatIsNotUtf8IsRefused`.
