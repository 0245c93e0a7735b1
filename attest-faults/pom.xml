<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.attest</groupId>
    <artifactId>attest-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>attest-faults</artifactId>
  <description>The seeded simulation and the fault tests on real processes.</description>

  <dependencies>
    <dependency>
      <groupId>dev.attest</groupId>
      <artifactId>attest-testkit</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.attest</groupId>
      <artifactId>attest-payments</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.attest</groupId>
      <artifactId>attest-harness</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <version>2.0.20</version>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>dev.attest</groupId>
      <artifactId>attest-cli</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.awaitility</groupId>
      <artifactId>awaitility</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
      <scope>test</scope>
    </dependency>
    <!-- Orders the build only: brokers run on their own class path. -->
    <dependency>
      <groupId>dev.attest</groupId>
      <artifactId>attest-broker-latest</artifactId>
      <version>${project.version}</version>
      <type>pom</type>
      <scope>test</scope>
      <exclusions>
        <exclusion>
          <groupId>*</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- A failing seed is replayed with its log; hundreds of passing ones need none. -->
          <argLine>-Xmx3g -XX:+UseParallelGC -Dorg.slf4j.simpleLogger.defaultLogLevel=off</argLine>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-failsafe-plugin</artifactId>
        <configuration>
          <!-- Each fork runs its own brokers and workers: one fork for every 5 cores, and at least one. -->
          <forkCount>0.2C</forkCount>
          <argLine>-Xmx1g</argLine>
          <redirectTestOutputToFile>true</redirectTestOutputToFile>
          <forkedProcessTimeoutInSeconds>3600</forkedProcessTimeoutInSeconds>
        </configuration>
        <executions>
          <execution>
            <goals>
              <goal>integration-test</goal>
              <goal>verify</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
