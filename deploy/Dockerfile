# From the repository's root: docker build --file deploy/Dockerfile --tag bulkmover .
# See docs/kubernetes.md.
FROM --platform=$BUILDPLATFORM golang:1.26.8 AS build
ARG BUILDARCH TARGETOS TARGETARCH
RUN [ "$TARGETARCH" = "$BUILDARCH" ] || { apt-get update && apt-get install -y --no-install-recommends "crossbuild-essential-$TARGETARCH"; }
ARG VERSION=container
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN scripts/build-binary.sh static "$TARGETOS/$TARGETARCH" "$VERSION" /bulkmover -buildvcs=false

# This image has no shell. It has /tmp, and the root certificates that a backup to S3 needs.
FROM gcr.io/distroless/static-debian12:nonroot
COPY --from=build /bulkmover /usr/local/bin/bulkmover
USER 65532:65532
# gRPC, and the probes and metrics.
EXPOSE 7001 8001
ENTRYPOINT ["/usr/local/bin/bulkmover"]
