# An application's own kafka-clients

**Problem.** The log uses `NetworkClient`, the generated requests and the record classes of `kafka-clients` 4.4. They are
internal and change between releases, so an application with 3.9.1, 4.1.1 or 4.2.2 failed with a linkage error. Spring
Boot selects such a version for the whole application.

| Option | Outcome |
| --- | --- |
| Use only `KafkaProducer` and `KafkaConsumer` | Loses what [the writer](transaction-writer.md) and [the fetcher](fetcher.md) gained |
| An adapter for each version | 3.9 has no transaction version 2, and each new release would break it again |
| A child-first class loader | Needs the same list of shared types, and also code for nested jars and class data sharing |
| Relocate every class | A user's callback handler no longer implements the interface. Each plug-in type needs an adapter, and records and headers need a copy |
| **Relocate all but the types that cross the boundary** | Chosen. No adapter and no copy: the bytecode differs only in names |

`shared.classes` in `attest-kafka/pom.xml` lists what stays the application's: records, headers, exceptions and the
security plug-in types. The relocated classes thus link against types of an older version. `ClientVersionIT` resolves
every such reference in the packaged jars against each tested version, and compares which errors are retriable.

## Findings

- Relocating all strings under `org.apache.kafka` would also rename system properties, among them
  `org.apache.kafka.disallowed.login.modules`. Only the four package prefixes are relocated.
- The defaults of two OAuth settings are classes. The relocated ones do not implement the interface that the
  application's login handler expects, so the configuration passes the application's defaults explicitly.
- `AttestConfig` called a validator that 3.9.1 and 4.1.1 lack, although `ConfigDef` is public.
- Kafka's OAuth login handler could not load with the `attest` command's libraries: `kafka-clients` does not declare
  `jose4j` or `jackson-databind`.
- `\w` in the pattern matched for the plugin's relocation but not for its filter, which left unrelocated copies of shared
  classes in the jar. The pattern now has no backslash.
- `mvn test` uses the classes before relocation. A signature that exposes a relocated type to another module fails only
  in `mvn verify`.

The runtime still calls a few methods of Kafka's `Utils`, and the test kit uses `Errors`. The tested versions all have them.

## Cost

The jar grows from 0.3 to 4.7 MB. CPU time from the launch to the first answer of `/live`, on one core of a loaded
machine with the class data sharing archive, in 15 alternating runs:

| | Median, s | Range, s |
| --- | --- | --- |
| Not relocated | 0.97 | 0.90 to 1.14 |
| Relocated | 0.94 | 0.86 to 1.27 |

## The API check

No repository holds the previous release, so japicmp or Revapi would first have to build it from the history.
`PublicApiTest` compares with a list of signatures instead. Against 0.1.0 it found one removal among 272,
`AttestConfig.getMemoryBudgetBytes`. It does not report a method that is added to an interface; the compiler does for the
interfaces that users implement as lambdas.
