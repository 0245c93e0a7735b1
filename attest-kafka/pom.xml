<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.attest</groupId>
    <artifactId>attest-parent</artifactId>
    <version>0.4.1</version>
  </parent>
  <artifactId>attest-kafka</artifactId>
  <description>The log interface and its implementation on the Kafka protocol.</description>

  <properties>
    <!-- The classes that come from the application's kafka-clients. Each must exist in every supported version. -->
    <shared.classes>%regex[(?x)org/apache/kafka/(
        # Records
        clients/consumer/ConsumerRecord | clients/producer/ProducerRecord | clients/admin/TransactionState
      | common/(TopicPartition | record/TimestampType | header/.*)
        # Exceptions, except those added after 3.9
      | common/(Kafka | InvalidRecord | config/Config)Exception
      | common/errors/(?!ApplicationRecoverable | BootstrapResolution | ControllerIdNotRegistered | GroupDeletionFailed
          | InvalidRegularExpression | RebootstrapRequired | RefreshRetriable | ShareSessionLimitReached | Streams)[A-Za-z]+
        # Security plug-ins, and the login modules that a JAAS configuration names
      | common/(Configurable | config/types/Password)
      | common/security/(auth | plain | scram | oauthbearer)/(?![A-Za-z]*Jwt)[A-Za-z]+
    )([$].*)?([.]class)?]</shared.classes>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.attest</groupId>
      <artifactId>attest-store</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.kafka</groupId>
      <artifactId>kafka-clients</artifactId>
    </dependency>
    <dependency>
      <groupId>at.yawk.lz4</groupId>
      <artifactId>lz4-java</artifactId>
    </dependency>
    <dependency>
      <groupId>com.github.luben</groupId>
      <artifactId>zstd-jni</artifactId>
    </dependency>
    <dependency>
      <groupId>io.airlift</groupId>
      <artifactId>aircompressor</artifactId>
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
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <!-- Otherwise a second build relocates the first one's result. -->
          <forceCreation>true</forceCreation>
        </configuration>
      </plugin>
      <!-- Bundles a private copy of the other classes of kafka-clients (journal/client-versions.md). -->
      <plugin>
        <artifactId>maven-shade-plugin</artifactId>
        <version>3.6.2</version>
        <executions>
          <execution>
            <goals>
              <goal>shade</goal>
            </goals>
          </execution>
        </executions>
        <configuration>
          <createDependencyReducedPom>false</createDependencyReducedPom>
          <minimizeJar>true</minimizeJar>
          <artifactSet>
            <includes>
              <include>org.apache.kafka:kafka-clients</include>
            </includes>
          </artifactSet>
          <filters>
            <filter>
              <artifact>org.apache.kafka:kafka-clients</artifact>
              <excludes>
                <exclude>${shared.classes}</exclude>
                <exclude>module-info.class</exclude>
                <exclude>META-INF/**</exclude>
                <exclude>common/**</exclude>
                <exclude>kafka/**</exclude>
                <exclude>org/apache/kafka/shaded/**</exclude>
              </excludes>
            </filter>
          </filters>
          <relocations>
            <relocation>
              <!-- Under this prefix, an application's log level for org.apache.kafka still applies. -->
              <pattern>org.apache.kafka</pattern>
              <shadedPattern>org.apache.kafka.attest</shadedPattern>
              <!-- Strings with other prefixes are the names of system properties. -->
              <includes>
                <include>org.apache.kafka.clients.**</include>
                <include>org.apache.kafka.common.**</include>
                <include>org.apache.kafka.server.**</include>
                <include>org.apache.kafka.shaded.**</include>
              </includes>
              <excludes>
                <exclude>${shared.classes}</exclude>
              </excludes>
            </relocation>
          </relocations>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
