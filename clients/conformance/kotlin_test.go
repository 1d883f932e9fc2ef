package conformance

import (
	"bufio"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/kotlintest"
	gt "github.com/fanlight/fanlight/internal/serve/gateway/gatewaytest"
)

// jvm runs clients/kotlin/test/Driver.kt for all of this process's tests, and ends with it.
var jvm struct {
	sync.Mutex
	address string
	input   io.Closer
}

func startJVM(t *testing.T) string {
	jvm.Lock()
	defer jvm.Unlock()
	if jvm.address == "" {
		program := kotlintest.Command(t, "Driver")
		cmd := exec.Command(program[0], program[1:]...)
		stdin, err := cmd.StdinPipe()
		gt.Check(t, err)
		stdout, err := cmd.StdoutPipe()
		gt.Check(t, err)
		cmd.Stderr, jvm.input = os.Stderr, stdin
		gt.Check(t, cmd.Start())
		port, err := bufio.NewReader(stdout).ReadString('\n')
		gt.Check(t, err)
		jvm.address = "127.0.0.1:" + strings.TrimSpace(port)
		warmUp(t, jvm.address)
	}
	return jvm.address
}

// warmUp has the JVM load its classes, which takes long enough to turn a first result stale.
func warmUp(t *testing.T, address string) {
	s, n := newSubject(t, driveAt(address)), gt.Start(t)
	s.start(n.URL)
	s.subscribe("q")
	n.Session().Answer(1, "a")
	s.expect(steps, "0/1 q:reset[a]")
	s.do(command{Do: "disconnect"})
}

func driveKotlin(t *testing.T, emit func(report)) func(command) { return driveAt(startJVM(t))(t, emit) }

func driveAt(address string) driver {
	return func(t *testing.T, emit func(report)) func(command) { return driveSocket(t, emit, address) }
}

func driveSocket(t *testing.T, emit func(report), address string) func(command) {
	conn, err := net.Dial("tcp", address)
	gt.Check(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	go func() {
		for lines := bufio.NewReader(conn); ; {
			line, err := lines.ReadString('\n')
			if err != nil {
				return
			}
			on, encoded, _ := strings.Cut(line, " ")
			text, _ := base64.StdEncoding.DecodeString(encoded)
			emit(report{topic(on), string(text)})
		}
	}()
	return func(c command) {
		_, err := fmt.Fprintln(conn, c.inPairs())
		gt.Check(t, err)
	}
}

// inPairs gives a command to a language that has no JSON: a name and a text in Base64 for each field, with - for null.
func (c command) inPairs() string {
	var words []string
	add := func(name, text string) { words = append(words, name, base64.StdEncoding.EncodeToString([]byte(text))) }
	for name, text := range map[string]string{
		"do": c.Do, "token": c.Token, "merge": strconv.FormatBool(c.Merge), "sql": c.SQL, "position": c.Position, "receipt": c.Receipt,
		"store": c.Store, "name": c.Name, "text": c.Text,
	} {
		add(name, text)
	}
	for _, url := range c.URLs {
		add("url", url)
	}
	for _, param := range c.Params {
		if param == nil {
			words = append(words, "param", "-")
		} else {
			add("param", *param)
		}
	}
	return strings.Join(words, " ")
}
