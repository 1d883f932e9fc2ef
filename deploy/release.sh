#!/usr/bin/env bash
# Builds all that a release publishes into an empty directory, with checksums. It tags and uploads nothing.
set -euo pipefail

fail() { echo "release.sh: $*" >&2; exit 1; }
mkdir -p "${1:?usage: deploy/release.sh DIRECTORY}"
out=$(cd "$1" && pwd)
cd "$(dirname "$0")/.."

version=$(sed -n 's/^const version = "\(.*\)"$/\1/p' cmd/fanlight/main.go)
[ -z "$(ls -A "$out")" ] || fail "$out is not empty"
for place in "package.json:  \"version\": \"$version\"," "clients/js/package.json:  \"version\": \"$version\"," \
  "deploy/helm/Chart.yaml:version: $version" "deploy/helm/Chart.yaml:appVersion: $version"; do
  grep -qxF "${place#*:}" "${place%%:*}" || fail "${place%%:*} does not have the version $version"
done
[ "$(grep -m1 '^## ' CHANGELOG.md | cut -d' ' -f2)" = "$version" ] || fail "the changelog does not begin with $version"
[ -z "$(git status --porcelain)" ] || fail "the checkout has changes"

deploy/package.sh "$out"
(cd clients/js && npm ci --ignore-scripts --silent && npm pack --silent --pack-destination "$out")
helm package deploy/helm --destination "$out"
(cd "$out" && shasum -a 256 -- * >SHA256SUMS)
echo "Publish the files in $out, and tag $(git rev-parse --short HEAD) as v$version."
