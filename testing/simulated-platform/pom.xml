<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.idgraph</groupId>
    <artifactId>idgraph-parent</artifactId>
    <version>0.6.1</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>idgraph-simulated-platform</artifactId>
  <description>A seeded clock, network and disk that can fail on purpose</description>

  <dependencies>
    <dependency>
      <groupId>io.idgraph</groupId>
      <artifactId>idgraph-wire</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.idgraph</groupId>
      <artifactId>idgraph-platform</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
