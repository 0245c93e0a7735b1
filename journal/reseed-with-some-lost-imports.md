# A reseed with some of the lost imports ended the refusal

**Found by** a review of the code, and confirmed in the simulation. `set-aside` kept a disk with two lost imports. After a reseed from a disk with only the first, `resume` cleared the halt.

**Cause.** Any reseed of a lost position removed the note `import only on a disk`.

**Fix.** The note has each kept disk's offset and leader epoch. Only a state that covers them all removes it.

**Test.** `LostImportRecoveryTest#reseedWithSomeOfTheImportsKeepsTheRefusal`.
