<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.stagecast</groupId>
    <artifactId>relay</artifactId>
    <version>0.6.0-SNAPSHOT</version>
  </parent>
  <artifactId>relay-cli</artifactId>
  <description>The stagecast command</description>

  <dependencies>
    <dependency>
      <groupId>com.stagecast</groupId>
      <artifactId>relay-server</artifactId>
    </dependency>
    <dependency>
      <groupId>com.stagecast</groupId>
      <artifactId>relay-player</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
    </dependency>
    <dependency>
      <groupId>com.stagecast</groupId>
      <artifactId>relay-test-support</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.8.1</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <excludeGroupIds>org.bouncycastle</excludeGroupIds>
              <outputDirectory>${project.build.directory}/lib</outputDirectory>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <!-- The JVM checks a signed jar's 1.7 MB of digests at every start, and keeps its classes out of start caches. -->
        <artifactId>maven-antrun-plugin</artifactId>
        <version>3.1.0</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <target>
                <property name="unsigned" value="${project.build.directory}/bouncycastle-${bouncycastle.version}.jar"/>
                <property name="left.out" value="META-INF/*.SF,META-INF/*.RSA,META-INF/*.DSA,**/*.MF,**/module-info.class"/>
                <jar destfile="${unsigned}" duplicate="preserve" level="1">
                  <manifest>
                    <attribute name="Multi-Release" value="true"/>
                  </manifest>
                  <zipfileset src="${org.bouncycastle:bcprov-jdk18on:jar}" excludes="${left.out}"/>
                  <zipfileset src="${org.bouncycastle:bcutil-jdk18on:jar}" excludes="${left.out}"/>
                  <zipfileset src="${org.bouncycastle:bcpkix-jdk18on:jar}" excludes="${left.out}"/>
                </jar>
                <copy file="${unsigned}" todir="${project.build.directory}/lib"/>
              </target>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
