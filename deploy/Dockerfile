# Build in the unpacked archive:
#   docker build -f deploy/Dockerfile -t twinlog .
#   docker build -f deploy/Dockerfile -t twinlog-kafka --target kafka --build-arg KAFKA_IMAGE=YOUR_STRIMZI_IMAGE .
ARG KAFKA_IMAGE=scratch

# Kafka with the agent. KAFKA_OPTS stays unset, since Kafka's tools and Connect run from the same image.
FROM ${KAFKA_IMAGE} AS kafka
COPY twinlog-agent.jar /opt/twinlog/twinlog-agent.jar

# The witness and the command line.
FROM eclipse-temurin:17-jre AS twinlog
COPY twinlog-agent.jar LICENSE /opt/twinlog/
COPY bin /opt/twinlog/bin
COPY lib /opt/twinlog/lib
ENV PATH=/opt/twinlog/bin:$PATH
USER 1001
EXPOSE 9470
ENTRYPOINT ["twinlog"]
