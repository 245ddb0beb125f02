<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>com.example</groupId>
  <artifactId>hello</artifactId>
  <version>1</version>

  <properties>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <maven.compiler.source>17</maven.compiler.source>
    <maven.compiler.target>17</maven.compiler.target>
    <exec.mainClass>Hello</exec.mainClass>
  </properties>

  <repositories>
    <!-- In a release archive. In a checkout, `mvn -pl sdk -am install` does the same job. -->
    <repository>
      <id>stagecast-release</id>
      <url>${project.baseUri}../../maven</url>
    </repository>
  </repositories>

  <dependencies>
    <dependency>
      <groupId>com.stagecast</groupId>
      <artifactId>relay-sdk</artifactId>
      <version>0.6.0-SNAPSHOT</version>
    </dependency>
  </dependencies>
</project>
