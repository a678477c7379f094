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
  <artifactId>slicewatch-wire</artifactId>
  <description>The emitter's protocol and the encoding of field values.</description>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
  </properties>
</project>
