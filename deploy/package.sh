#!/usr/bin/env bash
# Builds a tarball for this machine's platform into a directory, and a .deb where dpkg-deb exists.
set -euo pipefail

mkdir -p "${1:?usage: deploy/package.sh DIRECTORY}"
out=$(cd "$1" && pwd)
cd "$(dirname "$0")/.."
umask 022
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT

go run ./internal/lab/build -trimpath -o "$stage/fanlight" ./cmd/fanlight
version=$("$stage/fanlight" --version)
name="fanlight_${version}_$(go env GOOS)_$(go env GOARCH)"

mkdir "$stage/$name"
cp -R "$stage/fanlight" LICENSE README.md CHANGELOG.md docs deploy workloads "$stage/$name"
tar -C "$stage" -czf "$out/$name.tar.gz" "$name"
echo "$out/$name.tar.gz"

command -v dpkg-deb >/dev/null || exit 0
root="$stage/deb"
install -D -m 755 "$stage/fanlight" "$root/usr/bin/fanlight"
install -D -m 644 deploy/fanlight.service "$root/lib/systemd/system/fanlight.service"
install -D -m 600 deploy/fanlight.env "$root/etc/fanlight/env"
install -D -m 644 LICENSE "$root/usr/share/doc/fanlight/copyright"
cp -R README.md CHANGELOG.md docs deploy "$root/usr/share/doc/fanlight"
mkdir "$root/DEBIAN"
echo /etc/fanlight/env >"$root/DEBIAN/conffiles"
architecture=$(dpkg --print-architecture)
# The SQL parser is C, so the binary needs a C library as new as the one that it was built with.
cat >"$root/DEBIAN/control" <<CONTROL
Package: fanlight
Version: $version
Architecture: $architecture
Maintainer: The Fanlight project
Section: database
Priority: optional
Depends: libc6 (>= $(getconf GNU_LIBC_VERSION | cut -d' ' -f2))
Recommends: ca-certificates, locales
Description: live, per-user SQL results from PostgreSQL's log
 Fill in /etc/fanlight/env, then run: systemctl enable --now fanlight
CONTROL
dpkg-deb --root-owner-group -Zgzip --build "$root" "$out/fanlight_${version}_$architecture.deb" >/dev/null
echo "$out/fanlight_${version}_$architecture.deb"
