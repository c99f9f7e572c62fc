# A node, with the etcd that it needs. docs/guides/kubernetes.md says how to build and run it.
ARG BASE=python:3.11-slim-trixie

FROM ${BASE} AS build
RUN apt-get update && apt-get install --yes --no-install-recommends gcc libc6-dev
WORKDIR /source
COPY pyproject.toml README.md LICENSE ./
COPY src src
RUN python -m venv /opt/clippool && /opt/clippool/bin/pip install --no-cache-dir '.[s3]'

FROM ${BASE}
RUN apt-get update \
    && apt-get install --yes --no-install-recommends etcd-server \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --uid 10001 --user-group --create-home --home-dir /var/lib/clippool clippool
COPY --from=build /opt/clippool /opt/clippool
ENV PATH=/opt/clippool/bin:$PATH
USER 10001:10001
WORKDIR /var/lib/clippool
# The build fails here if a node would refuse this etcd.
RUN test "$(clippool etcd)" = /usr/bin/etcd
EXPOSE 7400
ENTRYPOINT ["clippool"]
