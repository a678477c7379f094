<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.slicewatch</groupId>
  <artifactId>slicewatch</artifactId>
  <version>0.5.0</version>
  <description>
    Puts the release folder in a container image, with no daemon. It stands apart from the other
    modules, whose jars Jib would add a second time. See docs/kubernetes.md.
  </description>

  <properties>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <!-- It needs bash, GNU env and Java 25. -->
    <base>eclipse-temurin:25-jre</base>
    <release>${project.basedir}/../../cli/target/slicewatch/slicewatch</release>
  </properties>

  <build>
    <!-- Jib insists on a folder of classes. -->
    <outputDirectory>${release}/conf</outputDirectory>
    <plugins>
      <plugin>
        <groupId>com.google.cloud.tools</groupId>
        <artifactId>jib-maven-plugin</artifactId>
        <version>3.5.2</version>
        <configuration>
          <from>
            <image>${base}</image>
          </from>
          <container>
            <entrypoint>/opt/slicewatch/bin/slicewatch</entrypoint>
            <user>7400:7400</user>
            <ports>
              <port>7400</port>
            </ports>
          </container>
          <extraDirectories>
            <paths>
              <path>
                <from>${release}</from>
                <into>/opt/slicewatch</into>
                <includes>bin/**,conf/**,lib/**,LICENSE</includes>
              </path>
            </paths>
            <permissions>
              <permission>
                <file>/opt/slicewatch/bin/*</file>
                <mode>755</mode>
              </permission>
            </permissions>
          </extraDirectories>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
