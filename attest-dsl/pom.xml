<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.attest</groupId>
    <artifactId>attest-parent</artifactId>
    <version>0.4.1</version>
  </parent>
  <artifactId>attest-dsl</artifactId>
  <description>Streams, tables, windows and joins, which compile to the processor API.</description>

  <dependencies>
    <dependency>
      <groupId>dev.attest</groupId>
      <artifactId>attest-api</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.attest</groupId>
      <artifactId>attest-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
