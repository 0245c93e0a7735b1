# A candidate reset halted every task after a rollback

**Found by** an independent tester, who restarted a broker before the first payment and then rolled back to c50d6b82.

**Cause.** The reset was a new enum value in control type 33, which that build decodes and refuses.

**Fix.** A reset has the optional type 37, which that build skips. Test: `ControlCodecTest.candidateResetHasItsOwnOptionalType`.
