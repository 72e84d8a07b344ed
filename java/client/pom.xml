<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>tidewater</groupId>
    <artifactId>tidewater-parent</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>tidewater-client</artifactId>
  <description>Sessions, locks, elections, registration and views for Tidewater</description>

  <properties>
    <grpc.version>1.76.0</grpc.version>
    <!-- The version that gRPC depends on. -->
    <protobuf.version>3.25.8</protobuf.version>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.grpc</groupId>
      <artifactId>grpc-netty-shaded</artifactId>
      <version>${grpc.version}</version>
    </dependency>
    <dependency>
      <groupId>io.grpc</groupId>
      <artifactId>grpc-protobuf</artifactId>
      <version>${grpc.version}</version>
    </dependency>
  </dependencies>

  <build>
    <extensions>
      <extension>
        <groupId>kr.motd.maven</groupId>
        <artifactId>os-maven-plugin</artifactId>
        <version>1.7.1</version>
      </extension>
    </extensions>
    <plugins>
      <!-- Copies the server's own messages, and gives them a Java package. -->
      <plugin>
        <artifactId>maven-antrun-plugin</artifactId>
        <version>3.1.0</version>
        <executions>
          <execution>
            <phase>initialize</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <target>
                <copy todir="${project.build.directory}/proto">
                  <fileset dir="${project.basedir}/../../crates/wire/proto"
                      includes="access.proto auth.proto cluster.proto header.proto kv.proto lease.proto maintenance.proto mvcc.proto sharing.proto watch.proto"/>
                  <filterchain>
                    <replaceregex pattern="^(package .*)"
                        replace="\1 option java_package = 'tidewater.wire'; option java_multiple_files = true;"/>
                  </filterchain>
                </copy>
              </target>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <groupId>org.xolstice.maven.plugins</groupId>
        <artifactId>protobuf-maven-plugin</artifactId>
        <version>0.6.1</version>
        <executions>
          <execution>
            <goals>
              <goal>compile</goal>
            </goals>
            <configuration>
              <protocArtifact>com.google.protobuf:protoc:${protobuf.version}:exe:${os.detected.classifier}</protocArtifact>
              <protoSourceRoot>${project.build.directory}/proto</protoSourceRoot>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <!-- The starter's tests use DevCluster too. -->
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <version>3.4.2</version>
        <executions>
          <execution>
            <goals>
              <goal>test-jar</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
