<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.idgraph</groupId>
    <artifactId>idgraph-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>idgraph-connectors</artifactId>
  <description>File import and the Kafka source</description>

  <dependencies>
    <dependency>
      <groupId>io.idgraph</groupId>
      <artifactId>idgraph-client</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
