<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.idgraph</groupId>
    <artifactId>idgraph-parent</artifactId>
    <version>0.6.1</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>idgraph-system-tests</artifactId>
  <description>Tests of the whole product: real processes, a real Kafka broker, and the rules of the architecture</description>

  <dependencies>
    <dependency>
      <groupId>io.idgraph</groupId>
      <artifactId>idgraph-checks</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <version>1.5.1</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.apache.kafka</groupId>
      <artifactId>kafka_2.13</artifactId>
      <version>${kafka.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.segment.analytics.java</groupId>
      <artifactId>analytics</artifactId>
      <version>3.5.4</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.rudderstack.sdk.java.analytics</groupId>
      <artifactId>analytics</artifactId>
      <version>3.1.2</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
