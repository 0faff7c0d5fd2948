# UNTESTED: this image has never been built.
# In the root of the checkout: docker build -f deploy/Dockerfile -t epochkv:0.5.0 .
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -ldflags='-s -w' -o /epochkv ./cmd/epochkv

FROM alpine:3
# Readiness probes use curl, because the kubelet cannot present a client certificate.
RUN apk add --no-cache curl && install -d -o 7400 -g 7400 /var/lib/epochkv
COPY --from=build /epochkv /usr/bin/epochkv
USER 7400:7400
ENV EPOCHKV_DATA_DIR=/var/lib/epochkv
VOLUME /var/lib/epochkv
ENTRYPOINT ["epochkv"]
