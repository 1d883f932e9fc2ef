#!/usr/bin/env bash
# Builds dist/fanlight.jar, with kotlinc 2.2 or later on the PATH. With --tests it also builds dist/tests.jar.
# OKHTTP names the jars of OkHttp and Okio, if they are not Debian's. dist/classpath lists all that a program needs.
set -euo pipefail
cd "$(dirname "$0")"

lib="$(dirname "$(realpath "$(command -v kotlinc)")")/../lib"
needs="$lib/kotlin-stdlib.jar:$lib/kotlinx-coroutines-core-jvm.jar:${OKHTTP:-/usr/share/java/okhttp.jar:/usr/share/java/okio.jar}"
jar="$PWD/dist/fanlight.jar"

# Warnings are errors, and the extra ones are the lint. Android has the classes of Java 8 from API level 26 on.
compile() { JAVA_OPTS="-Xmx1g -XX:TieredStopAtLevel=1 -XX:+UseSerialGC" kotlinc -Werror -Wextra -Xjdk-release=1.8 "$@"; }

mkdir -p dist
compile -Xexplicit-api=strict -module-name fanlight -classpath "$needs" -d "$jar" src
[ "${1:-}" != --tests ] || compile -classpath "$jar:$needs" -d dist/tests.jar test
echo -n "$jar:$needs" >dist/classpath
