# A generator for an application's whole life

Most bugs of restore, failover and erasure in 0.4.0 needed two features that no test combined. `simulate --life` [draws such combinations](../attest-faults/README.md#an-applications-life).
