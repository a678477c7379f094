<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.slicewatch</groupId>
    <artifactId>slicewatch-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>slicewatch-cluster</artifactId>
  <description>The actors: log, lane, shard, verdicts and controller.</description>

  <dependencies>
    <dependency>
      <groupId>io.slicewatch</groupId>
      <artifactId>slicewatch-engine</artifactId>
    </dependency>
    <dependency>
      <groupId>io.microraft</groupId>
      <artifactId>microraft</artifactId>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>tools.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-cbor</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <dependency>
      <groupId>io.slicewatch</groupId>
      <artifactId>slicewatch-testing</artifactId>
    </dependency>
  </dependencies>
</project>
