<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.slicewatch</groupId>
    <artifactId>slicewatch-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>slicewatch-engine</artifactId>
  <description>Rows, steps, timers and gaps, with no I/O.</description>

  <dependencies>
    <dependency>
      <groupId>io.slicewatch</groupId>
      <artifactId>slicewatch-rules</artifactId>
    </dependency>
    <dependency>
      <groupId>com.dynatrace.hash4j</groupId>
      <artifactId>hash4j</artifactId>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-core</artifactId>
    </dependency>
    <dependency>
      <groupId>io.slicewatch</groupId>
      <artifactId>slicewatch-reference</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.slicewatch</groupId>
      <artifactId>slicewatch-testing</artifactId>
    </dependency>
  </dependencies>
</project>
