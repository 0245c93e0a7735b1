# The context is an unpacked distribution: docker build --file packaging/Dockerfile --tag attest .
ARG BASE_IMAGE=debian:12-slim
FROM ${BASE_IMAGE}
RUN apt-get update \
    && apt-get install -y --no-install-recommends openjdk-17-jre-headless \
    && rm -rf /var/lib/apt/lists/* \
    && install -d -o 1000 -g 1000 /var/lib/attest
COPY bin/ /opt/attest/bin/
# lib/broker/ serves only `attest demo` and `attest cluster`.
COPY lib/*.jar /opt/attest/lib/
# The class data sharing archive is kept beside the state, so that it survives a restart.
ENV PATH=/opt/attest/bin:$PATH ATTEST_CACHE_DIRECTORY=/var/lib/attest/cache
USER 1000:1000
VOLUME /var/lib/attest
ENTRYPOINT ["attest"]
