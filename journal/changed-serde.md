# A changed Serde misread the stored bytes

The manual admitted it: a store's Serde could change without a migration, so a count of 1 was read as the double 4.9E-324.

**Fix.** The [format](definition-semantics.md) of a store has the class of its serializer, or else of its deserializer or Serde, whichever first has a stable name. A migration is compared too, with the Serde that would read the former bytes. `StoreFormatTest` shows both.

**Cost.** A version that renames a Serde's class needs `acceptStoreFormat`.

**Open.** Two lambdas, or two configurations of one class, are equal (`JobChangeLimitsTest`). Reading a sample of entries with the new Serde would not prove more: the double above decodes without an error.
