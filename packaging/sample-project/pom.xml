<?xml version="1.0" encoding="UTF-8"?>
<!-- A starting point for your own job. Run "mvn install -DskipTests" in the attest checkout first. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>org.example</groupId>
  <artifactId>unique-orders</artifactId>
  <version>1.0</version>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <attest.version>0.4.1</attest.version>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.attest</groupId>
      <artifactId>attest-runtime</artifactId>
      <version>${attest.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.attest</groupId>
      <artifactId>attest-testkit</artifactId>
      <version>${attest.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter</artifactId>
      <version>6.1.3</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <version>3.16.0</version>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <version>3.6.1</version>
        <configuration>
          <failIfNoTests>true</failIfNoTests>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
