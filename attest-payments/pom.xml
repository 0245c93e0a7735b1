<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.attest</groupId>
    <artifactId>attest-parent</artifactId>
    <version>0.4.1</version>
  </parent>
  <artifactId>attest-payments</artifactId>
  <description>Payment deduplication and per-merchant totals, on the public API alone.</description>

  <dependencies>
    <dependency>
      <groupId>dev.attest</groupId>
      <artifactId>attest-runtime</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-core</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.attest</groupId>
      <artifactId>attest-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
