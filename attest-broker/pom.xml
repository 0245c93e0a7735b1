<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.attest</groupId>
    <artifactId>attest-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>attest-broker</artifactId>
  <description>The class path of the brokers that the local cluster starts.</description>
</project>
