<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.idgraph</groupId>
    <artifactId>idgraph-parent</artifactId>
    <version>0.6.1</version>
  </parent>
  <artifactId>idgraph-graph</artifactId>
  <description>Identifiers, rules and packed tables. No I/O, thread or clock</description>

  <dependencies>
    <dependency>
      <groupId>io.idgraph</groupId>
      <artifactId>idgraph-wire</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.dynatrace.hash4j</groupId>
      <artifactId>hash4j</artifactId>
    </dependency>
    <dependency>
      <groupId>it.unimi.dsi</groupId>
      <artifactId>fastutil-core</artifactId>
    </dependency>
    <dependency>
      <groupId>com.googlecode.libphonenumber</groupId>
      <artifactId>libphonenumber</artifactId>
    </dependency>
    <dependency>
      <groupId>io.idgraph</groupId>
      <artifactId>idgraph-testkit</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
