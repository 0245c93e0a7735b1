<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.attest</groupId>
    <artifactId>attest-parent</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>attest-runtime</artifactId>
  <description>The worker. An application depends on this artifact.</description>

  <dependencies>
    <dependency>
      <groupId>dev.attest</groupId>
      <artifactId>attest-api</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.attest</groupId>
      <artifactId>attest-store</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.attest</groupId>
      <artifactId>attest-kafka</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.kafka</groupId>
      <artifactId>kafka-clients</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.micrometer</groupId>
      <artifactId>micrometer-core</artifactId>
      <optional>true</optional>
    </dependency>
  </dependencies>
</project>
