<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.idgraph</groupId>
    <artifactId>idgraph-parent</artifactId>
    <version>0.6.1</version>
  </parent>
  <artifactId>idgraph-wire</artifactId>
  <description>Byte-level encoding shared by every stored and sent format</description>
</project>
