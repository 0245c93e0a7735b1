# The first working version

The tag `first-working` is commit dbd0ed9d65e345ac2d34d0b9a5e4f3cd245e1d4f. It is the first on which `./attest demo` ran from start to finish: 3 brokers, 3 workers, 12 partitions, 2,500 payments/s, one SIGKILL. That single run, on a busy 32-core machine with cold JVMs, gave 33,906 correct results, a p99 of 373 ms and a stall of 1,605 ms. Later versions are measured against this commit.
