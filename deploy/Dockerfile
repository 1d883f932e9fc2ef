# Build from the repository's root: docker build -f deploy/Dockerfile -t fanlight .
FROM golang:1.26-bookworm AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY client client
COPY cmd cmd
COPY internal internal
COPY workloads workloads
RUN go run ./internal/lab/build -trimpath -o /usr/bin/fanlight ./cmd/fanlight

# The SQL parser is C, so the image needs the C library.
FROM debian:bookworm-slim
# A node orders text by its own copy of the database's locale.
RUN apt-get update && apt-get install --yes --no-install-recommends locales-all && rm -r /var/lib/apt/lists/*
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /usr/bin/fanlight /usr/bin/fanlight
RUN install -d -o 65532 -g 65532 -m 0700 /var/lib/fanlight
USER 65532:65532
# The admin and peer addresses stay on the container's loopback until they are set.
ENV FANLIGHT_DIR=/var/lib/fanlight FANLIGHT_LISTEN=:7400 FANLIGHT_LOG_FORMAT=json
VOLUME /var/lib/fanlight
EXPOSE 7400 7401 7402
ENTRYPOINT ["fanlight"]
CMD ["node"]
