// Package kotlintest builds the Kotlin client for the tests that need it.
package kotlintest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/remake"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

var project = remake.Client("kotlin")

// Command builds the library and its tests, and gives the command that runs a class of those on the library's jar.
func Command(t testing.TB, class string, args ...string) []string {
	t.Helper()
	testkit.Need(t, "kotlinc")
	if _, err := os.Stat("/usr/share/java/okhttp.jar"); err != nil && os.Getenv("OKHTTP") == "" {
		testkit.Lacks(t, "Debian's libokhttp-java, or the jars of OkHttp and Okio in OKHTTP")
	}
	project.Make(t, "dist", []string{"build.sh", "src", "test"}, "./build.sh", "--tests")
	build := filepath.Join(string(project), "dist")
	classpath, err := os.ReadFile(filepath.Join(build, "classpath"))
	testkit.Check(t, err)
	// The tests share few cores with nodes, so the JVM gets no threads for its collector or its better compiler.
	return append([]string{"java", "-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp", filepath.Join(build, "tests.jar") + ":" + string(classpath), class}, args...)
}
