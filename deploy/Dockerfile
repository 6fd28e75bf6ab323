# Build it in an unpacked release archive: docker build --file deploy/Dockerfile --tag idgraph .
FROM eclipse-temurin:25-jdk

COPY lib/*.jar /opt/idgraph/lib/
COPY idgraph /opt/idgraph/
COPY deploy/entrypoint /opt/idgraph/deploy/

# The archive's AOT caches suit only the JDK that made them, so the image gets its own.
RUN /opt/idgraph/idgraph train \
  && chmod -R a+rX /opt/idgraph \
  && ln -s /opt/idgraph/deploy/entrypoint /usr/local/bin/idgraph \
  && groupadd --gid 10001 idgraph \
  && useradd --uid 10001 --gid idgraph --no-log-init --home-dir /var/lib/idgraph idgraph \
  && install -d -o idgraph -g idgraph -m 700 /var/lib/idgraph

USER 10001:10001
VOLUME /var/lib/idgraph
EXPOSE 7400 8400
ENTRYPOINT ["/opt/idgraph/deploy/entrypoint"]
CMD ["--help"]
